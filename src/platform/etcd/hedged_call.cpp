#include "platform/etcd/hedged_call.h"

#include <numeric>
#include <utility>

namespace tercet::etcd {

// The copies that are under way keep it alive.
void HedgedCall::start(Loop& loop, Members& members, Plan plan, Done done) {
  std::shared_ptr<HedgedCall>(new HedgedCall(loop, members, std::move(plan), std::move(done)))
      ->send_copy();
}

HedgedCall::HedgedCall(Loop& loop, Members& members, Plan plan, Done done)
    : loop_(loop),
      members_(members),
      plan_(std::move(plan)),
      deadline_(loop.now() + plan_.timeout),
      next_(members.current()),
      done_(std::move(done)),
      unanswered_(members.count()),
      timer_(loop.make_timer([this] { send_copy(); })) {}

void HedgedCall::send_copy() {
  const RealTime now = loop_.now();
  if (now >= deadline_) return;
  // A member that has frozen must not come to hold all the copies.
  const size_t count = members_.count();
  while (unanswered_[next_ % count] * count >= plan_.max_copies) ++next_;
  const Members::Member member = next_++ % count;
  ++sent_;
  ++unanswered_[member];
  members_.post(member, plan_.path, plan_.body, deadline_ - now,
                std::bind_front(&HedgedCall::take_answer, shared_from_this(), member, now));
  if (unanswered() < plan_.max_copies) timer_->set(now + plan_.spacing);
}

size_t HedgedCall::unanswered() const {
  return std::reduce(unanswered_.begin(), unanswered_.end());
}

void HedgedCall::take_answer(Members::Member from, RealTime sent_at, const Result<ByteView>& body) {
  if (!done_) return;
  const bool was_full = unanswered() == plan_.max_copies;
  --unanswered_[from];
  if (!body && unanswered() > 0) {
    if (was_full) timer_->set(loop_.now() + plan_.spacing);
    return;
  }
  timer_->cancel();
  if (body) {
    members_.note_success(from);
    members_.note_round_trip(loop_.now() - sent_at);
  }
  std::exchange(done_, {})(body, sent_ > 1);
}

}  // namespace tercet::etcd
