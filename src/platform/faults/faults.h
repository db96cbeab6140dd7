// What `tercet inject` does to a node. A node that does not allow it has no Faults object, and
// whatever is not given the object, such as the admin port, is spared its network faults.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "platform/loop/event_loop.h"

namespace tercet::net {

class Stream;

enum class FaultKind : uint8_t {
  kCpu,          // The kernel stops every thread of the process for `percent` of each `period`.
  kPause,        // It stops them for all of `duration`, which must be given.
  kDelay,        // Bytes take `delay` longer, and up to `jitter` more. Their order is kept.
  kCut,          // Silence. Bytes wait, as they would in TCP, and no connection completes.
  kSlowDisk,     // Every sync takes `delay` longer, and up to `jitter` more.
  kFullDisk,     // Writes fail.
  kFailingSync,  // Syncs fail.
};

enum class Direction : uint8_t { kBoth, kIn, kOut };

struct Fault {
  FaultKind kind = FaultKind::kCpu;
  Duration duration{};  // Zero: until it is cleared.

  uint32_t percent = 95;  // kCpu: the share of time denied, 1 to 99.
  Duration period = 20ms;

  Duration delay{};
  Duration jitter{};

  Direction direction = Direction::kBoth;
  // Empty for every other node. A link that we dialled is known by the address dialled, and one
  // that we accepted by its dialler's id: to single out a node, give both.
  std::vector<std::string> peers;
  bool etcd = false;  // Traffic with etcd too. For that alone, give "etcd" as the only peer.
};

// Must outlive whatever it is given to. Use it on the loop, except where it says otherwise.
class Faults {
 public:
  static constexpr std::string_view kEtcd = "etcd";

  explicit Faults(EventLoop& loop);
  ~Faults();

  // Replaces any fault of the same kind and peers. kCpu and kPause replace each other, and begin
  // after the loop's current turn, so that a reply sent at once still gets out.
  Result<> inject(Fault fault);
  void clear(FaultKind kind);
  void clear_all();
  std::vector<Fault> active() const;

  // For Disk, on any thread: each does what the faults call for, and says whether to go on.
  Result<> before_write() const;
  Result<> before_sync() const;

  // For connections: gives a stream to `peer` that suffers the faults. `dial` is put off for as
  // long as the way is cut. `unread` was taken from the accepted stream, and is given back first.
  std::unique_ptr<Stream> afflict(std::string peer, std::function<std::unique_ptr<Stream>()> dial);
  std::unique_ptr<Stream> afflict(std::string peer, std::unique_ptr<Stream> accepted, Bytes unread);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tercet::net
