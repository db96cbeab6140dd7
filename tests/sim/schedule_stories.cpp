#include "sim/schedule_stories.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>

#include "common/base/probe.h"
#include "sim/observer.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

Simulation::Setup draw_scheduled_setup(uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  Timing& timing = setup.spec.timing;
  timing.release = ReleaseRule::kScheduled;
  if (Random(seed).percent(20)) timing.grace = 2 * timing.tick - 1ms;
  // Without offers a batch is first decided, and only then run.
  if (!timing.takes_offers()) timing.deadline += 2 * timing.tick;
  timing.deadline_is_fixed = !timing.takes_offers();
  return setup;
}

// One telling of a seed.
struct Telling {
  Telling(uint64_t seed, bool tracing, const Simulation::Setup& setup)
      : run(seed, tracing, setup), nemesis(run), observer(run) {}

  void send_traffic(Duration span) {
    send_burst(run, 6, 30ms);
    run.send_traffic(span);
  }

  Simulation run;
  Nemesis nemesis;
  Observer observer;
  const GuestId guest = run.census.guests().begin()->first;
  const std::vector<Machine*> seats = seats_of(run, guest);
  Random delays = run.random.fork();  // So that the clients do not depend on what is drawn here.
};

// Tells from the hosts' own traces whether each of the gateway's cuts had the cause that the
// documents ask for: enough requests since the last, and a queue at two hosts.
class CutWitness {
 public:
  explicit CutWitness(Simulation& run) {
    run.on_event = [this, &run, before = run.on_event](Machine& machine, GuestId guest,
                                                       const trace::Event& event) {
      note(machine, event, run.world.scheduler.now());
      before(machine, guest, event);
    };
  }

  bool saw_every_cause() const { return all_had_cause_; }

 private:
  static constexpr Duration kShortestQueue = 43ms;
  static constexpr Duration kRecent = 768ms;
  static constexpr uint64_t kFewestRequests = 8;

  struct Batch {
    Instant sealed;
    uint64_t inputs = 0;
    std::map<std::string, Instant> delivered;  // By host.
  };

  void note(const Machine& machine, const trace::Event& event, Instant now) {
    if (const auto* sealed = std::get_if<trace::Sealed>(&event)) {
      batches_[sealed->batch.index] = {now, sealed->inputs, {}};
    } else if (const auto* delivered = std::get_if<trace::Delivered>(&event)) {
      const auto batch = batches_.find(delivered->batch.index);
      if (batch != batches_.end()) batch->second.delivered.try_emplace(machine.name, now);
    } else if (const auto* ended = std::get_if<trace::SlipEnded>(&event)) {
      if (ended->kind != SlipKind::kOverload) return;
      const bool is_cut = ended->size != kLifted;
      all_had_cause_ &= is_cut ? queue_stands(now) : has_limit_;
      has_limit_ = is_cut;
      batches_.clear();
    }
  }

  bool queue_stands(Instant now) const {
    uint64_t queued = 0;
    for (const auto& [index, batch] : batches_) {
      const Instant due = batch.sealed + kShortestQueue;
      if (due > now || due < now - kRecent) continue;
      const size_t in_time =
          std::ranges::count_if(batch.delivered, [&](const auto& at) { return at.second < due; });
      if (in_time < kQuorum) queued += batch.inputs;
    }
    return queued >= kFewestRequests;
  }

  std::map<Index, Batch> batches_;
  bool has_limit_ = false;
  bool all_had_cause_ = true;
};

// Compares the tellings of one seed.
class Comparison {
 public:
  Comparison(uint64_t seed, bool tracing) : narration(timeless_, seed, tracing) {}

  Observation conclude(Telling& telling, Duration patience) {
    Observation seen = telling.observer.conclude(patience);
    fingerprint += telling.run.narration.fingerprint();
    return seen;
  }

  void demand_alike(const Observation& one, const Observation& other, Instant before) const {
    const auto difference = first_difference(one.outside, other.outside);
    if (!difference || difference->when >= before) return;
    narration.violation("the hosts' pace shows at {} ms, with no slip to account for it, in {}",
                        to_milliseconds(difference->when), difference->what);
  }

 private:
  const Scheduler timeless_;

 public:
  const Narration narration;
  uint64_t fingerprint = 0;
};

Instant when_slips_differ(const Observation& one, const Observation& other) {
  const auto difference = first_difference(one.slips, other.slips);
  return std::min({difference ? difference->when : Instant::max(),
                   one.gateway_changed.value_or(Instant::max()),
                   other.gateway_changed.value_or(Instant::max())});
}

