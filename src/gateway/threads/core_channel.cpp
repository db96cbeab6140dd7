#include "gateway/threads/core_channel.h"

#include <iterator>

namespace tercet::gateway {
namespace {

// A burst of uploads should not leave its memory behind in every buffer that goes round.
constexpr size_t kLargestKept = 1 << 20;

template <class Items>
void move_all(Items& from, Items& to) {
  if (to.empty()) return to.swap(from);
  to.insert(to.end(), std::make_move_iterator(from.begin()), std::make_move_iterator(from.end()));
  from.clear();
}

}  // namespace

void RequestParcel::clear() {
  items.clear();
  large_bodies.clear();
  shed.clear();
  withdrawals.clear();
  inputs.clear();
  if (inputs.capacity() > kLargestKept) inputs.shrink_to_fit();
}

bool CoreChannel::give(RequestParcel& parcel, RealTime read_until) {
  const std::lock_guard lock(mutex_);
  const bool has_news = !parcel.empty();
  backlog_ = requests_.inputs.size();
  for (const SharedBytes& body : requests_.large_bodies) backlog_ += body.size();
  move_all(parcel.items, requests_.items);
  move_all(parcel.inputs, requests_.inputs);
  move_all(parcel.large_bodies, requests_.large_bodies);
  move_all(parcel.shed, requests_.shed);
  move_all(parcel.withdrawals, requests_.withdrawals);
  read_until_ = read_until;
  return std::exchange(is_awaited_, false) || has_news;
}

void CoreChannel::resume() {
  const std::lock_guard lock(mutex_);
  read_until_ = RealTime::min();
}

void CoreChannel::take(std::vector<TicketedAnswer>& answers) {
  const std::lock_guard lock(mutex_);
  answers.swap(answers_);
}

void CoreChannel::take(RequestParcel& parcel) {
  const std::lock_guard lock(mutex_);
  std::swap(parcel, requests_);
}

bool CoreChannel::has_taken_until(RealTime tick) {
  const std::lock_guard lock(mutex_);
  is_awaited_ = read_until_ < tick;
  return !is_awaited_ && requests_.empty();
}

void CoreChannel::give(std::vector<TicketedAnswer>& answers) {
  const std::lock_guard lock(mutex_);
  move_all(answers, answers_);
}

}  // namespace tercet::gateway
