#include "sim/archive_stories.h"

#include "sim/nemesis.h"
#include "sim/scenes.h"
#include "sim/shoppers.h"

namespace tercet::sim {
namespace {

Simulation::Setup draw_archived_setup(uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  Random random(seed * 37);
  setup.fleet.hosts = setup.fleet.labels = 7;
  setup.fleet.gateways = 2;
  setup.fleet.archivers = 3;
  setup.fleet.archiver = draw_archiver_options(random);
  setup.spec.archive.value.holds_replies = random.percent(40);
  return setup;
}

// As a backlog on the link would. Frames can be joined, and an empty one is a ping.
void delay_feed(Simulation& run, const std::string& gateway, const std::string& archiver,
                Duration by) {
  const Bytes hello = encode(archive::ArchiverHello{archiver, archive::FeedLink{}});
  run.world.fabric.tamper =
      [=, &run, others = run.world.fabric.tamper, held = std::multimap<Instant, Bytes>()](
          const std::string& from, const std::string& to, Bytes& frame) mutable {
        others(from, to, frame);
        if (from != gateway || to != archiver) return;
        if (frame == hello) return held.clear();  // The backlog went with the last link.
        const Instant now = run.world.scheduler.now();
        held.emplace(now + by, std::exchange(frame, {}));
        while (held.begin()->first <= now) frame += held.extract(held.begin()).mapped();
      };
}

class ArchiveStory {
 public:
  ArchiveStory(uint64_t seed, bool tracing, const Simulation::Setup& setup)
      : run(seed, tracing, setup), holds_replies_(setup.spec.archive.value.holds_replies) {}

  // Any archiver may fail for a while, but only one loses data.
  void trade_among_faults() {
    if (run.random.percent(40)) have_a_host_lie();
    Machine& unlucky = *run.random.pick(archivers);
    FakeDisk::Image old_disk;
    for (uint64_t rounds = run.random.between(1, 5); rounds > 0; --rounds) {
      shoppers.order(10, 1s);
      if (run.random.percent(25)) run.upgrade(guest(), run.random);
      if (run.random.percent(40)) trouble_the_cluster();
      if (run.random.percent(60)) trouble(*run.random.pick(archivers));
      run.pass(run.random.spread(10ms, 2s));
      if (run.random.percent(20)) old_disk = unlucky.disk.image();
      if (!run.random.percent(20)) continue;
      run.narration.say("FAULT: {} gets an {} disk", unlucky.name,
                        old_disk.empty() ? "empty" : "old");
      nemesis.cut_power(unlucky, run.random.spread(1ms, 1s));
      unlucky.disk.restore(old_disk);
    }
    nemesis.heal();
    run.await("the archive to catch up", 60s, [&] {
      const std::optional<GuestReport> report = run.report_of(guest());
      return run.healthy(guest()) && report->archive.value.behind.empty() &&
             report->archive.value.lag < 300ms;
    });

    shoppers.order(30, 2s);
    if (run.random.percent(20)) run.upgrade(guest(), run.random);
    if (run.random.percent(30)) later.slow_network(*run.random.pick(archivers), 3s);
    run.pass(run.random.between(0ms, 2s));
    run.audit();
    run.fleet.stop_recording();
    // The worst for a restore: one that has confirmed the last calls knows nothing of them.
    if (run.random.percent(40)) later.cut_power(unlucky, run.random.percent(50) ? kForGood : 10ms);
    if (!unlucky.node && run.random.percent(60)) unlucky.disk.restore(old_disk);
  }

  // `survivors` can reach only each other, and in time the archivers.
  void lose_site(const std::vector<Machine*>& survivors = {}) {
    run.narration.say("FAULT: the site is lost");
    is_site_lost_ = true;
    lost_at_ = run.world.scheduler.now();
    is_restored_ = false;
    for (Machine& machine : run.fleet.machines()) {
      if (std::ranges::count(survivors, &machine) > 0) continue;
      const bool is_archiver = machine.role == Role::kArchiver;
      const Duration lasts = is_archiver ? run.random.spread(1ms, 20s) : kForGood;
      for (const Machine* survivor : survivors) part(survivor->name, machine.name, lasts);
      if (is_archiver) continue;
      later.cut_power(machine, run.random.between(100ms, 500ms));
      machine.disk.restore({});
    }
    for (const Machine* survivor : survivors) part(survivor->name, Etcd::kMachine, kForGood);
    run.census.lose_etcd();
    run.world.etcd.restore({});
  }