// `variant` moves the end of each delay a little, and the pace of the hosts that are not delayed.
void delay_hosts(Telling& telling, Duration longest, Random& variant) {
  Random& random = telling.delays;
  const Duration usual = random.spread(10ms, longest);
  const uint64_t how = random.below(10);
  const size_t first = random.below(kSeats);
  for (size_t count = random.between(2, 3); count > 0; --count) {
    Machine& host = *telling.seats[(first + count) % kSeats];
    const Duration lasts = usual + variant.between(0ns, std::min<Duration>(usual / 8, 40ms));
    if (how < 5) telling.nemesis.pause(host, lasts);
    if (how == 5) telling.nemesis.slow_cpu(host, lasts);
    if (how == 6) telling.nemesis.slow_disk(host, lasts);
    if (how == 7) telling.nemesis.slow_network(host, lasts);
    if (how == 8) telling.nemesis.stall_guests(host, lasts);
    if (how == 9 && count == 1) telling.nemesis.kill(host, lasts);
  }
}

// Timers that run through any delay, and now and then so much work that inputs are refused.
void keep_guest_busy(Telling& telling, uint32_t mips) {
  Simulation& run = telling.run;
  run.clients.send(telling.guest, kTallyTick, run.random.spread(20ms, 900ms) / 1us, {});
  if (mips < 10 && run.random.percent(20))
    run.clients.send(telling.guest, kTallyCompute, 400'000, {});
}

void demand_at_most(size_t over_burst, const std::vector<trace::Slipped>& charges,
                    const Simulation& run) {
  const Timing& timing = run.timing();
  for (size_t first = 0; first < charges.size(); ++first) {
    for (size_t last = first; last < charges.size(); ++last) {
      // The gates' ticks and the anchors are a little apart.
      const Duration span =
          charges[last].at - charges[first].at + timing.delay + timing.deadline + timing.tick;
      const size_t allowed = timing.slip_burst + over_burst + span / timing.slip_refill;
      if (last - first < allowed + (first > 0)) continue;
      run.narration.violation("{} slips in {} s", last - first + 1, to_seconds(span));
    }
  }
}

// To what the narrow bound on slips applies.
enum class Bounded { kEachKind, kAllKinds };

// Beyond its burst each late step leaves a guest a rung higher, until it has paid off a slip. That
// spaces out slips of every kind, though one stall can make several kinds at once.
void demand_within_budget(const Simulation& run, const Observation& seen, Bounded bounded) {
  if (seen.gateway_changed) return;
  const Timing& timing = run.timing();
  const size_t rungs_under_a_refill =
      std::bit_width(static_cast<uint64_t>(timing.slip_refill / timing.tick));
  std::map<SlipKind, std::vector<trace::Slipped>> by_kind;
  for (const trace::Slipped& slip : seen.charges) by_kind[slip.kind].push_back(slip);
  for (const auto& [kind, charges] : by_kind) demand_at_most(rungs_under_a_refill, charges, run);
  demand_at_most(bounded == Bounded::kAllKinds ? rungs_under_a_refill : top_rung(timing),
                 seen.charges, run);
}

// The guest computes in bursts, which keep one busy host late. Then a second host is paused.
void make_a_straggler(Telling& telling, Random& variant) {
  Simulation& run = telling.run;
  telling.seats[0]->node->process.loop.pace.guest = variant.between(2ms, 2200us);
  for (const Duration until_next : {400ms, 70ms}) {
    run.clients.send(telling.guest, kTallyCompute, 1'500'000, {});
    run.pass(until_next);
  }
  const Duration usual = telling.delays.spread(20ms, 100ms);
  telling.nemesis.pause(*telling.seats[1], usual + variant.between(0ns, usual / 16));
}

void take_a_seat_down(Telling& telling, Random& variant) {
  const Duration usual = telling.delays.between(1s, 3s);
  Machine& host = *telling.delays.pick(telling.seats);
  const Duration until_down = variant.between(0ns, 20ms);
  telling.send_traffic(usual);
  telling.run.pass(until_down);
  telling.nemesis.kill(host, usual + variant.between(0ns, 20ms));
  telling.run.pass(usual - until_down);
}

// Some end in the midst of the trouble, and some outlast it.
void keep_calls_open(Telling& telling) {
  Clients& clients = telling.run.clients;
  clients.call_ends_at = [](const Errand& errand) {
    return errand.first_sent + static_cast<int64_t>(errand.order.token % 4000) * 1ms;
  };
  for (int call = 0; call < 2; ++call) clients.send(telling.guest, kTallyCall, 0, {});
}

enum class Trouble { kDelays, kDelaysAndLargeBodies, kStraggler, kSeatDown };

uint64_t compare_slips(uint64_t seed, bool tracing, Trouble trouble, Bounded bounded,
                       bool keeps_calling = false) {
  Comparison comparison(seed, tracing);
  const auto observe = [&](Random variant) {
    comparison.narration.say("ONE WAY OF DELAYING HOSTS");
    Simulation::Setup setup = draw_scheduled_setup(seed);
    setup.spec.timing.slip_burst = std::array{0, 0, 16, 64}[seed % 4];
    setup.spec.timing.slip_refill = 1s;
    if (seed % 5 < 2 || trouble == Trouble::kSeatDown) setup.fleet.hosts = 3;
    if (trouble == Trouble::kStraggler) {
      setup.spec.mips = 200;
      setup.fleet.pace.guest_piece = 70us;
    }
    if (trouble == Trouble::kDelaysAndLargeBodies) {
      setup.spec.mips = 200;
      setup.spec.memory_mib = 16;
    }
    Telling telling(seed, tracing, setup);
    for (int round = 0; round < 4; ++round) {
      const Duration span = telling.run.random.spread(100ms, 3s);
      keep_guest_busy(telling, setup.spec.mips);
      if (keeps_calling) keep_calls_open(telling);
      telling.observer.start_closed_loop(10);
      telling.send_traffic(span);
      telling.run.pass(telling.run.random.between(0ms, 50ms));
      if (trouble == Trouble::kDelays) delay_hosts(telling, 3s, variant);
      if (trouble == Trouble::kDelaysAndLargeBodies) {
        telling.run.clients.send(telling.guest, kTallyCount, 0,
                                 {.asks_saved = round == 1, .padding = 1'200'000});
        telling.run.pass(telling.run.random.between(0ms, 600ms));
        delay_hosts(telling, 1s, variant);
      }
      if (trouble == Trouble::kStraggler) make_a_straggler(telling, variant);
      if (trouble == Trouble::kSeatDown) take_a_seat_down(telling, variant);
      telling.run.pass(span);
    }
    telling.run.pass(3s);
    Observation seen = comparison.conclude(telling, 30s);
    demand_within_budget(telling.run, seen, bounded);
    return seen;
  };
  const Observation one = observe(Random(2 * seed));
  const Observation other = observe(Random(2 * seed + 1));
  const Instant alike_until = when_slips_differ(one, other);
  comparison.demand_alike(one, other, alike_until);
  if (alike_until == Instant::max() && one.charges.size() > 3) {
    TERCET_PROBE("story: two runs had the same slips to the end");
  }
  return comparison.fingerprint;
}

}  // namespace

