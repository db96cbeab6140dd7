// A call fails, with status 0, if its response's body cannot be read. If the head had come and was
// a success, the result's one header says so. For a webhook that is enough.
#pragma once

#include "common/exchange/exchange.h"

namespace tercet {

constexpr ByteView kSuccessWasCut = "Tercet-Cut-Response: 2xx\r\n";

// `status` is that of the head.
constexpr Response cut_response(uint16_t status, ByteView why) {
  return {0, status / 100 == 2 ? kSuccessWasCut : ByteView(), why};
}

constexpr bool is_cut_success(const Response& result) {
  return result.status == 0 && result.headers == kSuccessWasCut;
}

}  // namespace tercet
