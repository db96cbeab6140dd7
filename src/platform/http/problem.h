// The body of an error of Tercet's own.
#pragma once

#include <cstdint>

#include "common/base/bytes.h"

namespace tercet::http {

// An RFC 9457 problem. It has an `error` object too, since payment SDKs take any JSON without one
// for success, whatever the status. common/exchange/problems.h has the same form.
Bytes print_problem(uint16_t status, ByteView detail);

}  // namespace tercet::http