uint64_t one_slow_host(uint64_t seed, bool tracing) {
  Comparison comparison(seed, tracing);
  const auto observe = [&](std::optional<size_t> slow_seat) {
    comparison.narration.say("WITH SEAT {} SLOW", slow_seat ? std::to_string(*slow_seat) : "none");
    // With no host to move to, a replica that falls past the bound rightly pauses delivery.
    Simulation::Setup setup = draw_scheduled_setup(seed);
    const bool has_spare = seed % 3 != 0;
    if (!has_spare) setup.fleet.hosts = 3;
    Telling telling(seed, tracing, setup);
    constexpr std::array kDelays = {&Nemesis::pause, &Nemesis::slow_cpu, &Nemesis::slow_disk,
                                    &Nemesis::slow_network, &Nemesis::stall_guests};
    for (int round = 0; round < 3; ++round) {
      const Duration lasts = telling.delays.spread(10ms, has_spare ? 3s : 400ms);
      if (slow_seat)
        (telling.nemesis.*telling.delays.pick(kDelays))(*telling.seats[*slow_seat], lasts);
      const Duration span = telling.run.random.spread(300ms, 1s);
      telling.observer.start_closed_loop(10);
      telling.run.clients.send(telling.guest, kTallyCall, 0, {});
      telling.run.clients.send(telling.guest, kTallyPrint, 0, {.asks_saved = true});
      telling.send_traffic(span);
      telling.run.pass(span);
    }
    Observation seen = comparison.conclude(telling, 500ms);
    if (!seen.charges.empty()) {
      comparison.narration.violation("two hosts met every deadline, but {}",
                                     seen.slips.back().what);
    }
    const Timing& timing = setup.spec.timing;
    if (seen.shortest_wait < timing.deadline ||
        seen.longest_wait > timing.deadline + timing.tick / 2) {
      comparison.narration.violation("outputs left from {} to {} ms after their steps",
                                     to_milliseconds(seen.shortest_wait),
                                     to_milliseconds(seen.longest_wait));
    }
    return seen;
  };
  const Observation quiet = observe(std::nullopt);
  for (size_t seat = 0; seat < kSeats; ++seat) {
    comparison.demand_alike(quiet, observe(seat), Instant::max());
  }
  return comparison.fingerprint;
}

