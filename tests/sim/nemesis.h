// Everything that can go wrong, and what an operator may do meanwhile. Each fault lasts a while
// and then mends by itself.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/runtime/lifetime.h"
#include "sim/simulation.h"

namespace tercet::sim {

// From one day to a month, either way.
Duration draw_calendar_error(Random& random);

class Nemesis {
 public:
  // No fault that it chooses lasts longer than `longest`.
  explicit Nemesis(Simulation& simulation, Duration longest = 3s);

  // Any fault of this run's repertoire, which is a random part of all: a run that leaves most kinds
  // out goes deeper with the rest.
  void strike();
  // Strikes at whichever node next records a certain kind of event, right after it has.
  void ambush();
  // Mends everything at once, and waits out any pauses.
  void heal();

  void kill(Machine& machine, Duration lasts);
  void cut_power(Machine& machine, Duration lasts);
  void pause(Machine& machine, Duration lasts);
  void isolate(Machine& machine, Duration lasts);
  void cut(const std::string& from, const std::string& to, Duration lasts);
  void slow_cpu(Machine& machine, Duration lasts);
  // It goes on logging.
  void stall_guests(Machine& host, Duration lasts);
  void slow_disk(Machine& host, Duration lasts);
  // What it is given meanwhile comes back within four times `lasts`, and with no error.
  void hang_disk(Machine& host, Duration lasts);
  void slow_network(Machine& machine, Duration lasts);
  void retire(Machine& gateway, Duration lasts);
  void move_guest(Machine&, Duration);
  void black_out(Machine&, Duration lasts);
  void drain(Machine& host, Duration lasts);
  void flip_bit(Machine& host, GuestId guest);
  void flip_bit_of_next_snapshot(Machine& host, GuestId guest);
  // One to three of them, of any kind, as it crashes.
  void lose_files(Machine& host, Duration lasts);
  // One entry, in its memory.
  void damage_log(Machine& host, Duration);
  void stop_etcd(Machine&, Duration lasts);

  // Of a random guest: one of its hosts, or its gateway.
  Machine& some_host();
  Machine& some_seat();  // Never a learner or a standby.
  Machine& some_gateway();

 private:
  enum class Aim { kHost, kGateway, kAny };
  struct Fault {
    const char* name;
    void (Nemesis::*inflict)(Machine&, Duration);
    Aim aim;
  };
  static const std::vector<Fault> kFaults;

  void observe(Machine& machine, GuestId guest, const trace::Event& event);
  void inflict(const Fault& fault, Machine& machine);
  Machine& choose(Aim aim);
  const cluster::GuestRecord* some_guest();
  void mend_after(Duration lasts, Task mend);
  void crash(Machine& machine, Duration lasts);
  void slow(Machine& machine, FakeLoop::Pace pace, Duration lasts);
  template <class Order>
  void instruct(Order order);
  void undo_drains_if_needed();

  void cut_one_path(Machine& machine, Duration lasts);
  void strand(Machine& gateway, Duration lasts);
  void split(Machine&, Duration lasts);
  void reset_links(Machine& machine, Duration);
  void upset_clock(Machine& machine, Duration);
  void upset_calendar(Machine& machine, Duration lasts);
  void upset_etcd(Machine&, Duration lasts);
  void break_disk(Machine& host, Duration lasts);
  void wipe(Machine& host, Duration lasts);
  void restore_old_disk(Machine& host, Duration lasts);
  void rot(Machine& host, Duration lasts);
  void destroy(Machine& host, Duration lasts);
  void corrupt(Machine& host, Duration);
  void damage(protocol::Entry& entry);
  void damage_frames(Machine& host, Duration lasts);
  void churn(Machine&, Duration);
  void upgrade(Machine&, Duration);

  Simulation& simulation_;
  Random random_;
  Fleet& fleet_;
  const Duration longest_;
  std::vector<const Fault*> repertoire_;
  std::map<uint64_t, Task> mends_;
  uint64_t mends_made_ = 0;
  std::optional<size_t> awaited_event_;
  Instant last_waking_{};
  bool healed_ = false;
  bool gave_cause_to_diverge_ = false;
  std::set<std::string> upset_calendars_;  // The labels of those that were ever wrong.
  std::set<const Machine*> broken_disks_;
  std::map<const Machine*, FakeDisk::Image> backups_;
  Lifetime lifetime_;
};

}  // namespace tercet::sim
