#include "sim/stopped_guests.h"

#include "sim/archive_stories.h"
#include "sim/nemesis.h"
#include "sim/scenes.h"
#include "sim/shoppers.h"

namespace tercet::sim {
namespace {

constexpr Duration kKeptStopped = 5min;

Simulation::Setup draw_gathering_setup(uint64_t seed) {
  Simulation::Setup setup;
  Random random(seed * 43);
  setup.needs_data_in_memory = true;  // A ledger on disk is never bundled.
  setup.fleet.hosts = setup.fleet.labels = 7;
  setup.fleet.archivers = 3;
  archive::ArchiveStore::Options& store = setup.fleet.archiver.store;
  store = draw_archiver_options(random).store;
  store.journal_age = random.spread(500ms, 3s);
  store.keep_stopped = kKeptStopped;
  return setup;
}

class Gathering {
 public:
  Gathering(uint64_t seed, bool tracing) : run(seed, tracing, draw_gathering_setup(seed)) {
    run.fleet.stop_recording();
  }

  void start_and_stop(size_t count) {
    for (; count > 0; --count) {
      const std::string name = fmt::format("shop{}", stopped.size());
      run.deploy(name, fmt::format("merchant{}", stopped.size() % 3));
      run.await("the guest to serve", 30s, [&] {
        return run.census.guests().size() == 2 && run.healthy(run.census.guests().rbegin()->first);
      });
      stopped.push_back(run.census.guests().rbegin()->first);
      run.pass(200ms);
      command([name](controller::Controller& leader, auto done) { leader.stop(name, {}, done); });
    }
  }

  void command(const auto& act) {
    const auto is_done = std::make_shared<bool>(false);
    const Machine* leader = run.fleet.leader();
    leader->node->process.loop.defer([=, this] {
      act(leader->controller()->controller(), [=, this](const auto& outcome) {
        if (!outcome) run.narration.violation("it is refused: {}", outcome.error().message);
        *is_done = true;
      });
    });
    run.await("the command", 60s, [&] { return *is_done; });
  }

  uint64_t bytes_between_idle_archivers() {
    run.pass(12s);
    uint64_t bytes = 0;
    const auto is_archiver = [this](const std::string& name) {
      return std::ranges::count(archivers, name, &Machine::name) > 0;
    };
    const auto others = run.world.fabric.tap;
    run.world.fabric.tap = [&](const std::string& from, const std::string& to, ByteView message) {
      if (others) others(from, to, message);
      if (is_archiver(from) && is_archiver(to)) bytes += message.size();
    };
    run.pass(10s);
    run.world.fabric.tap = others;
    return bytes;
  }

  void harm(Machine& archiver, const FakeDisk::Image& old) {
    constexpr auto kKinds = std::array{"entries-", "blob-", "bundle-", "register-"};
    const uint64_t fault = run.random.below(4);
    run.narration.say("FAULT: number {} strikes {}", fault, archiver.name);
    if (fault != 0) run.fleet.cut_power(archiver);
    if (fault >= 2) {
      archiver.disk.restore(fault == 2 ? old : FakeDisk::Image{});
    } else {
      const char* kind = run.random.pick(kKinds);
      for (const auto& [name, content] : archiver.disk.image()) {
        if (!name.starts_with(kind) || !run.random.percent(30)) continue;
        archiver.disk.rot(name, content.size() / 2);
        // Or it would not start.
        if (archive::is_annex(name)) std::ignore = archiver.disk.open("lost-" + name);
      }
    }
    run.fleet.start(archiver);
  }

  void await_whole_copies() {
    for (Duration waited{};
         !std::ranges::all_of(archivers, [this](Machine* each) { return has_all(*each); });
         waited += 1s) {
      if (waited > 60s) run.narration.violation("an archiver lacks a sound copy of a guest");
      run.pass(1s);
    }
  }

  static const archive::Archiver& archiver_on(const Machine& machine) {
    return dynamic_cast<const ArchiverNode&>(*machine.node).archiver();
  }

  Simulation run;
  Nemesis later{run};
  Shoppers shoppers{run};  // They answer the guests' calls.
  std::vector<Machine*> archivers = run.fleet.with_role(Role::kArchiver);
  std::vector<GuestId> stopped;

 private:
  bool has_all(Machine& machine) const {
    const archive::Archiver& archiver = archiver_on(machine);
    const archive::ArchiveStore& store = archiver.store();
    const archive::Catalog& catalog = store.catalog();
    const FakeDisk::Image files = machine.disk.image();
    const auto is_sound = [&](const std::string& file) {
      return files.contains(file) &&
             archive::read_sealed_bytes(files.at(file), store.key(), file, [](ByteView) {});
    };
    const auto has = [&](GuestId id) {
      const archive::Succession* own = catalog.find(id);
      const auto range = own ? catalog.best_range(*own) : std::nullopt;
      const archive::Standing standing = catalog.standing_of(id);
      return range && range->end == standing.head && standing.vouches && standing.generation > 0 &&
             std::ranges::all_of(catalog.files_of(*own), is_sound);
    };
    const auto has_sound_file = [&](const auto& bundle) {
      return is_sound(bundle.second.label.file);
    };
    return archiver.membership().counts && !archiver.membership().room.is_refilling &&
           std::ranges::all_of(stopped, has) &&
           std::ranges::all_of(catalog.bundles().all(), has_sound_file);
  }
};

}  // namespace

uint64_t stopped_guests_gather(uint64_t seed, bool tracing) {
  Gathering story(seed, tracing);
  Simulation& run = story.run;
  const Instant began = run.world.scheduler.now();
  story.start_and_stop(5);
  const uint64_t at_first = story.bytes_between_idle_archivers();
  std::map<const Machine*, FakeDisk::Image> old;
  for (const Machine* archiver : story.archivers) old[archiver] = archiver->disk.image();

  story.later.isolate(*run.random.pick(story.archivers), run.random.spread(100ms, 20s));
  story.start_and_stop(36);
  story.await_whole_copies();
  if (const uint64_t later = story.bytes_between_idle_archivers(); later > 2 * at_first)
    run.narration.violation("idle archivers send {} bytes, and sent {} at first", later, at_first);

  for (Machine* archiver : story.archivers) {
    story.harm(*archiver, old.at(archiver));
    story.await_whole_copies();
  }
  const size_t chosen = run.random.below(story.stopped.size());
  story.command([chosen](controller::Controller& leader, auto done) {
    leader.restore_from_archive({.name = fmt::format("shop{}", chosen)}, done);
  });

  const auto guests_on = [](const Machine* each) {
    return Gathering::archiver_on(*each).health().guests;
  };
  run.pass(std::max(0ns, began + kKeptStopped - run.world.scheduler.now()));
  story.await_whole_copies();
  run.await("the stopped guests to expire", kKeptStopped, [&] {
    return std::ranges::all_of(story.archivers,
                               [&](const Machine* each) { return guests_on(each) == 2; });
  });
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
