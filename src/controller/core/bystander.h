// Answers gateways' roll calls, which tell them whether a seat could have answered just then. See
// gateway::Bystanders.
//
// A question is a few bytes, and the answer is the same bytes. If all hosts share a disk, the
// answer waits for a write and a sync there, as a seat's does. The time that this takes shows in
// every guest's replies, so a Bystander must have a loop on which nothing works for a tenant.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "common/runtime/disk.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"

namespace tercet::controller {

class Bystander {
 public:
  // `shared_disk` may be null.
  static Result<std::unique_ptr<Bystander>> open(Loop& loop, Network& network,
                                                 const Address& address, Disk* shared_disk);

  Address address() const { return listener_->address(); }

 private:
  // An answer stands for all earlier ones, so only the latest question is kept.
  struct Caller {
    std::unique_ptr<Link> link;
    std::optional<Bytes> for_next_sync;
    std::optional<Bytes> for_this_sync;
  };

  explicit Bystander(Loop& loop) : loop_(loop) {}

  void accept(std::unique_ptr<Link> link);
  void begin_sync();
  void end_sync();

  Loop& loop_;
  std::unique_ptr<File> file_;
  std::unique_ptr<Listener> listener_;
  std::list<Caller> callers_;
  bool is_syncing_ = false;  // Or about to.
};

}  // namespace tercet::controller
