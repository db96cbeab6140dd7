#include "common/exchange/exchange.h"

#include "common/base/codec.h"
#include "common/exchange/large_body.h"

namespace tercet {

std::vector<uint64_t> calls_answered_in(ByteView batch) {
  std::vector<uint64_t> calls;
  const std::optional<InputPiece> piece = take_piece(batch);
  if (piece && piece->call && piece->is_last()) calls.push_back(*piece->call);
  for (Decoder decoder(batch); !decoder.at_end();) {
    const auto input = decoder.take<Input>();
    if (!decoder.ok()) break;
    if (const auto* result = std::get_if<CallResult>(&input)) calls.push_back(result->call);
  }
  return calls;
}

}  // namespace tercet
