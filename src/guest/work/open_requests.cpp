#include "guest/work/open_requests.h"

namespace tercet::replica {

OpenRequests::OpenRequests(const State& state) : last_number_(state.last_number) {
  for (const Open& request : state.requests) {
    repeats_ += request.repeats.size();
    insert_older(request);
  }
}

OpenRequests::State OpenRequests::state() const {
  State state{last_number_};
  for (const auto& [number, request] : older_) state.requests.push_back(request);
  if (newest_) state.requests.push_back(*newest_);
  return state;
}

uint64_t OpenRequests::open(InputId input, const std::optional<Key>& key) {
  if (newest_) insert_older(std::move(*newest_));
  newest_ = Open{++last_number_, input, key};
  return last_number_;
}

std::optional<OpenRequests::Open> OpenRequests::close(uint64_t number) {
  auto request = is_newest(number) ? std::exchange(newest_, std::nullopt) : close_older(number);
  if (request) repeats_ -= request->repeats.size();
  return request;
}

const OpenRequests::Open* OpenRequests::find(const Key& key) const {
  if (newest_ && newest_->key && newest_->key->name == key.name) return &*newest_;
  return older_.empty() ? nullptr : find_older(key);
}

bool OpenRequests::add_repeat(uint64_t number, InputId repeat) {
  if (repeats_ == kMaxRepeats) return false;
  (is_newest(number) ? *newest_ : older_.at(number)).repeats.push_back(repeat);
  ++repeats_;
  return true;
}

void OpenRequests::insert_older(Open request) {
  if (request.key) older_numbers_.emplace(request.key->name, request.number);
  older_.emplace(request.number, std::move(request));
}

std::optional<OpenRequests::Open> OpenRequests::close_older(uint64_t number) {
  auto node = older_.extract(number);
  if (!node) return std::nullopt;
  Open& request = node.mapped();
  if (request.key) older_numbers_.erase(request.key->name);
  return std::move(request);
}

const OpenRequests::Open* OpenRequests::find_older(const Key& key) const {
  const auto found = older_numbers_.find(key.name);
  return found == older_numbers_.end() ? nullptr : &older_.at(found->second);
}

}  // namespace tercet::replica