uint64_t slow_replicas(uint64_t seed, bool tracing) {
  Comparison comparison(seed, tracing);
  bool cuts_had_cause = false;
  const auto observe = [&](bool is_slow) {
    comparison.narration.say("WITH {} REPLICAS", is_slow ? "SLOW" : "QUICK");
    Simulation::Setup setup = draw_scheduled_setup(seed);
    setup.fleet.hosts = 3;
    setup.fleet.gateway.reply_timeout = 10s;
    Telling telling(seed, tracing, setup);
    CutWitness witness(telling.run);
    // Their arrivals must not follow from the answers.
    telling.run.clients.makes_calls = telling.run.clients.repeats = false;
    for (int round = 0; round < 3; ++round) {
      const Duration span = telling.run.random.spread(100ms, 1s);
      keep_guest_busy(telling, 200);
      telling.send_traffic(span);
      const Duration slice = telling.delays.spread(200us, 1500ms);
      for (Machine* host : telling.seats) {
        if (is_slow) host->node->process.loop.pace.guest = slice;
      }
      telling.run.pass(span);
    }
    for (Machine* host : telling.seats) host->node->process.loop.pace = setup.fleet.pace;
    telling.run.pass(3s);
    cuts_had_cause = witness.saw_every_cause();
    return comparison.conclude(telling, 1s);
  };
  const Observation quick = observe(false);
  const Observation slow = observe(true);
  comparison.demand_alike(quick, slow, when_slips_differ(quick, slow));

  VirtualTime alike_until = VirtualTime::max();
  VirtualTime first_cut = VirtualTime::max();
  bool has_been_late = false;
  for (const trace::Slipped& slip : slow.charges) {
    // Replicas that have been late may be so slow that a queue stands, and requests are refused.
    has_been_late = has_been_late || slip.kind == SlipKind::kLateStep;
    if (slip.kind == SlipKind::kOverload && has_been_late && cuts_had_cause) {
      first_cut = std::min(first_cut, slip.at);
      continue;
    }
    // A long end follows a slip of another kind, which is judged here in its own right.
    if (slip.kind == SlipKind::kLateStep || slip.kind == SlipKind::kLongEnd) continue;
    if (slip.kind != SlipKind::kCongestion && alike_until == VirtualTime::max()) {
      comparison.narration.violation("slow replicas made a slip of kind {}",
                                     static_cast<int>(slip.kind));
    }
    alike_until = std::min(alike_until, slip.at);
  }
  const auto [entry, other] =
      std::ranges::mismatch(quick.history, slow.history, {}, &TallyEntry::hash, &TallyEntry::hash);
  if (entry != quick.history.end() &&
      VirtualTime(Duration(entry->now)) < std::min(alike_until, first_cut)) {
    comparison.narration.violation("slow replicas changed what the guest observed at {} ns",
                                   entry->now);
  }
  return comparison.fingerprint;
}

uint64_t same_slips_with_large_bodies(uint64_t seed, bool tracing) {
  return compare_slips(seed, tracing, Trouble::kDelaysAndLargeBodies, Bounded::kEachKind);
}

uint64_t same_slips(uint64_t seed, bool tracing) {
  return compare_slips(seed, tracing, Trouble::kDelays, Bounded::kEachKind);
}

uint64_t slips_of_several_kinds(uint64_t seed, bool tracing) {
  return compare_slips(seed, tracing, Trouble::kDelays, Bounded::kAllKinds);
}

uint64_t same_slips_with_calls(uint64_t seed, bool tracing) {
  return compare_slips(seed, tracing, seed % 3 == 0 ? Trouble::kSeatDown : Trouble::kDelays,
                       Bounded::kEachKind, /*keeps_calling=*/true);
}

uint64_t same_slips_with_a_straggler(uint64_t seed, bool tracing) {
  return compare_slips(seed, tracing, Trouble::kStraggler, Bounded::kAllKinds);
}

