#include "protocol/sequencer/undelivered_batches.h"

#include "common/base/codec.h"
#include "common/exchange/exchange.h"
#include "common/exchange/large_body.h"

namespace tercet::protocol {
namespace {

// Results and dismissals name calls and inputs by numbers that the guest will give out again.
UndeliveredBatches::Batch requests_of(const UndeliveredBatches::Batch& batch) {
  const ByteView whole = batch.inputs.view();
  ByteView rest = whole;
  Bytes kept;
  size_t count = 0;
  if (const std::optional<InputPiece> piece = take_piece(rest); piece && !piece->call) {
    kept = whole.substr(0, whole.size() - rest.size());
    count += piece->is_last();
  }
  for (Decoder decoder(rest); !decoder.at_end();) {
    const auto input = decoder.take<Input>();
    if (!decoder.ok()) break;
    if (std::holds_alternative<CallResult>(input) || std::holds_alternative<Dismissal>(input))
      continue;
    kept += encode(input);
    ++count;
  }
  return {batch.id, SharedBytes(std::move(kept)), count};
}

}  // namespace

void UndeliveredBatches::note(const Entry& entry) {
  if (!entry.inputs.empty() && !entry.decides_itself())
    logged_.push_back({entry.id(), entry.inputs});
  const Index decided = entry.decisions.empty() ? 0 : entry.decisions.back().batch;
  while (!logged_.empty() && logged_.front().id.value().index <= decided) logged_.pop_front();
}

std::deque<UndeliveredBatches::Batch> UndeliveredBatches::for_next_epoch(Index commit_index) const {
  std::deque<Batch> batches;
  for (const Batch& batch : logged_) {
    if (batch.id.value().index > commit_index) break;
    if (Batch requests = requests_of(batch); !requests.inputs.empty())
      batches.push_back(std::move(requests));
  }
  batches.insert(batches.end(), lost_.begin(), lost_.end());
  return batches;
}

void UndeliveredBatches::on_adopted(const SequencerLog& log) {
  std::erase_if(lost_, [&](const Batch& batch) {
    if (!batch.id) return false;
    const auto [index, epoch] = *batch.id;
    return index < log.first() || (log.contains(index) && log[index].epoch == epoch);
  });
  for (Batch& batch : lost_) batch.id.reset();
}

UndeliveredBatches::Batch UndeliveredBatches::take_lost_one() {
  TERCET_CHECK(has_lost_ones() && !lost_.front().id);
  Batch batch = std::move(lost_.front());
  lost_.pop_front();
  return batch;
}

}  // namespace tercet::protocol
