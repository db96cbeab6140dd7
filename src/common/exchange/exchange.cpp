#include "common/exchange/exchange.h"

#include "common/base/codec.h"
#include "common/exchange/large_body.h"

namespace tercet {
namespace {

std::vector<uint64_t> find_answered(ByteView batch, bool with_webhooks) {
  std::vector<uint64_t> calls;
  const std::optional<InputPiece> piece = take_piece(batch);
  if (piece && piece->call && piece->is_last()) calls.push_back(*piece->call);
  for (Decoder decoder(batch); !decoder.at_end();) {
    const auto input = decoder.take<Input>();
    if (!decoder.ok()) break;
    const auto* result = std::get_if<CallResult>(&input);
    if (result && (with_webhooks || !result->is_of_webhook)) calls.push_back(result->call);
  }
  return calls;
}

}  // namespace

std::vector<uint64_t> calls_answered_in(ByteView batch) {
  return find_answered(batch, /*with_webhooks=*/true);
}

bool answers_the_program(ByteView batch) {
  return !find_answered(batch, /*with_webhooks=*/false).empty();
}

}  // namespace tercet
