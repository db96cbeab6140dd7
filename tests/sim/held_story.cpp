#include "sim/held_story.h"

#include "common/base/probe.h"
#include "common/exchange/problems.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

// No fault of these stories lasts over 3 s, but several may follow each other.
constexpr Duration kHeldPatience = 40s;
constexpr Duration kHang = 1h;
constexpr int kMostOrders = 30;

Simulation::Setup draw_setup_for_trouble(uint64_t seed, uint64_t percent_that_restart) {
  Random random(seed * 41);
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.spec.mips = 200;  // At 2, it could not write its file as fast as requests come.
  setup.spec.restart_on_crash = random.percent(percent_that_restart);
  if (random.percent(30)) setup.fleet.hosts = setup.fleet.labels = kSeats;
  // So that snapshots fall between a crash and its upgrade, and inside that.
  if (random.percent(60)) setup.fleet.gateway.checkpoint_ages = {random.spread(4ms, 40ms), 0ms};
  return setup;
}

class Ordeal {
 public:
  Ordeal(uint64_t seed, bool tracing, const Simulation::Setup& setup) : run_(seed, tracing, setup) {
    await_answer("the guest to keep its state", run_.clients.send(guest_, kTallyKeep, 0, {}));
    warm_up(run_);
  }

  uint64_t repeat(void (Ordeal::*round)()) {
    for (uint64_t rounds = random_.between(1, 4); rounds > 0; --rounds) {
      history_.begin_trouble(run_.world.scheduler.now());
      open_requests_and_calls();
      (this->*round)();
      history_.end_trouble(run_.world.scheduler.now());
      await_answer("the new program to serve", run_.clients.send(guest_, kTallyCount, 0, {}));
      if (random_.percent(30)) run_.upgrade(guest_, random_);
      maybe_strike();
      send_burst(run_, 4, 100ms);
      // Long enough, now and then, for etcd to let go of the modules that are retired.
      run_.pass(random_.percent(3) ? 90s : random_.spread(10ms, 2s));
    }
    return conclude(run_, nemesis_);
  }

  void hold_and_revive() {
    // The crash may come while the old program finishes.
    if (random_.percent(20)) run_.upgrade(guest_, random_);
    crash_after(random_.spread(1us, 50ms));
    for (uint64_t looks = random_.between(1, 2); looks > 0; --looks) {
      demand_that_it_is_held();
      maybe_strike();
      if (random_.percent(40)) run_.upgrade(guest_, random_);
      run_.pass(random_.spread(1ms, 2s));
    }
    force_upgrade();
  }

  void force_at_some_moment() {
    const uint64_t state = random_.below(4);
    if (state == 0) return hang_and_force();
    if (state < 3) {
      // An order takes half a second to reach the log.
      crash_after(random_.between(0ms, 800ms));
      if (run_.census.find(guest_)->spec.restart_on_crash && random_.percent(50)) {
        return await_answer("a restart", run_.clients.send(guest_, kTallyCount, 0, {}));
      }
    }
    force_upgrade();
  }

 private:
  void await_answer(const char* what, const Errand& errand) {
    run_.await(what, kHeldPatience, [&] { return errand.answered.has_value(); });
  }

  void open_requests_and_calls() {
    send_burst(run_, 8, 1s);
    run_.clients.send(guest_, kTallyDefer, random_.below(1'500'000), {});
    run_.clients.send(guest_, kTallyCall, 0, {});
    if (random_.percent(50)) run_.clients.send(guest_, kTallyCallSlow, 0, {});
  }

  void maybe_strike() {
    const Duration lasts = random_.spread(1ms, 2s);
    const uint64_t how = random_.below(12);
    run_.narration.say("FAULT: of kind {}, for {:.0f} ms", how, to_milliseconds(lasts));
    if (how == 0) nemesis_.kill(nemesis_.some_host(), lasts);
    if (how == 1) nemesis_.cut_power(nemesis_.some_gateway(), lasts);
    if (how == 2 && run_.fleet.leader()) nemesis_.kill(*run_.fleet.leader(), lasts);
    if (how == 3) {
      for (Machine& machine : run_.fleet.machines()) nemesis_.cut_power(machine, lasts / 8);
    }
    if (how == 4) nemesis_.ambush();
    if (how >= 5 && how < 9) nemesis_.strike();
  }

