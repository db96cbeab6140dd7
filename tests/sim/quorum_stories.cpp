#include "sim/quorum_stories.h"

#include "common/base/probe.h"
#include "sim/archive_stories.h"
#include "sim/nemesis.h"
#include "sim/scenes.h"
#include "sim/shoppers.h"

namespace tercet::sim {
namespace {

Simulation::Setup draw_quorum_setup(uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  Random random(seed * 41);
  setup.fleet.hosts = setup.fleet.labels = 7;
  setup.fleet.gateways = 2;
  setup.fleet.archivers = 3;
  setup.fleet.archiver = draw_archiver_options(random);
  setup.spec.archive.value.holds_replies = random.percent(40);
  return setup;
}

class QuorumStory {
 public:
  struct Snapshots {
    Etcd::Copy etcd;
    std::map<const Machine*, FakeDisk::Image> disks;
  };

  QuorumStory(uint64_t seed, bool tracing, const Simulation::Setup& setup)
      : run(seed, tracing, setup) {
    run.fleet.stop_recording();
  }

  GuestId guest() const { return run.census.guests().rbegin()->first; }
  Machine& owner() { return run.fleet.named(run.census.find(guest())->assignment.gateway.value); }

  Snapshots take_snapshots() {
    run.narration.say("every disk is copied");
    Snapshots copies{run.world.etcd.copy()};
    for (const Machine& machine : run.fleet.machines())
      copies.disks[&machine] = machine.disk.image();
    return copies;
  }

  void command(const std::function<void(controller::Controller&)>& act) {
    if (const Machine* leader = run.fleet.leader())
      leader->node->process.loop.defer([leader, act] { act(leader->controller()->controller()); });
  }

  // The set is whole, and each has all that the others have.
  void await_archivers() {
    run.await("the archivers to be refilled", 90s, [&] {
      return std::ranges::all_of(members, [](const Machine* archiver) {
        const auto* node = dynamic_cast<const ArchiverNode*>(archiver->node.get());
        return node && node->archiver().membership().counts &&
               !node->archiver().membership().room.is_refilling;
      });
    });
  }

  // It is off, and has lost its disk. With `old` it comes back, and otherwise another takes its
  // place.
  void renew(Machine*& archiver, const FakeDisk::Image* old) {
    if (old) {
      run.narration.say("FAULT: {} gets an {} disk", archiver->name,
                        old->empty() ? "empty" : "old");
      archiver->disk.restore(*old);
      return run.fleet.start(*archiver);
    }
    run.narration.say("{} is replaced", archiver->name);
    const Machine& lost = *std::exchange(archiver, &run.fleet.add_archiver());
    retired_.push_back(lost.name);
    if (run.random.percent(50)) run.fleet.start(*archiver);
    run.pass(run.random.spread(1ms, 2s));
    forget_retired();
    run.fleet.start(*archiver);
  }

  void isolate(Machine& archiver, Duration lasts) {
    later.isolate(archiver, lasts);
    isolated_until_ = run.world.scheduler.now() + lasts;
  }

  // An old etcd or an old disk may name them again.
  void forget_retired() {
    command([this](controller::Controller& leader) {
      for (const std::string& name : retired_)
        leader.forget(
            name, [](const auto&) {}, {}, true);
    });
  }

  // As its operator would, by what the status says.
  void bring_guest_back() {
    const auto is_restoring = std::make_shared<bool>(false);
    for (Duration behind{}, whole{}, waited{};
         whole < 3s || behind > 0ns || *is_restoring || !run.healthy(guest());) {
      waited += 500ms;
      if (waited > 120s) run.narration.violation("the guest never comes back");
      forget_retired();
      run.pass(500ms);
      whole = do_all_count() && run.world.scheduler.now() > isolated_until_ ? whole + 500ms : 0ns;
      const std::optional<GuestReport> report = run.report_of(guest());
      behind = run.healthy(guest()) ? 0ns : behind + 500ms;
      const bool is_stale =
          report && report->archive.value.wait.value == ArchiveWaitCause::kSeatsBehind;
      if (is_stale && behind > 2s) TERCET_PROBE("story: seats were older than the archive");
      // A restore that is forced gives a fork if the one archiver with the whole log is away.
      if (behind < (is_stale ? 3s : 15s) || whole < 3s || !run.fleet.leader()) continue;
      behind = 0ns;
      *is_restoring = true;
      command([this, is_restoring](controller::Controller& leader) {
        leader.restore_from_archive(
            {.name = "tally1", .replace = true, .force = true}, [=, this](const auto& outcome) {
              run.narration.say("the restore: {}", outcome ? "done" : outcome.error().message);
              *is_restoring = false;
            });
      });
    }
  }