  // As `tercet restore --site` does, until it succeeds. Returns the last refusal if it never does.
  std::optional<std::string> restore_site(int tries = 120) {
    for (run.pass(1s); tries > 0 && !is_restored_; --tries) {
      with_leader([this](controller::Controller& leader) {
        for (const Machine* archiver : archivers) {
          if (!archiver->node)
            leader.forget(
                archiver->name, [](const auto&) {}, {}, true);
        }
        leader.restore_site([this, &leader](const auto& guests) {
          for (const auto& [name, succession] :
               guests.value_or(std::vector<controller::ArchivedGuest>()))
            restore(leader, {name, succession});
        });
      });
      run.pass(500ms);
    }
    return is_restored_ ? std::nullopt : std::optional(refusal_);
  }

  void replace(std::optional<WallTime> until = {}) {
    is_restored_ = false;
    for (const Machine* machine : run.fleet.with_role(Role::kController)) {
      if (!machine->node) continue;
      machine->node->process.loop.defer([this, machine, until] {
        restore(machine->controller()->controller(),
                {.name = "tally1", .replace = true, .until = until});
      });
    }
  }

  // With no fault under way but one of archivers or of the gateway, so nothing may be lost.
  void stop_and_continue(uint64_t percent_replaced = 30) {
    const GuestId original = guest();
    const bool replaces = run.random.percent(percent_replaced);
    is_restored_ = false;
    for (int tries = 0; tries < 400 && !is_restored_; ++tries) {
      with_leader([=, this](controller::Controller& leader) {
        if (!run.census.guests().empty() && guest() != original) return;
        if (!replaces && run.census.find(original)) leader.stop("tally1", {}, [](const auto&) {});
        restore(leader, {.name = "tally1", .replace = replaces});
      });
      run.pass(200ms);
    }
  }

  // Snapshots and modules cannot be fetched meanwhile, but the log flows.
  void part_archivers_from_sources(Duration lasts) {
    for (const Machine* archiver : archivers) {
      for (const Machine* host : run.fleet.with_role(Role::kHost))
        later.cut(archiver->name, host->name, lasts);
    }
  }

  // As its tenant would, among faults: it answers what the partner has charged, and sends the rest.
  void review() {
    for (uint64_t faults = run.random.between(0, 3); faults > 0; --faults) {
      trouble_the_cluster();
      run.pass(run.random.spread(10ms, 2s));
    }
    const auto is_calm = std::make_shared<bool>(false);
    run.await("the review to end", 90s, [&] {
      const std::string& owner = run.census.find(guest())->assignment.gateway.value;
      if (GatewayNode* node = run.fleet.named(owner).gateway())
        node->process.loop.defer(
            [=, this] { *is_calm = shoppers.review(node->gateway(), guest()); });
      return *is_calm;
    });
    release();
  }

  void release() {
    run.await("the release", 60s, [&] {
      with_leader([](controller::Controller& leader) {
        leader.change_hold("tally1", controller::HoldChange::release(), [](const auto&) {});
      });
      return run.census.find(guest())->spec.archive.value.hold == Hold::kNone;
    });
  }

  bool is_restored() const { return is_restored_; }
  GuestId guest() const { return run.census.guests().rbegin()->first; }

  uint64_t finish() {
    if (!is_restored_) run.narration.violation("the guest is never restored: {}", refusal_);
    shoppers.order(5, 200ms);
    const bool is_short = run.census.find(guest())->spec.archive.value.hold == Hold::kPossibleLoss;
    if (is_short && (holds_replies_ || !is_site_lost_))
      run.narration.violation("a restore that can lack nothing waits for its tenant");
    if (is_short) release();
    // A guest that serves unasked must have every reply.
    shoppers.check(guest(), is_short ? lost_at_ - 1s : Instant::max());
    return run.narration.fingerprint();
  }

  Simulation run;
  Nemesis later{run};  // Never healed.
  Nemesis nemesis{run};
  Shoppers shoppers{run};
  const std::vector<Machine*> archivers = run.fleet.with_role(Role::kArchiver);

