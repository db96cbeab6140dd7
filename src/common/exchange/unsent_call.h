// A call that gets no response ends with status 0, and as a rule its server may have carried it
// out. Where a gateway knows that no byte of it has ever left, the result's one header says so.
#pragma once

#include "common/exchange/exchange.h"

namespace tercet {

constexpr ByteView kCallWasNotSent = "Tercet-Not-Sent: true\r\n";

constexpr Response unsent_call(ByteView why) { return {0, kCallWasNotSent, why}; }

constexpr bool was_not_sent(const Response& result) {
  return result.status == 0 && result.headers == kCallWasNotSent;
}

// For a result that is true of one sending, if there may have been another.
constexpr Response in_doubt(const Response& result) {
  return was_not_sent(result) ? Response{.body = result.body} : result;
}

}  // namespace tercet
