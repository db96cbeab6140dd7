#include "guest/replica/open_requests.h"

namespace tercet::replica {

OpenRequests::OpenRequests(const State& state) : last_number_(state.last_number) {
  for (const Open& request : state.requests) insert(request);
}

OpenRequests::State OpenRequests::state() const {
  State state{last_number_};
  for (const auto& [number, request] : requests_) state.requests.push_back(request);
  return state;
}

uint64_t OpenRequests::open(InputId input, const std::optional<Key>& key) {
  insert({++last_number_, input, key});
  return last_number_;
}

std::optional<OpenRequests::Open> OpenRequests::close(uint64_t number) {
  auto node = requests_.extract(number);
  if (!node) return std::nullopt;
  Open& request = node.mapped();
  if (request.key) numbers_.erase(request.key->name);
  repeats_ -= request.repeats.size();
  return std::move(request);
}

const OpenRequests::Open* OpenRequests::find(const Key& key) const {
  const auto found = numbers_.find(key.name);
  return found == numbers_.end() ? nullptr : &requests_.at(found->second);
}

bool OpenRequests::add_repeat(uint64_t number, InputId repeat) {
  if (repeats_ == kMaxRepeats) return false;
  requests_.at(number).repeats.push_back(repeat);
  ++repeats_;
  return true;
}

void OpenRequests::insert(Open request) {
  if (request.key) numbers_.emplace(request.key->name, request.number);
  repeats_ += request.repeats.size();
  requests_.emplace(request.number, std::move(request));
}

}  // namespace tercet::replica
