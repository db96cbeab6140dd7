#include "sim/fakes/network.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "common/base/check.h"

namespace tercet::sim {
namespace {

// Arrivals are rounded to this, so that some are ready together, as they are on a real loop.
constexpr Duration kGrain = 50us;

}  // namespace

struct Fabric::Packet {
  enum class Kind { kOpen, kMessage, kClose };

  Kind kind;
  Bytes message;
  Instant due{};
};

struct Fabric::End {
  Connection* connection = nullptr;
  End* peer = nullptr;
  Machine* machine = nullptr;
  FakeLoop* loop = nullptr;  // Null unless a link holds this end and has not seen it closed.
  std::shared_ptr<Link::Handler> handler;
  bool said_close = false;

  std::deque<Packet> outgoing;
  size_t outgoing_bytes = 0;
  bool carrying = false;  // Scheduled or stalled.
};

struct Fabric::Connection : std::enable_shared_from_this<Connection> {
  std::shared_ptr<End> share(End& end) { return {shared_from_this(), &end}; }

  Address address;
  PeerCheck expected;
  const Machine* beyond = nullptr;
  End caller;
  End callee;
};

class Fabric::FakeLink final : public Link {
 public:
  FakeLink(Fabric& fabric, End& end) : fabric_(fabric), end_(end.connection->share(end)) {}
  ~FakeLink() override {
    end_->handler.reset();
    if (std::exchange(end_->loop, nullptr)) fabric_.close(*end_);
  }

  void start(Handler handler) override {
    end_->handler = std::make_shared<Handler>(std::move(handler));
  }
  void send(Bytes message) override {
    TERCET_CHECK(message.size() <= kMaxMessage);
    if (end_->loop) fabric_.send(*end_, {Packet::Kind::kMessage, std::move(message)});
  }
  size_t backlog() const override {
    return end_->outgoing_bytes - std::min(end_->outgoing_bytes, fabric_.kernel_buffer);
  }
  bool is_acknowledged() const override {
    return end_->peer->loop && is_open(*end_) && is_open(*end_->peer);
  }
  const NodeIdentity* peer() const override {
    const std::optional<NodeIdentity>& identity = end_->peer->machine->identity;
    return identity ? &*identity : nullptr;
  }

 private:
  Fabric& fabric_;
  std::shared_ptr<End> end_;
};

class Fabric::FakeListener final : public Listener {
 public:
  FakeListener(Fabric& fabric, FakeLoop& loop, Address address, Network::OnAccept on_accept)
      : loop(loop), on_accept(std::move(on_accept)), fabric_(fabric), address_(std::move(address)) {
    fabric_.listeners_[address_] = this;
  }
  ~FakeListener() override { fabric_.listeners_.erase(address_); }
  Address address() const override { return address_; }

  FakeLoop& loop;
  const Network::OnAccept on_accept;

