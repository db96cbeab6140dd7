#include "guest/replica/inbox.h"

#include "common/base/codec.h"

namespace tercet::replica {

Inbox::Inbox(const State& state) {
  for (const Batch& batch : state) add(batch);
}

void Inbox::add(Batch batch) {
  if (batch.rest.empty()) return;
  bytes_ += batch.rest.size();
  batches_.push_back(std::move(batch));
}

size_t Inbox::bytes_before(VirtualTime time) const {
  size_t bytes = bytes_;
  for (auto batch = batches_.rbegin(); batch != batches_.rend() && batch->time >= time; ++batch) {
    bytes -= batch->rest.size();
  }
  return bytes;
}

std::optional<Inbox::Taken> Inbox::take() {
  Batch& batch = batches_.front();
  Decoder decoder(batch.rest.view());
  const auto input = decoder.take<Input>();
  const size_t size = batch.rest.size() - decoder.rest().size();
  std::optional<Taken> taken;
  if (decoder.ok()) {
    taken = {batch.next++, input, batch.rest.slice(batch.rest.view().substr(0, size))};
  }
  bytes_ -= size;
  if (decoder.at_end()) {
    batches_.pop_front();
  } else {
    batch.rest = batch.rest.slice(decoder.rest());
  }
  return taken;
}

}  // namespace tercet::replica
