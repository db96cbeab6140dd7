// A partner's response, whatever its bytes. The lenient parser must give the same however they are
// cut, and the same as the strict one wherever that takes them. Its body is then decoded.
#include <optional>

#include "common/base/check.h"
#include "platform/http/parser.h"
#include "platform/partners/content_coding.h"

namespace tercet::http {
namespace {

constexpr size_t kLimit = 16 << 10;

// The status and the body.
std::optional<std::pair<uint16_t, Bytes>> parse(Parser::Side side, ByteView bytes, size_t at_once) {
  Parser parser(side, kLimit, kLimit);
  for (; !bytes.empty(); bytes.remove_prefix(std::min(at_once, bytes.size()))) {
    ByteView piece = bytes.substr(0, at_once);
    for (auto step = parser.advance(piece); step != Parser::Step::kNeedsMore;
         step = parser.advance(piece)) {
      if (step == Parser::Step::kError) return std::nullopt;
      if (step == Parser::Step::kMessage && parser.status() >= 200)
        return {{parser.status(), Bytes(parser.body())}};
    }
  }
  return std::nullopt;
}

void check_response(ByteView bytes) {
  const auto whole = parse(Parser::Side::kLaxResponses, bytes, bytes.size());
  TERCET_CHECK(whole == parse(Parser::Side::kLaxResponses, bytes, 1));
  const auto strict = parse(Parser::Side::kResponses, bytes, bytes.size());
  TERCET_CHECK(!strict || !whole || strict == whole);
}

}  // namespace
}  // namespace tercet::http

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tercet;
  if (size == 0 || size > http::kLimit / 4) return 0;
  const Bytes rest(reinterpret_cast<const char*>(data) + 1, size - 1);
  constexpr const char* kStarts[] = {
      "", "HTTP/1.1 200 OK\r\n",
      "HTTP/1.1 200 OK\r\nContent-Length:", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n"};
  constexpr const char* kCodings[] = {"gzip", "deflate", "br", "zstd", "deflate, deflate"};
  http::check_response(kStarts[data[0] % 4] + rest);
  const auto body =
      http::decode_content(Bytes("Content-Encoding: ") + kCodings[data[0] % 5], rest, http::kLimit);
  TERCET_CHECK(!body || body->size() <= http::kLimit);
  return 0;
}
