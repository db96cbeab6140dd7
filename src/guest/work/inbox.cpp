#include "guest/work/inbox.h"

#include "common/base/codec.h"

namespace tercet::replica {

Inbox::Inbox(const State& state) : aside_(state.aside.begin(), state.aside.end()) {
  for (const Batch& batch : state.batches) add(batch);
  for (const Batch& batch : aside_) aside_bytes_ += batch.rest.size();
}

Inbox::State Inbox::state() const {
  State state{.aside = {aside_.begin(), aside_.end()}};
  if (!empty()) state.batches.push_back({first_.next, first_.time, first_.rest.slice(rest_)});
  state.batches.insert(state.batches.end(), later_.begin(), later_.end());
  return state;
}

void Inbox::set_aside() {
  const VirtualTime time = next_time();
  Taken taken = *take();
  aside_bytes_ += taken.encoded.size();
  aside_.push_back({taken.id, time, std::move(taken.encoded)});
}

void Inbox::set_aside_first() {
  set_aside();
  aside_.push_front(std::move(aside_.back()));
  aside_.pop_back();
}

void Inbox::put_back() {
  State now = state();
  now.batches.insert(now.batches.begin(), now.aside.begin(), now.aside.end());
  *this = Inbox({.batches = std::move(now.batches)});
}

void Inbox::put_back_first() {
  if (!empty()) {
    later_bytes_ += rest_.size();
    later_.push_front({first_.next, first_.time, first_.rest.slice(rest_)});
  }
  aside_bytes_ -= aside_.front().rest.size();
  begin(std::move(aside_.front()));
  aside_.pop_front();
}

std::optional<VirtualTime> Inbox::oldest_time() const {
  if (has_aside()) return aside_.front().time;
  return empty() ? std::nullopt : std::optional(next_time());
}

void Inbox::add(Batch batch) {
  if (batch.rest.empty()) return;
  if (empty()) return begin(std::move(batch));
  later_bytes_ += batch.rest.size();
  later_.push_back(std::move(batch));
}

size_t Inbox::bytes_before(VirtualTime time) const {
  if (empty() || first_.time >= time) return aside_bytes_;
  size_t bytes = aside_bytes_ + rest_.size() + later_bytes_;
  for (auto batch = later_.rbegin(); batch != later_.rend() && batch->time >= time; ++batch) {
    bytes -= batch->rest.size();
  }
  return bytes;
}

std::optional<Inbox::Taken> Inbox::take() {
  std::optional<Taken> taken;
  if (next_size_ > 0)
    taken = {first_.next++, next_, first_.rest.slice(rest_.substr(0, next_size_))};
  rest_.remove_prefix(taken ? next_size_ : rest_.size());
  if (!rest_.empty()) {
    decode_next();
  } else if (later_.empty()) {
    first_.rest = {};
    next_size_ = 0;
  } else {
    later_bytes_ -= later_.front().rest.size();
    begin(std::move(later_.front()));
    later_.pop_front();
  }
  return taken;
}

void Inbox::begin(Batch batch) {
  first_ = std::move(batch);
  rest_ = first_.rest.view();
  decode_next();
}

void Inbox::decode_next() {
  Decoder decoder(rest_);
  decoder.get(next_);
  next_size_ = decoder.ok() ? rest_.size() - decoder.rest().size() : 0;
}

}  // namespace tercet::replica