  // Until the gateway of the moment has answered it.
  gateway::Answer submit(TallyAction action, gateway::Await await) {
    const auto answer = std::make_shared<std::optional<gateway::Answer>>();
    GatewayNode* node = owner().gateway();
    node->process.loop.defer(
        [=, this, order = TallyOrder{checksum(run.random.bytes(8)), action, 2}] {
          const ByteView body(reinterpret_cast<const char*>(&order), sizeof order);
          node->gateway().submit(guest(), {"", {"POST", "/", "", body}}, await,
                                 [answer](const gateway::Answer& given) { *answer = given; });
        });
    run.await("an answer", 60s, [&] { return answer->has_value(); });
    return **answer;
  }

  Simulation run;
  Nemesis later{run};  // Never healed.
  Shoppers shoppers{run};
  std::vector<Machine*> members = run.fleet.with_role(Role::kArchiver);

 private:
  bool do_all_count() const {
    return std::ranges::all_of(members, [](const Machine* archiver) {
      const auto* node = dynamic_cast<const ArchiverNode*>(archiver->node.get());
      return node && node->archiver().membership().counts;
    });
  }

  std::vector<std::string> retired_;
  Instant isolated_until_{};
};

}  // namespace

uint64_t disks_go_back(uint64_t seed, bool tracing) {
  const Simulation::Setup setup = draw_quorum_setup(seed);
  QuorumStory story(seed, tracing, setup);
  Simulation& run = story.run;
  for (uint64_t rounds = run.random.between(1, 3); rounds > 0; --rounds) {
    story.await_archivers();
    // With one that has never heard of the guest, and one that is emptied, a restore is a fork.
    run.await("all to have the guest", 60s, [&] {
      return run.healthy(story.guest()) &&
             run.report_of(story.guest())->archive.value.behind.empty();
    });
    story.shoppers.order(10, 1s);
    run.pass(run.random.spread(10ms, 1500ms));
    const QuorumStory::Snapshots old = story.take_snapshots();

    // What is confirmed next is on only two archivers, and one of those will forget it.
    std::ranges::rotate(story.members, story.members.begin() + run.random.below(3));
    Machine &lagging = *story.members[0], &sound = *story.members[1];
    if (run.random.percent(80)) {
      for (const Machine* gateway : run.fleet.with_role(Role::kGateway))
        story.later.cut(gateway->name, lagging.name, 4s);
    }
    if (run.random.percent(30)) story.later.kill(story.owner(), 200ms);
    story.shoppers.order(20, 3s);
    run.pass(run.random.between(1s, 3s));

    const bool loses_archiver = run.random.percent(80), loses_hosts = run.random.percent(80);
    if (loses_archiver) run.fleet.cut_power(*story.members[2]);
    if (run.random.percent(70)) story.isolate(sound, run.random.spread(100ms, 8s));
    for (Machine& machine : run.fleet.machines()) {
      if (machine.role != Role::kArchiver) run.fleet.cut_power(machine);
    }
    if (loses_hosts && !setup.spec.archive.value.holds_replies) story.shoppers.excuse_last(1s);
    const bool loses_etcd = run.random.percent(70);
    run.narration.say("FAULT: put back: etcd {}, hosts {}", loses_etcd, loses_hosts);
    for (Machine& machine : run.fleet.machines()) {
      if (machine.role == Role::kHost ? loses_hosts
                                      : machine.role == Role::kController && loses_etcd)
        machine.disk.restore(old.disks.at(&machine));
    }
    if (loses_etcd) {
      run.world.etcd.restore(old.etcd);
      run.census.recount();
    }
    for (Machine& machine : run.fleet.machines()) {
      if (machine.role != Role::kArchiver) run.fleet.start(machine);
    }
    if (loses_archiver) {
      const FakeDisk::Image empty;
      const std::array disks{&old.disks.at(story.members[2]), &empty,
                             static_cast<const FakeDisk::Image*>(nullptr)};
      story.renew(story.members[2], run.random.pick(disks));
    }
    story.bring_guest_back();
    story.shoppers.order(5, 200ms);
    story.shoppers.check(story.guest(), Instant::max());
  }
  return run.narration.fingerprint();
}

uint64_t disks_go_back_to_format_5(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_quorum_setup(seed);
  setup.fleet.formats.newest = number_of(Format::kFifth);
  QuorumStory story(seed, tracing, setup);
  Simulation& run = story.run;
  story.shoppers.order(10, 1s);
  run.pass(3s);
  const QuorumStory::Snapshots old = story.take_snapshots();
  run.fleet.install_release();
  for (Machine& machine : run.fleet.machines()) story.later.kill(machine, 10ms);
  run.pass(5s);
  story.shoppers.order(20, 1s);
  run.pass(5s);

  for (Machine& machine : run.fleet.machines()) {
    if (machine.role == Role::kArchiver) continue;
    story.later.cut_power(machine, run.random.spread(1ms, 3s));
    machine.disk.restore(old.disks.at(&machine));
  }
  run.world.etcd.restore(old.etcd);
  run.census.recount();
  run.pass(8s);
  if (run.healthy(story.guest())) run.narration.violation("it serves from its old disks");
  story.bring_guest_back();
  story.shoppers.check(story.guest(), Instant::max());
  return run.narration.fingerprint();
}

uint64_t archivers_are_renewed(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_quorum_setup(seed);
  setup.spec.archive.value.retention = 1h;
  setup.spec.allowed_calls = {"http://partner.test"};
  QuorumStory story(seed, tracing, setup);
  Simulation& run = story.run;
  story.shoppers.order(20, 2s);
  run.pass(3s);
  const WallTime moment = story.owner().node->process.loop.wall_time();
  const bool is_stopped = run.random.percent(30);
  story.shoppers.order(is_stopped ? 10 : 100, is_stopped ? 1s : 20s);
  run.pass(5s);
  const auto is_done = std::make_shared<bool>(false);
  const auto note = [&run, is_done](const auto& outcome) {
    if (!outcome) run.narration.violation("it is refused: {}", outcome.error().message);
    *is_done = true;
  };
  if (is_stopped) {
    story.command([&](controller::Controller& leader) { leader.stop("tally1", {}, note); });
    run.await("the stop", 60s, [&] { return std::exchange(*is_done, false); });
  }

  const FakeDisk::Image empty;
  for (Machine*& archiver : story.members) {
    run.fleet.cut_power(*archiver);
    run.pass(run.random.spread(1ms, 3s));
    story.renew(archiver, run.random.percent(50) ? &empty : nullptr);
    story.await_archivers();
  }
  if (!is_stopped) story.shoppers.check(story.guest(), Instant::max());
  run.pass(2s);
  const bool goes_back = !is_stopped || run.random.percent(50);
  story.command([&](controller::Controller& leader) {
    leader.restore_from_archive({.name = "tally1",
                                 .replace = !is_stopped,
                                 .until = goes_back ? std::optional(moment) : std::nullopt},
                                note);
  });
  run.await("the restore", 60s, [&] { return *is_done; });
  if (!goes_back) story.shoppers.check(story.guest(), Instant::max());
  return run.narration.fingerprint();
}

uint64_t chosen_time_is_lost(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_quorum_setup(seed);
  setup.spec.archive.value.retention = 1h;
  setup.fleet.controllers = 2;
  QuorumStory story(seed, tracing, setup);
  Simulation& run = story.run;
  const auto answer = std::make_shared<std::optional<bool>>();
  const auto note = [&run, answer](const auto& outcome) {
    run.narration.say("the command: {}", outcome ? "done" : outcome.error().message);
    *answer = outcome.has_value();
  };
  const auto restore = [&](std::optional<WallTime> until) {
    answer->reset();
    story.command([=](controller::Controller& leader) {
      leader.restore_from_archive({.name = "tally1", .replace = true, .until = until}, note);
    });
  };
  story.shoppers.order(10, 1s);
  run.pass(3s);
  const WallTime moment = story.owner().node->process.loop.wall_time();
  run.pass(2s);
  story.shoppers.order(10, 1s);
  run.pass(5s);
  const GuestId original = story.guest();
  const bool is_stopped = seed % 2 == 0;
  if (is_stopped) {
    story.command([&](controller::Controller& leader) { leader.stop("tally1", {}, note); });
    run.await("the stop", 60s, [&] { return answer->value_or(false); });
  }

  restore(moment);
  const auto is_listed = [&] { return !run.census.guests().empty() && story.guest() != original; };
  TERCET_CHECK(run.world.scheduler.run_until(is_listed, 60s));  // Before it can start.
  run.narration.say("FAULT: the fork's state is lost, and so is its time");
  const auto& fork = *run.census.find(story.guest());
  Machine& source = run.fleet.named(fork.spec.archive.value.origin_source->id);
  story.later.cut_power(source, 5s);
  source.disk.restore({});
  for (Machine* host : seats_of(run, story.guest())) {
    story.later.cut_power(*host, 1s);
    FakeDisk::Image files = host->disk.image();
    std::erase_if(files, [](const auto& file) { return file.first.starts_with("module-"); });
    host->disk.restore(files);
  }
  // Archivers are asked for a time that they never had.
  run.world.fabric.tamper = [asked = encode(moment), lost = encode(moment - 24h * 365)](
                                const std::string& from, const std::string& to, Bytes& frame) {
    const size_t at =
        from.starts_with('c') && to.starts_with('a') ? frame.find(asked) : Bytes::npos;
    if (at != Bytes::npos) frame.replace(at, asked.size(), lost);
  };
  if (run.random.percent(30)) {
    run.pass(run.random.spread(1s, 20s));
    story.later.kill(*run.fleet.leader(), 1s);
  }
  run.pass(120s);

  if (answer->value_or(false)) run.narration.violation("a restore to a lost time has succeeded");
  if (is_stopped) {
    if (run.healthy(story.guest()))
      run.narration.violation("a stopped guest serves after a restore that has failed");
    for (int tries = 0; tries < 20 && !answer->value_or(false); ++tries) {
      restore(std::nullopt);
      run.pass(3s);
    }
  }
  run.await("the guest to serve", 60s, [&] { return run.healthy(story.guest()); });
  story.shoppers.check(story.guest(), Instant::max());
  return run.narration.fingerprint();
}

uint64_t archive_falls_behind(uint64_t seed, bool tracing) {
  Simulation::Setup setup;
  setup.fleet.hosts = setup.fleet.labels = 3;
  setup.fleet.archivers = seed % 4 == 0 ? 1 : 3;
  QuorumStory story(seed, tracing, setup);
  Simulation& run = story.run;
  const auto is_served = [&] {
    return story.submit(kTallyCount, gateway::Await::kReply).verdict == gateway::Verdict::kReplied;
  };
  TERCET_CHECK(is_served());
  run.pass(1s);
  const bool is_alone = story.members.size() == 1;
  for (Machine* archiver : std::span(story.members).first(is_alone ? 1 : 2))
    run.random.percent(50) ? story.later.kill(*archiver, 30s) : story.later.isolate(*archiver, 30s);
  const Instant lost_at = run.world.scheduler.now();
  const auto passed = [&] { return run.world.scheduler.now() - lost_at; };

  if (seed % 2 == 1) {
    story.later.kill(*seats_of(run, story.guest()).front(), 30s);
    run.pass(1s);
    if (story.submit(kTallyCount, gateway::Await::kSaved).verdict == gateway::Verdict::kSaved &&
        passed() < 30s)
      run.narration.violation("an input that only two seats have gets its 202");
  } else {
    for (; passed() < (is_alone ? 20s : 9900ms); run.pass(run.random.between(1ms, 300ms))) {
      if (!is_served()) run.narration.violation("a request is refused too soon");
    }
    run.pass(400ms);
    const gateway::Answer late = story.submit(kTallyCount, gateway::Await::kReply);
    if (!is_alone && late.reason.find("archive is over 10 s behind") == ByteView::npos)
      run.narration.violation("a request is not told of the archive: '{}'", late.reason);
  }
  if (is_alone) {
    story.later.kill(story.owner(), kForGood);
    run.pass(2s);
    if (!is_served()) run.narration.violation("a new gateway waits for a lone archiver");
  }
  run.pass(std::max(0ns, 40s - passed()));
  if (!is_served()) run.narration.violation("it does not serve once the archivers are back");
  return run.narration.fingerprint();
}

uint64_t failover_with_an_archiver_lost(uint64_t seed, bool tracing) {
  Simulation::Setup setup;
  setup.fleet.controllers = setup.fleet.archivers = 3;
  QuorumStory story(seed, tracing, setup);
  Simulation& run = story.run;
  story.shoppers.order(30, 2s);
  run.pass(run.random.between(3s, 4s));
  Machine& lost = story.owner();
  for (Machine* machine : {&lost, run.fleet.leader(), run.random.pick(story.members)}) {
    run.random.percent(50) ? story.later.kill(*machine, kForGood)
                           : story.later.cut_power(*machine, kForGood);
  }
  const Instant lost_at = run.world.scheduler.now();
  run.await("another gateway", 2s, [&] { return run.report_of(story.guest()).has_value(); });
  const Instant asked_at = run.world.scheduler.now();
  const Duration took = asked_at - lost_at + story.shoppers.time_a_charge();
  run.narration.say("the first call left after {} ms", to_milliseconds(took));
  if (took > 2s) run.narration.violation("the failover took {} ms", to_milliseconds(took));
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