 private:
  void have_a_host_lie() {
    const std::string liar = seats_of(run, guest()).front()->name;
    run.world.fabric.tamper = [liar, random = run.random.fork(), others = run.world.fabric.tamper](
                                  const std::string& from, const std::string& to,
                                  Bytes& message) mutable {
      others(from, to, message);
      if (from == liar && to.starts_with('a') && !message.empty() && random.percent(50))
        message[random.below(message.size())] ^= 1 << random.below(8);
    };
  }

  // Not Nemesis::strike(), which may deploy other guests: shoppers take any guest for theirs.
  void trouble_the_cluster() {
    Machine& victim = run.random.percent(50) ? nemesis.some_seat() : nemesis.some_gateway();
    constexpr std::array kFaults = {&Nemesis::kill,     &Nemesis::cut_power,    &Nemesis::pause,
                                    &Nemesis::isolate,  &Nemesis::slow_network, &Nemesis::black_out,
                                    &Nemesis::stop_etcd};
    (nemesis.*run.random.pick(kFaults))(victim, run.random.spread(1ms, 3s));
    if (run.random.percent(20)) nemesis.flip_bit(nemesis.some_seat(), guest());
  }

  void trouble(Machine& archiver) {
    const Duration lasts = run.random.spread(10ms, 3s);
    switch (run.random.below(6)) {
      case 0:
        return nemesis.cut_power(archiver, lasts);
      case 1:
        return nemesis.isolate(archiver, lasts);
      case 2:
        return nemesis.slow_disk(archiver, lasts);
      case 3:
        return nemesis.hang_disk(archiver, lasts);
      case 4:
        return nemesis.pause(archiver, lasts);
      default:
        run.narration.say("FAULT: the disk of {} fills up", archiver.name);
        archiver.disk.fail_after(run.random.below(20));
        run.world.scheduler.after(lasts, [this, &archiver] {
          if (archiver.disk.failing()) run.fleet.kill(archiver);
          archiver.disk.repair();
          run.fleet.start(archiver);
        });
    }
  }

  void part(const std::string& one, const std::string& other, Duration lasts) {
    later.cut(one, other, lasts);
    later.cut(other, one, lasts);
  }

  void with_leader(const std::function<void(controller::Controller&)>& act) {
    if (const Machine* leader = run.fleet.leader())
      leader->node->process.loop.defer([leader, act] { act(leader->controller()->controller()); });
  }

  void restore(controller::Controller& leader, const controller::ArchiveRestore& order) {
    leader.restore_from_archive(order, [this](const auto& outcome) {
      run.narration.say("the restore: {}", outcome ? "done" : outcome.error().message);
      is_restored_ |= outcome.has_value();
      if (!outcome && outcome.error().kind != controller::Refusal::Kind::kConflict)
        refusal_ = outcome.error().message;
    });
  }