 private:
  Fabric& fabric_;
  Address address_;
};

Duration Fabric::charge(const End& from, const Packet& packet) {
  const bool is_heard = listeners_.contains(from.connection->address);
  if (!is_heard && packet.kind != Packet::Kind::kOpen) return 0ns;
  const bool shakes_hands = is_heard && packet.kind == Packet::Kind::kOpen;
  const Duration cost = shakes_hands
                            ? cpu.per_handshake
                            : cpu.per_message + cpu.per_kib * std::ssize(packet.message) / 1024;
  cpu_busy_until_ = std::max(cpu_busy_until_, scheduler_.now()) + cost;
  return cpu_busy_until_ - scheduler_.now();
}

void Fabric::send(End& from, Packet packet) {
  const Latency& here = from.machine->extra;
  const Latency& there = from.peer->machine->extra;
  Duration delay = latency.least + here.least + there.least +
                   random_.between(0ns, latency.jitter + here.jitter + there.jitter);
  delay += charge(from, packet);
  if (from.peer->loop) delay += from.peer->loop->reaction_time();
  packet.due = (scheduler_.now() + delay + kGrain - 1ns) / kGrain * kGrain;
  from.outgoing_bytes += packet.message.size();
  from.outgoing.push_back(std::move(packet));
  if (!from.carrying) schedule(from, from.outgoing.front().due);
}

void Fabric::schedule(End& from, Instant when) {
  from.carrying = true;
  scheduler_.after(when - scheduler_.now(),
                   [this, end = from.connection->share(from)] { carry(*end); });
}

void Fabric::carry(End& from) {
  End& to = *from.peer;
  while (!from.outgoing.empty()) {
    const FakeLoop* receiver = to.loop;
    if (from.outgoing.front().kind == Packet::Kind::kOpen) {
      const auto listener = listeners_.find(from.connection->address);
      if (listener != listeners_.end()) receiver = &listener->second->loop;
    }
    const Instant due =
        std::max(from.outgoing.front().due, receiver ? receiver->paused_until() : 0ns);
    if (due > scheduler_.now()) return schedule(from, due);
    const bool handshake = from.outgoing.front().kind == Packet::Kind::kOpen;
    if (!is_open(from) || (handshake && !is_open(to))) {
      return stalled_.push_back(from.connection->share(from));
    }

    Packet packet = std::move(from.outgoing.front());
    from.outgoing.pop_front();
    from.outgoing_bytes -= packet.message.size();
    arrive(to, std::move(packet));
  }
  from.carrying = false;
}

void Fabric::arrive(End& at, Packet packet) {
  if (packet.kind == Packet::Kind::kOpen) return accept(at);
  if (!at.loop || at.loop->stopped()) return close(at);
  const std::shared_ptr<Link::Handler> handler = at.handler;
  TERCET_CHECK(handler);
  if (packet.kind == Packet::Kind::kMessage) {
    if (tamper) tamper(at.peer->machine->name, at.machine->name, packet.message);
    if (tap) tap(at.peer->machine->name, at.machine->name, packet.message);
    return handler->on_message(SharedBytes(std::move(packet.message)));
  }
  at.loop = nullptr;
  at.said_close = true;
  handler->on_close();
}

void Fabric::accept(End& at) {
  const auto found = listeners_.find(at.connection->address);
  if (found == listeners_.end() || found->second->loop.stopped()) return close(at);
  if (at.machine->identity && !at.connection->expected(*at.machine->identity)) return close(at);
  at.loop = &found->second->loop;
  const Network::OnAccept on_accept = found->second->on_accept;
  on_accept(std::make_unique<FakeLink>(*this, at));
}

void Fabric::close(End& at) {
  if (!std::exchange(at.said_close, true)) send(at, {Packet::Kind::kClose});
}

void Fabric::retry_stalled() {
  for (const std::shared_ptr<End>& end : std::exchange(stalled_, {})) {
    schedule(*end, scheduler_.now() + random_.between(0ns, 20ms));
  }
}

std::vector<std::shared_ptr<Fabric::Connection>> Fabric::connections() {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  return {connections_.begin(), connections_.end()};
}

Fabric::Machine& Fabric::machine(const std::string& name) {
  return machines_.try_emplace(name, Machine{name}).first->second;
}

void Fabric::certify(const std::string& name, NodeIdentity identity) {
  machine(name).identity = std::move(identity);
}

void Fabric::slow_down(const std::string& name, Latency extra) { machine(name).extra = extra; }

void Fabric::cut(const std::string& from, const std::string& to) {
  machine(from).cut_to.insert(&machine(to));
}

void Fabric::mend(const std::string& from, const std::string& to) {
  machine(from).cut_to.extract(&machine(to));
  retry_stalled();
}

bool Fabric::passes(const Machine& from, const Machine& to) {
  return to.powered && !from.cut_to.contains(&to);
}

bool Fabric::is_open(const End& from) {
  if (!passes(*from.machine, *from.peer->machine)) return false;
  const Connection& connection = *from.connection;
  const Machine& caller = *connection.caller.machine;
  if (!connection.beyond) return true;
  return &from == &connection.caller ? passes(caller, *connection.beyond)
                                     : passes(*connection.beyond, caller);
}

bool Fabric::passes(const std::string& from, const std::string& to) {
  return passes(machine(from), machine(to));
}

void Fabric::reset_links(const std::string& name, uint64_t percent) {
  const Machine* victim = &machine(name);
  for (const auto& connection : connections()) {
    if (connection->caller.machine != victim && connection->callee.machine != victim) continue;
    if (!random_.percent(percent)) continue;
    for (End* end : {&connection->caller, &connection->callee}) {
      // What is sent from now on queues behind the close, and finds nobody there.
      end->outgoing.clear();
      end->outgoing_bytes = 0;
      end->said_close = false;
      close(*end);
    }
  }
}

void Fabric::power_off(const std::string& name) {
  Machine& victim = machine(name);
  victim.powered = false;
  for (const auto& connection : connections()) {
    for (End* end : {&connection->caller, &connection->callee}) {
      if (end->machine != &victim) continue;
      end->loop = nullptr;
      end->said_close = false;
      end->outgoing.clear();
      end->outgoing_bytes = 0;
    }
  }
}

void Fabric::power_on(const std::string& name) {
  machine(name).powered = true;
  retry_stalled();
}

Result<std::unique_ptr<Listener>> FakeNetwork::listen(const Address& address, OnAccept on_accept) {
  std::string port = address.substr(address.rfind(':') + 1);
  if (port.empty() || port == "0") port = std::to_string(fabric_.next_port_++);
  const Address bound = machine_ + ":" + port;
  if (fabric_.listeners_.contains(bound)) return fail("{} is in use", bound);
  return std::make_unique<Fabric::FakeListener>(fabric_, loop_, bound, std::move(on_accept));
}

std::unique_ptr<Link> FakeNetwork::connect(const Address& address, PeerCheck expected) {
  const auto connection = std::make_shared<Fabric::Connection>();
  connection->address = address;
  connection->expected = std::move(expected);
  if (!beyond_.empty()) connection->beyond = &fabric_.machine(beyond_);
  connection->caller = {connection.get(), &connection->callee, &fabric_.machine(machine_), &loop_};
  connection->callee = {connection.get(), &connection->caller,
                        &fabric_.machine(address.substr(0, address.rfind(':')))};
  fabric_.connections_.push_back(connection);
  fabric_.send(connection->caller, {Fabric::Packet::Kind::kOpen});
  return std::make_unique<Fabric::FakeLink>(fabric_, connection->caller);
}

}  // namespace tercet::sim
