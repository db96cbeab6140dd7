// The machines of one run, each with one process that can be started and ended.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "platform/trace/trace.h"
#include "sim/nodes.h"

namespace tercet::sim {

struct Machine {
  Role role;
  std::string name;
  std::string label;  // What placement takes for its machine.
  FakeDisk disk;
  std::unique_ptr<Node> node;  // Null while it is down.
  uint64_t lives = 0;          // Processes started so far,
  Instant started{};           // and when the last was.
  Duration calendar_error{};
  std::string zone;

  HostNode* host() const { return dynamic_cast<HostNode*>(node.get()); }
  GatewayNode* gateway() const { return dynamic_cast<GatewayNode*>(node.get()); }
  ControllerNode* controller() const { return dynamic_cast<ControllerNode*>(node.get()); }
};

class Fleet {
 public:
  struct Plan {
    size_t hosts = 4;
    size_t labels = 4;
    size_t gateways = 2;
    size_t controllers = 1;
    bool has_shared_disk = false;  // So the controllers, which are beside hosts, are bystanders.
    std::optional<Duration> deadline;  // The controllers'.
    uint32_t spare_memory_mib = 0;     // Of each host but the roomy ones. Zero for no limit.
    std::vector<std::string> roomy_hosts{"h1", "h2", "h3"};
    FakeLoop::Pace pace;
    host::Host::Options host;
    gateway::GatewayOptions gateway;
    bool has_real_callers = false;          // See RealCaller.
    FormatRange formats = known_formats();  // That nodes say they know.
    size_t zones = 0;                       // The labels are dealt out evenly to these.
    uint32_t slots = kSlots;
    size_t archivers = 0;
    archive::Archiver::Options archiver;
    controller::PastLimits past;
  };
  static constexpr uint32_t kSlots = 3;

  Fleet(World& world, Narration& narration, Plan plan);
  ~Fleet();

  // Does nothing if it runs, and may fail on a failing disk.
  void start(Machine& machine);
  void kill(Machine& machine);
  // For the set of the others. It has yet to be started.
  Machine& add_archiver();
  // For the nodes that start from now on.
  void install_release() { plan_.formats = known_formats(); }
  void cut_power(Machine& machine);
  // Its monotonic clock leaps. Events are stamped by the true clock, from which the audit infers a
  // gateway's schedule. So a gateway that releases on a schedule begins a new record.
  void leap(Machine& machine, Duration forward, ReleaseRule release);

  // Of every process on that machine, now and after any restart.
  void set_calendar_error(const std::string& label, Duration error);

  std::deque<Machine>& machines() { return machines_; }
  std::vector<Machine*> with_role(Role role);
  // What hosts are given as --join.
  std::vector<Address> proxies();
  Machine& named(const std::string& name);
  // Null unless some controller believes that it leads.
  Machine* leader();
  const Plan& plan() const { return plan_; }

  // Nothing is kept or checked of what nodes do from now on. An hour of that would fill the memory.
  void stop_recording() { is_recording_ = false; }
  // One for each process that ever ran, all stamped by the true clock.
  std::vector<trace::Trace> traces();

  std::function<void(Machine&, GuestId, const trace::Event&)> on_event;
  std::function<void(Machine&, const GuestSpec&, uint64_t number, const Call&,
                     std::function<void(const Response&)>)>
      on_call;

 private:
  class Source;

  Source& swear_in(Machine& machine);
  void start_host(Machine& machine, Source& source);
  void start_gateway(Machine& machine, Source& source);
  void start_archiver(Machine& machine);
  void give_up(Machine& machine, const Error& error);

  World& world_;
  Narration& narration_;
  Plan plan_;
  bool is_recording_ = true;
  std::vector<std::unique_ptr<Source>> sources_;
  std::deque<Machine> machines_;
};

}  // namespace tercet::sim
