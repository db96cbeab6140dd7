#include "platform/etcd/hedged_call.h"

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
      first_(members.current()),
      done_(std::move(done)),
      timer_(loop.make_timer([this] { send_copy(); })) {}

void HedgedCall::send_copy() {
  const RealTime now = loop_.now();
  if (now >= deadline_) return;
  const Members::Member member = (first_ + sent_++) % members_.count();
  members_.post(member, plan_.path, plan_.body, deadline_ - now,
                std::bind_front(&HedgedCall::take_answer, shared_from_this(), member));
  if (sent_ < plan_.max_copies) timer_->set(now + plan_.spacing);
}

void HedgedCall::take_answer(Members::Member from, const Result<ByteView>& body) {
  if (!done_ || (!body && ++failed_ < sent_)) return;
  timer_->cancel();
  if (body) members_.note_success(from);
  std::exchange(done_, {})(body, sent_ > 1);
}

}  // namespace tercet::etcd
