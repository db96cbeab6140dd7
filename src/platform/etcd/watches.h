// A watch's stream is silent both when nothing changes and when its member is paused or cut off.
// So while there are watches, each member is asked now and then for its status.
//
// A member whose disk hangs answers that from memory, and names a leader. So it is also judged by
// its progress: it must have reached what another had reached a round before. A stall of all
// members together breaks no watch, since every node would then list its keys again.
#pragma once

#include <list>
#include <memory>

#include "common/runtime/store.h"
#include "platform/etcd/members.h"

namespace tercet::etcd {

class Watches {
 public:
  Watches(Loop& loop, Members& members, const EtcdOptions& options);

  std::unique_ptr<Store::Watch> open(const std::string& prefix, Store::Revision after,
                                     Store::WatchHandler handler);

 private:
  class Watch;

  void probe();
  void break_those_on(Members::Member member, RealTime opened_before);

  Loop& loop_;
  Members& members_;
  const Duration timeout_;
  const Duration probe_interval_;
  std::unique_ptr<Timer> probe_timer_;
  std::list<Watch*> live_;
  Store::Revision reached_ = 0;  // The highest that a member has shown since the last round began.
};

}  // namespace tercet::etcd
