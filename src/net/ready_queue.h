// An epoll set, seen as the queue that it is: it reports what is ready in the order in which it
// became so. When there is a crowd, a marker is sent through to learn how long that takes.
#pragma once

#include <sys/epoll.h>

#include <optional>
#include <span>

#include "base/time.h"
#include "net/descriptor.h"

namespace tercet::net {

struct Crowd {
  Duration wait{};  // From the back of a queue to its front.
  size_t size = 0;
};

class ReadyQueue {
 public:
  ReadyQueue();

  // As epoll_ctl().
  void change(int how, int descriptor, uint32_t events, void* tag);
  // Fills the start of `into`, and returns how much of it. Events with a null tag mean nothing.
  size_t take(std::span<epoll_event> into, bool sleep);

  // More may have been ready than the last take() had room for.
  bool crowded() const { return marker_sent_.has_value(); }
  // As the marker last found it, or as it has so far if that is worse. Zero unless it is crowded.
  Crowd crowd() const { return crowd_; }
  // Readable while anything is ready.
  int descriptor() const { return set_.get(); }

 private:
  void follow_marker(std::span<epoll_event> taken, bool full);

  Descriptor set_;
  Descriptor marker_;
  std::optional<RealTime> marker_sent_;
  size_t ahead_of_marker_ = 0;  // Taken so far.
  Crowd crowd_;
};

}  // namespace tercet::net