uint64_t same_refusals(uint64_t seed, bool tracing) {
  Comparison comparison(seed, tracing);
  const bool has_slow_clock =
      seed % 4 == 0 && !Simulation::guests_are_cold;  // Those are never slow.
  const auto observe = [&](Random variant) {
    comparison.narration.say("ONE PACE OF THE HOSTS");
    Simulation::Setup setup = draw_scheduled_setup(seed);
    setup.fleet.hosts = 3;
    setup.fleet.gateway.reply_timeout = 10s;
    setup.spec.mips = has_slow_clock ? 4 : 200;
    Telling telling(seed, tracing, setup);
    Simulation& run = telling.run;
    run.clients.repeats = false;
    const Duration piece = has_slow_clock ? 1ms : telling.delays.between(3ms, 8ms);
    for (Machine* host : telling.seats) {
      host->node->process.loop.pace.guest_piece = piece + variant.between(0ns, piece / 200);
    }
    for (int request = 0; request < 600; ++request) {
      run.clients.send(telling.guest, kTallyCompute, 5000, {});
      run.pass(5ms);
      if (request == 300 && run.report_of(telling.guest).value().counters.refused == 0) {
        run.narration.violation("a guest has been overloaded for 1.5 s, and refused nothing");
      }
    }
    for (Machine* host : telling.seats) host->node->process.loop.pace = setup.fleet.pace;
    run.pass(5s);
    return comparison.conclude(telling, 60s);
  };
  const Observation one = observe(Random(2 * seed));
  const Observation other = observe(Random(2 * seed + 1));
  comparison.demand_alike(one, other, when_slips_differ(one, other));
  return comparison.fingerprint;
}

uint64_t passing_queue(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.gateway.reply_timeout = 10s;
  setup.spec.mips = 4;  // So a thousand rounds take about 2 ms.
  Telling telling(seed, tracing, setup);
  Simulation& run = telling.run;
  for (int request = 0; request < 250; ++request) {
    if (request == 50 && seed % 2 == 0) telling.nemesis.kill(*telling.seats.front(), kForGood);
    const bool is_slow = request == 50 && seed % 2 == 1;
    run.clients.send(telling.guest, kTallyCompute,
                     is_slow ? run.random.between(50'000, 500'000) : 5000, {});
    run.pass(run.random.between(10ms, 35ms));
  }
  if (const uint64_t refused = run.report_of(telling.guest).value().counters.refused) {
    run.narration.violation("{} requests were refused", refused);
  }
  return conclude(run, telling.nemesis);
}

uint64_t same_slips_with_a_seat_down(uint64_t seed, bool tracing) {
  return compare_slips(seed, tracing, Trouble::kSeatDown, Bounded::kAllKinds);
}

uint64_t ladder_outlives(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_scheduled_setup(seed);
  setup.spec.timing.slip_burst = 0;
  setup.spec.timing.slip_refill = 1h;
  setup.fleet.gateway.reply_timeout = 10s;
  Telling telling(seed, tracing, setup);
  Simulation& run = telling.run;
  run.pass(100ms);  // Or the stall would only lengthen the slip of the start.
  for (Machine* host : telling.seats) telling.nemesis.pause(*host, 100ms);
  run.clients.send(telling.guest, kTallyCount, 0, {});
  run.pass(run.random.spread(500ms, 5s));
  const GuestReport before = run.report_of(telling.guest).value();
  if (before.rung < 2)
    run.narration.violation("a start and a stall left it on rung {}", before.rung);

  const std::string gateway = run.census.find(telling.guest)->assignment.gateway.value;
  for (Machine& machine : run.fleet.machines()) {
    if (seed % 2 == 0 || machine.name == gateway) telling.nemesis.cut_power(machine, 500ms);
  }
  run.pass(600ms);
  run.await("the guest to serve again", 10s, [&] { return run.healthy(telling.guest); });
  const GuestReport after = run.report_of(telling.guest).value();
  // A slip takes an hour to pay off. The failure forgives none, and adds none.
  if (after.rung < before.rung || abs(after.slip_debt - before.slip_debt) > 1min ||
      after.deadline != before.deadline) {
    run.narration.violation("a new gateway took it from rung {} to {}", before.rung, after.rung);
  }
  const Errand& errand = run.clients.send(telling.guest, kTallyCount, 0, {});
  run.await("a reply", 20s, [&] { return errand.answered.has_value(); });
  if (*errand.answered - errand.first_sent < after.deadline + wait_on(run.timing(), after.rung)) {
    run.narration.violation("a reply came too soon for rung {}", after.rung);
  }
  run.audit();
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
