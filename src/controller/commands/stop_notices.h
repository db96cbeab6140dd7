// Tells a guest's archivers of its stop, before the command is answered.
//
// A site's restore brings back every guest that the archivers list. They learn of a stop from etcd
// too, but may be cut off from that, and their copies in S3 would follow only a minute later.

#pragma once

#include <list>

#include "cluster/archive/archiver_poll.h"
#include "cluster/membership/context.h"

namespace tercet::controller {

class StopNotices {
 public:
  explicit StopNotices(const cluster::Context& context) : context_(context) {}

  // Calls `done` once most of them have it, or cannot be told: the stop stands in any case.
  void tell(const std::vector<ArchiverAddress>& archivers, const archive::StopNotice& stop,
            Task done);
  // Calls every `done` now.
  void give_up();

 private:
  struct Notice {
    Task done;  // Until it is called.
    std::vector<std::unique_ptr<archive::ArchiverPoll>> polls;
    size_t ended = 0;
    size_t confirmed = 0;
  };

  const cluster::Context& context_;
  std::list<Notice> notices_;
};

}  // namespace tercet::controller
