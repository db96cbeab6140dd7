#include "platform/http/problem.h"

#include <fmt/format.h>

#include "common/base/json.h"
#include "platform/http/headers.h"

namespace tercet::http {
namespace {

ByteView error_type(uint16_t status) {
  if (status == 401) return "authentication_error";
  if (status == 429) return "rate_limit_error";
  return status < 500 ? "invalid_request_error" : "api_error";
}

}  // namespace

Bytes print_problem(uint16_t status, ByteView detail) {
  return fmt::format(
      R"({{"title":"{0}","status":{1},"detail":{2},"error":{{"type":"{3}","message":{2}}}}})"
      "\n",
      reason_phrase(status), status, json::print(Bytes(detail)), error_type(status));
}

}  // namespace tercet::http