  const bool holds_replies_;
  Instant lost_at_ = Instant::max();
  bool is_site_lost_ = false;
  bool is_restored_ = false;
  std::string refusal_;
};

}  // namespace

archive::Archiver::Options draw_archiver_options(Random& random) {
  archive::Archiver::Options options{.store = {.key = "the archivers' secret"}};
  if (random.percent(70)) options.store.journal_age = random.spread(100ms, 5s);
  options.store.least_filed >>= options.store.journal_age.count() % 16;
  options.store.bundle_size = 1 + options.store.journal_age.count() % 3;
  options.store.register_part_size >>= options.store.journal_age.count() % 19;
  if (random.percent(70)) options.snapshots.longest_replay = random.spread(300ms, 5s);
  return options;
}

uint64_t site_is_lost(uint64_t seed, bool tracing) {
  ArchiveStory story(seed, tracing, draw_archived_setup(seed));
  story.trade_among_faults();
  story.lose_site();
  story.restore_site();
  return story.finish();
}

uint64_t original_is_cut_off(uint64_t seed, bool tracing) {
  ArchiveStory story(seed, tracing, draw_archived_setup(seed));
  Simulation& run = story.run;
  story.trade_among_faults();
  std::vector<Machine*> survivors = seats_of(run, story.guest());
  survivors.push_back(&run.fleet.named(run.census.find(story.guest())->assignment.gateway.value));
  story.shoppers.order(60, 10s);
  story.lose_site(survivors);
  story.restore_site();
  return story.finish();
}

uint64_t restores_race(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_archived_setup(seed);
  setup.fleet.controllers = 3;
  ArchiveStory story(seed, tracing, setup);
  Simulation& run = story.run;
  run.fleet.stop_recording();
  for (uint64_t rounds = run.random.between(2, 6); rounds > 0; --rounds) {
    story.shoppers.order(15, 1s);
    run.pass(run.random.spread(10ms, 2s));
    if (run.random.percent(40)) story.nemesis.isolate(*run.random.pick(story.archivers), 4s);
    story.replace();
    run.pass(run.random.spread(100us, 100ms));
    Machine* leader = run.fleet.leader();
    if (leader && run.random.percent(70))
      run.random.percent(60) ? story.nemesis.pause(*leader, 2s) : story.nemesis.kill(*leader, 2s);
  }
  story.nemesis.heal();
  run.pass(5s);
  for (int tries = 0; tries < 30 && (tries == 0 || !story.is_restored()); ++tries) {
    story.replace();
    run.pass(4s);
  }
  return story.finish();
}

uint64_t stops_lose_nothing(uint64_t seed, bool tracing) {
  ArchiveStory story(seed, tracing, draw_archived_setup(seed));
  Simulation& run = story.run;
  run.fleet.stop_recording();
  for (uint64_t rounds = run.random.between(2, 5); rounds > 0; --rounds) {
    story.shoppers.order(30, 1s);
    if (run.random.percent(40)) {
      for (Machine* archiver : std::span(story.archivers).first(run.random.between(1, 3)))
        story.later.cut_power(*archiver, run.random.spread(100ms, 15s));
    }
    run.pass(run.random.spread(10ms, 2s));
    if (run.random.percent(30)) {
      const std::string gateway = run.census.find(story.guest())->assignment.gateway.value;
      story.later.kill(run.fleet.named(gateway), 1s);
    }
    story.stop_and_continue();
  }

  const GuestId original = story.guest();
  if (run.random.percent(50)) {
    story.part_archivers_from_sources(4s);
    run.upgrade(original, run.random);
  } else {
    story.replace();
    run.await("the continuation's replicas", 30s, [&] {
      return !run.census.guests().empty() && story.guest() != original &&
             !run.census.find(story.guest())->assignment.fresh;
    });
    story.part_archivers_from_sources(4s);
  }
  story.shoppers.order(40, 4s);
  run.pass(run.random.between(2s, 6s));
  story.lose_site();
  story.restore_site();
  return story.finish();
}

uint64_t fork_is_reviewed(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_archived_setup(seed);
  setup.spec.archive.value.retention = 1h;
  setup.spec.allowed_calls = {"http://partner.test"};
  ArchiveStory story(seed, tracing, setup);
  Simulation& run = story.run;
  run.fleet.stop_recording();
  run.pass(2s);
  story.shoppers.order(60, 2s);
  run.pass(run.random.between(100ms, 2s));
  const std::string gateway = run.census.find(story.guest())->assignment.gateway.value;
  const WallTime until = run.fleet.named(gateway).node->process.loop.wall_time();
  run.pass(run.random.spread(300ms, 3s));
  story.replace(until);
  run.await("the fork", 30s, [&] { return story.is_restored(); });

  story.shoppers.repeat_all();
  story.review();
  story.nemesis.heal();
  story.shoppers.check_fork();
  return run.narration.fingerprint();
}

uint64_t one_archiver_is_lost(uint64_t seed, bool tracing) {
  // A run without archivers shows how long a call takes in any case.
  const auto longest_charge = [&](bool is_archived, uint64_t& fingerprint) {
    Simulation::Setup setup;
    setup.fleet.archivers = is_archived ? 3 : 0;
    ArchiveStory story(seed, tracing, setup);
    Simulation& run = story.run;
    run.pass(2s);
    const uint64_t slips = run.report_of(story.guest())->slips;
    Duration longest{};
    for (int charge = 0; charge < 24; ++charge) {
      if (is_archived && charge == 4) {
        run.world.scheduler.after(run.random.between(0ms, 40ms), [&] {
          Machine& lost = *run.random.pick(story.archivers);
          run.random.percent(50) ? story.later.cut_power(lost, kForGood)
                                 : story.later.hang_disk(lost, kForGood);
        });
      }
      // Just after a tick, so that each waits as long for the next.
      const std::string gateway = run.census.find(story.guest())->assignment.gateway.value;
      const RealTime now = run.fleet.named(gateway).node->process.loop.now();
      run.pass(round_up(now, run.timing().tick) + 1ms - now + 32 * run.timing().tick);
      longest = std::max(longest, story.shoppers.time_a_charge());
    }
    if (run.report_of(story.guest())->slips != slips) run.narration.violation("the guest slipped");
    fingerprint = run.narration.fingerprint();
    return longest;
  };
  uint64_t fingerprint = 0;
  const Duration without = longest_charge(false, fingerprint);
  const Duration with = longest_charge(true, fingerprint);
  // An output's place in its tick is drawn, and differs between the runs.
  TERCET_CHECK(with <= without + Timing{}.tick + 1ms);
  return fingerprint;
}

uint64_t stop_meets_a_new_gateway(uint64_t seed, bool tracing) {
  ArchiveStory story(seed, tracing, draw_archived_setup(seed));
  Simulation& run = story.run;
  run.fleet.stop_recording();
  story.shoppers.order(60, 3s);
  run.pass(1s);
  // So the archivers answer the leader, and have sound copies that are old.
  for (const Machine* archiver : story.archivers) {
    for (const Machine* gateway : run.fleet.with_role(Role::kGateway))
      story.later.cut(gateway->name, archiver->name, 15s);
  }
  run.pass(run.random.between(1s, 3s));
  run.world.scheduler.after(run.random.between(100ms, 5s), [&] {
    for (Machine* gateway : run.fleet.with_role(Role::kGateway)) story.later.kill(*gateway, 4s);
  });
  story.stop_and_continue();
  return story.finish();
}

uint64_t stop_finds_no_gateway(uint64_t seed, bool tracing) {
  ArchiveStory story(seed, tracing, draw_archived_setup(seed));
  Simulation& run = story.run;
  run.fleet.stop_recording();
  story.shoppers.order(60, 3s);
  run.pass(1s);
  for (Machine* archiver : story.archivers) story.later.kill(*archiver, 3s);
  run.pass(2s);
  for (const Role role : {Role::kGateway, Role::kController}) {
    for (Machine* node : run.fleet.with_role(role))
      story.later.kill(*node, role == Role::kGateway ? 20s : 1s);
  }
  story.stop_and_continue();
  return story.finish();
}

uint64_t replacement_is_disturbed(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_archived_setup(seed);
  setup.fleet.controllers = 3;
  setup.spec.archive.value.holds_replies = false;
  ArchiveStory story(seed, tracing, setup);
  Simulation& run = story.run;
  run.fleet.stop_recording();
  story.shoppers.order(200, 10s);
  run.pass(1s);

  const std::string own = run.census.find(story.guest())->assignment.gateway.value;
  const Duration replay = run.random.spread(50ms, 3s);
  for (Machine* archiver : story.archivers) {
    archiver->node->process.loop.pace.bulk = replay;
    for (const Machine* gateway : run.fleet.with_role(Role::kGateway)) {
      if (gateway->name != own) story.later.cut(archiver->name, gateway->name, 8s);
    }
  }
  const bool loses_leader = run.random.percent(40);
  run.world.scheduler.after(run.random.between(0ns, 2 * replay), [&] {
    story.later.kill(run.fleet.named(own), 10s);
    if (loses_leader && run.fleet.leader()) story.later.kill(*run.fleet.leader(), 2s);
  });
  run.world.scheduler.after(8s, [&] {
    for (Machine* archiver : story.archivers) archiver->node->process.loop.pace = setup.fleet.pace;
  });
  const GuestId original = story.guest();
  story.stop_and_continue(/*percent_replaced=*/100);
  // The leader that was to answer has died.
  if (!story.is_restored() && story.guest() != original) story.stop_and_continue(100);
  run.pass(10s);
  return story.finish();
}

uint64_t busy_archiver_catches_up(uint64_t seed, bool tracing) {
  Simulation::Setup setup;
  setup.fleet.archivers = 1;
  const bool is_feed_late = seed % 2 == 0;
  setup.fleet.gateway.checkpoint_ages = {is_feed_late ? 200ms : 20ms, 0ms};
  if (is_feed_late) setup.fleet.archiver.snapshots.longest_replay = 300ms;
  Simulation run(seed, tracing, setup);
  Machine& archiver = *run.fleet.with_role(Role::kArchiver).front();
  run.send_traffic(3s);
  run.pass(20s);
  run.fleet.kill(archiver);
  archiver.disk.restore({});
  run.pass(20s);
  run.fleet.start(archiver);

  // Either each snapshot comes 2 s before its announcement, or 64 more hashes are agreed meanwhile.
  const std::string gateway = run.census.guests().begin()->second.assignment.gateway.value;
  if (is_feed_late) {
    delay_feed(run, gateway, archiver.name, 2s);
  } else {
    archiver.node->process.loop.pace.bulk = 3s;
  }
  send_burst(run, 1500, 20s);
  run.pass(20s);
  const archive::FeedServer::Counters& counters =
      dynamic_cast<const ArchiverNode&>(*archiver.node).archiver().counters();
  if (counters.snapshots_stored == 0 || counters.snapshots_failed > 0) {
    run.narration.violation("the archiver stored {} snapshots, and gave up {}",
                            counters.snapshots_stored, counters.snapshots_failed);
  }
  return run.narration.fingerprint();
}

uint64_t slow_archiver_puts_off_snapshots(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.archivers = 1;
  setup.fleet.archiver.snapshots = {.least_log = 128 << 10, .log_per_snapshot_byte = 0};
  Simulation run(seed, tracing, setup);
  Machine& archiver = *run.fleet.with_role(Role::kArchiver).front();
  const archive::FeedServer::Counters& counters =
      dynamic_cast<const ArchiverNode&>(*archiver.node).archiver().counters();
  const auto count_snapshots = [&](Duration sync) {
    archiver.node->process.loop.pace.log = sync;
    const uint64_t before = counters.snapshots_stored;
    send_burst(run, 1500, 20s);
    run.pass(20s);
    return counters.snapshots_stored - before;
  };
  const uint64_t slow = count_snapshots(200ms);
  const uint64_t quick = count_snapshots(1ms);
  if (slow == 0 || 2 * slow > quick)
    run.narration.violation("the archiver stored {} snapshots while slow, and {} after", slow,
                            quick);
  return run.narration.fingerprint();
}

uint64_t archive_rots_before_a_stop(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_archived_setup(seed);
  if (seed % 3 != 0) setup.fleet.archivers = 1;
  ArchiveStory story(seed, tracing, setup);
  Simulation& run = story.run;
  run.fleet.stop_recording();
  for (int round = 0; round < 2; ++round) {
    story.shoppers.order(30, 2s);
    run.pass(run.random.between(1s, 8s));
    constexpr auto kKinds = std::array{"entries-", "snapshot-", "blob-", "pages-"};
    const char* kind = run.random.pick(kKinds);
    run.narration.say("FAULT: every archiver's {}* rot", kind);
    for (Machine* archiver : story.archivers) {
      for (const auto& [name, content] : archiver->disk.image()) {
        for (size_t at = 0; name.starts_with(kind) && at < content.size(); at += kPageSize) {
          if (at == 0 || run.random.percent(30)) archiver->disk.rot(name, at);
        }
      }
    }
    // A large ledger with one archiver is not replaced without the operator's --force.
    const bool can_replace = !Simulation::guests_are_cold || story.archivers.size() > 1;
    can_replace ? story.stop_and_continue() : story.stop_and_continue(/*percent_replaced=*/0);
    if (!story.is_restored()) break;
  }
  return story.finish();
}

uint64_t archive_rots(uint64_t seed, bool tracing) {
  ArchiveStory story(seed, tracing, draw_archived_setup(seed));
  Simulation& run = story.run;
  story.shoppers.order(30, 2s);
  run.pass(8s);
  run.fleet.stop_recording();
  story.lose_site();

  // A damaged journal is merely an old one, which trade_among_faults() has.
  const size_t damaged = run.random.between(1, 3);
  for (Machine* archiver : std::span(story.archivers).first(damaged)) {
    for (const auto& [name, content] : archiver->disk.image()) {
      if (name.starts_with("entries-") || name.starts_with("snapshot-") ||
          name.starts_with("blob-"))
        archiver->disk.rot(name, run.random.below(content.size() + 1) * 99 / 100);
    }
  }
  const std::optional<std::string> refusal = story.restore_site(20);
  if (damaged < story.archivers.size()) return story.finish();
  if (refusal.value_or("").find("the file") == std::string::npos)
    run.narration.violation("a damaged archive is not refused for that: {}",
                            refusal.value_or("it was restored"));
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
