#include "controller/core/bystander.h"

#include <algorithm>
#include <utility>

namespace tercet::controller {
namespace {

constexpr size_t kLongestQuestion = 16;
// A gateway that has left so much unread is gone.
constexpr size_t kMostUnreadAnswers = 64 << 10;

}  // namespace

Result<std::unique_ptr<Bystander>> Bystander::open(Loop& loop, Network& network,
                                                   const Address& address, Disk* shared_disk) {
  std::unique_ptr<Bystander> self(new Bystander(loop));
  if (shared_disk) {
    auto file = shared_disk->open("roll-call");
    TERCET_TRY(file);
    self->file_ = std::move(*file);
  }
  auto listener = network.listen(address, std::bind_front(&Bystander::accept, self.get()));
  TERCET_TRY(listener);
  self->listener_ = std::move(*listener);
  return self;
}

void Bystander::accept(std::unique_ptr<Link> link) {
  if (!link->peer_may_be(any_node(Role::kGateway))) return;
  const auto caller = callers_.insert(callers_.end(), {std::move(link)});
  const auto on_question = [this, caller](const SharedBytes& question) {
    if (question.size() > kLongestQuestion || caller->link->backlog() > kMostUnreadAnswers) {
      callers_.erase(caller);
    } else if (!file_) {
      caller->link->send(Bytes(question.view()));
    } else {
      caller->for_next_sync = Bytes(question.view());
      if (!std::exchange(is_syncing_, true)) loop_.defer([this] { begin_sync(); });
    }
  };
  caller->link->start({on_question, [this, caller] { callers_.erase(caller); }});
}

// Nothing reads the file, so a write that fails has lost nothing.
void Bystander::begin_sync() {
  for (Caller& caller : callers_) caller.for_this_sync = std::exchange(caller.for_next_sync, {});
  loop_.offload(
      Lane::kLog,
      [this] { (void)file_->write_tail(0, "here").and_then([&] { return file_->sync(); }); },
      [this] { end_sync(); });
}

void Bystander::end_sync() {
  is_syncing_ = false;
  for (Caller& caller : callers_) {
    if (caller.for_this_sync) caller.link->send(*std::exchange(caller.for_this_sync, {}));
    is_syncing_ |= caller.for_next_sync.has_value();
  }
  if (is_syncing_) begin_sync();
}

}  // namespace tercet::controller
