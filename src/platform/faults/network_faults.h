// The network faults in force, and the streams that they act on.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <random>
#include <vector>

#include "platform/faults/faults.h"
#include "platform/streams/stream.h"

namespace tercet::net {

class NetworkFaults {
 public:
  using Dial = std::function<std::unique_ptr<Stream>()>;

  explicit NetworkFaults(Loop& loop);
  ~NetworkFaults();

  // Only those of kind kDelay and kCut.
  void set(std::vector<Fault> faults);

  // See Faults::afflict().
  std::unique_ptr<Stream> afflict(std::string peer, Dial dial);
  std::unique_ptr<Stream> afflict(std::string peer, std::unique_ptr<Stream> accepted, Bytes unread);

 private:
  class Pipe;
  class Handle;

  bool is_cut(const std::string& peer, Direction way) const;
  Duration draw_delay(const std::string& peer, Direction way);
  Pipe& add_pipe(std::string peer);

  Loop& loop_;
  std::vector<Fault> faults_;
  std::minstd_rand random_{std::random_device{}()};
  std::list<Pipe> pipes_;
  size_t orphans_ = 0;
};

// A fault's delay, with a fresh draw of its jitter.
Duration draw_delay(const Fault& fault, std::minstd_rand& random);

}  // namespace tercet::net