  // A guest that hangs answers no repeat. So if its last reply is lost, nobody can tell whether the
  // request has reached it, and it may hang only after an upgrade.
  void hang_and_force() {
    const Errand& fatal = send_fatal_request(kHang);
    run_.pass(random_.spread(10ms, 3s));
    if (random_.percent(40)) run_.upgrade(guest_, random_);
    for (int upgrades = 0; !fatal.answered; ++upgrades) {
      if (upgrades == kMostOrders) run_.narration.violation("a repeat is never answered");
      force_upgrade();
      run_.pass(2s);
    }
    force_upgrade();
  }

  const Errand& send_fatal_request(Duration nap) {
    const Errand& fatal = run_.clients.send(guest_, kTallyDie, nap / 1us, {});
    run_.pass(random_.spread(100us, 30ms));
    maybe_strike();
    return fatal;
  }

  void crash_after(Duration nap) { await_answer("the last reply", send_fatal_request(nap)); }

  // It says so, and a new request gets 503: neither a reply nor a 202. It gets 409 only if an
  // earlier try went unanswered, and is kept. That counts as an acknowledgement.
  void demand_that_it_is_held() {
    const Errand* probe = nullptr;
    bool is_refused = false;
    run_.await("the guest to be reported as held", kHeldPatience, [&] {
      const std::optional<GuestReport> report = run_.report_of(guest_);
      return report && report->state == GuestState::kHalted;
    });
    run_.clients.on_answer = [&](const Errand& errand, const gateway::Answer& answer) {
      if (&errand != probe) return;
      const bool is_reply = answer.verdict == gateway::Verdict::kReplied;
      const Response& response = answer.reply.response;
      const bool is_kept = response.status == 409 && response.body == problem::kKept.body;
      const bool refuses = response.status == 503 || (is_kept && errand.attempts_not_refused > 1);
      is_refused |= is_reply && refuses;
      if (answer.verdict == gateway::Verdict::kSaved || (is_reply && !refuses)) {
        run_.narration.violation("guest {} is held, and took {:x}", guest_, errand.order.token);
      }
    };
    probe = &run_.clients.send(guest_, kTallyCount, 0, {.asks_saved = random_.percent(50)});
    run_.clients.repeat_old_requests(guest_);
    run_.await("a held guest's 503", kHeldPatience, [&] { return is_refused; });
    run_.clients.on_answer = nullptr;
    TERCET_PROBE("story: a held guest refuses a request");
  }

  // As an operator would, until one has taken over. A quarter of the new programs trap.
  void force_upgrade() {
    std::set<uint64_t> tokens;
    const auto has_ended = [&] {
      if (tokens.contains(run_.revision_in_etcd(guest_))) return true;
      return !run_.census.find(guest_)->spec.upgrade && run_.fleet.leader();
    };
    for (int orders = 0; !tokens.contains(run_.revision_in_etcd(guest_)); ++orders) {
      if (orders == kMostOrders) run_.narration.violation("no forced upgrade takes over");
      if (const uint64_t token = run_.upgrade(guest_, random_, /*force=*/true))
        tokens.insert(token);
      send_burst(run_, 6, 800ms);
      run_.clients.send(guest_, kTallyDefer, random_.below(1'500'000), {});
      run_.pass(random_.between(1ms, 600ms));
      maybe_strike();
      run_.pass(random_.between(10ms, 300ms));
      run_.await("an upgrade to end", kHeldPatience, has_ended);
    }
  }

  Simulation run_;
  Nemesis nemesis_{run_};
  Random& random_ = run_.random;
  const GuestId guest_ = run_.census.guests().begin()->first;
  History& history_ = run_.clients.history_of(guest_);
};

}  // namespace

uint64_t held_and_revived(uint64_t seed, bool tracing) {
  return Ordeal(seed, tracing, draw_setup_for_trouble(seed, 0)).repeat(&Ordeal::hold_and_revive);
}

uint64_t forced_at_any_moment(uint64_t seed, bool tracing) {
  return Ordeal(seed, tracing, draw_setup_for_trouble(seed, 50))
      .repeat(&Ordeal::force_at_some_moment);
}

}  // namespace tercet::sim
