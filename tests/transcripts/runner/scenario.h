// One guest's gateway and hosts, and the commands of README.md that act on them. It plays the
// controller and the network. All its nodes share one clock, and nothing takes time unless held.
#pragma once

#include <set>
#include <span>

#include "transcripts/runner/scripted_gateway.h"
#include "transcripts/runner/scripted_host.h"

namespace tercet::transcript {

class Scenario {
 public:
  using Words = std::span<const std::string>;

  // Throws if it cannot be carried out.
  void execute(const std::string& command, Words arguments);
  Printer& printer() { return printer_; }

 private:
  enum class Part { kNetwork, kDisk, kReplica };
  using Parts = std::set<std::pair<HostId, Part>>;

  void start(Words options);
  void pass(Duration time);
  void input(const std::string& number);
  void step_by_hand(Words hosts, Part part);
  void crash(const std::string& node);
  void new_gateway();
  void add_learner(const std::string& learner, const std::string& leaver);
  void swap();

  Parts parts_named(Words words) const;
  void add_host(const HostId& host);
  void publish_assignment();
  void break_link(const HostId& host);

  // Does all that is due at this instant, but for what is held.
  void settle();
  // Each is false if there was nothing to do.
  bool step(const HostId& host, Part part);
  bool deliver_to(const HostId& host);
  bool deliver_from(const HostId& host);
  void show_time();

  Printer printer_;
  RealTime now_;
  Duration clock_offset_{};
  GuestSpec spec_{.timing = {.tick = 5ms, .delay = 750us}};  // Times that are easy to read.
  Duration checkpoint_age_ = protocol::kCheckpointAge;
  Assignment assignment_{.epoch = {1}};
  std::optional<ScriptedGateway> gateway_;
  ScriptedHost::Peers hosts_;
  Parts held_;
};

}  // namespace tercet::transcript
