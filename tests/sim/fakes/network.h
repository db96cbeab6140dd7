// Links that behave as TCP does: a cut holds messages back and loses none, a killed process is
// noticed, and a machine without power is merely silent. An address is "MACHINE:PORT".
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/runtime/network.h"
#include "sim/fakes/loop.h"

namespace tercet::sim {

// The wires between all machines.
class Fabric {
 public:
  struct Latency {
    Duration least = 100us;
    Duration jitter = 200us;
  };

  Fabric(Scheduler& scheduler, Random random) : scheduler_(scheduler), random_(random) {}

  // Added to all that `machine` sends and receives.
  void slow_down(const std::string& machine, Latency extra);
  // One way. Cuts are counted, so each needs its own mend().
  void cut(const std::string& from, const std::string& to);
  void mend(const std::string& from, const std::string& to);
  bool passes(const std::string& from, const std::string& to);

  // Both ends of these links see them closed, and what was on its way is lost.
  void reset_links(const std::string& machine, uint64_t percent = 100);
  // The machine's links vanish without a word. Its peers find out when they write to it once it
  // has power again. Stop its processes in the same step.
  void power_off(const std::string& machine);
  void power_on(const std::string& machine);

  // Its links prove this of it from now on. Those of other machines prove nothing, as without TLS.
  void certify(const std::string& machine, NodeIdentity identity);

  // The one processor on which all nodes take their messages, in turn. By default it costs nothing.
  struct SharedCpu {
    Duration per_message = 0ns;
    Duration per_kib = 0ns;
    Duration per_handshake = 0ns;
  };

  Latency latency;
  SharedCpu cpu;
  size_t kernel_buffer = 64 << 10;
  // Sees each message as it is delivered, with the names of the two machines.
  std::function<void(const std::string& from, const std::string& to, ByteView message)> tap;
  // May change each message just before that.
  std::function<void(const std::string& from, const std::string& to, Bytes& message)> tamper;

 private:
  friend class FakeNetwork;
  class FakeLink;
  class FakeListener;
  struct Packet;
  struct End;
  struct Connection;
  struct Machine {
    std::string name;
    bool powered = true;
    Latency extra{0ns, 0ns};
    std::multiset<const Machine*> cut_to;
    std::optional<NodeIdentity> identity;
  };

  Machine& machine(const std::string& name);
  static bool passes(const Machine& from, const Machine& to);
  static bool is_open(const End& from);
  std::vector<std::shared_ptr<Connection>> connections();
  // Returns how long the packet waits for the processor, and takes on it.
  Duration charge(const End& from, const Packet& packet);
  void send(End& from, Packet packet);
  void schedule(End& from, Instant when);
  void carry(End& from);
  void arrive(End& at, Packet packet);
  void accept(End& at);
  void close(End& at);
  void retry_stalled();

  Scheduler& scheduler_;
  Random random_;
  std::map<std::string, Machine> machines_;
  std::map<Address, FakeListener*> listeners_;
  std::vector<std::weak_ptr<Connection>> connections_;
  std::vector<std::shared_ptr<End>> stalled_;
  int next_port_ = 30000;
  Instant cpu_busy_until_{};
};

// One process's sockets.
class FakeNetwork final : public Network {
 public:
  // The links that it dials also suffer every cut between this machine and `beyond`.
  FakeNetwork(Fabric& fabric, FakeLoop& loop, std::string machine, std::string beyond = {})
      : fabric_(fabric), loop_(loop), machine_(std::move(machine)), beyond_(std::move(beyond)) {}

  // Only the port of `address` counts.
  Result<std::unique_ptr<Listener>> listen(const Address& address, OnAccept on_accept) override;
  std::unique_ptr<Link> connect(const Address& address, PeerCheck expected) override;

 private:
  Fabric& fabric_;
  FakeLoop& loop_;
  std::string machine_;
  std::string beyond_;
};

}  // namespace tercet::sim
