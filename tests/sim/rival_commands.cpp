#include "sim/rival_commands.h"

#include "common/base/hash.h"
#include "common/base/probe.h"
#include "guest/replica/state_export.h"
#include "sim/archive_stories.h"
#include "sim/restores_story.h"
#include "sim/scenes.h"
#include "sim/shoppers.h"

namespace tercet::sim {
namespace {

using controller::Controller;

class RivalCommands {
 public:
  RivalCommands(uint64_t seed, bool tracing)
      : ends_with_a_fork_(has_a_fork(seed)), run_(seed, tracing, draw_setup(seed)) {
    run_.fleet.stop_recording();
  }

  uint64_t play() {
    reuse_the_name();
    for (uint64_t rounds = run_.random.between(3, 6); rounds > 0; --rounds) {
      shoppers_.order(15, 2s);
      run_.pass(run_.random.spread(10ms, 2s));
      Nemesis nemesis(run_);
      constexpr std::array kScenes = {&RivalCommands::race, &RivalCommands::race,
                                      &RivalCommands::be_refused, &RivalCommands::move};
      const auto scene = run_.random.pick(kScenes);
      (this->*scene)(nemesis);
      nemesis.heal();
      bring_back();
      if (hold() == Hold::kReview) adopt_the_fork(scene == &RivalCommands::move);
    }
    shoppers_.order(5, 200ms);
    shoppers_.check(*listed(), Instant::max());
    if (ends_with_a_fork_) fork();
    return run_.narration.fingerprint();
  }

 private:
  static constexpr const char* kName = "tally1";
  // Whether it succeeded. Empty until it is answered, which it never is if its leader dies.
  using Answer = std::shared_ptr<std::optional<bool>>;

  static bool has_a_fork(uint64_t seed) { return Random(seed * 43).percent(50); }

  static Simulation::Setup draw_setup(uint64_t seed) {
    Simulation::Setup setup = draw_setup_of_one_guest(seed);
    Random random(seed * 41);
    setup.fleet.hosts = setup.fleet.labels = 7;
    setup.fleet.gateways = 2;
    setup.fleet.archivers = setup.fleet.controllers = 3;
    setup.fleet.archiver = draw_archiver_options(random);
    setup.spec.archive.value.holds_replies = random.percent(40);
    if (has_a_fork(seed)) {
      setup.spec.archive.value.retention = 1h;
      setup.spec.allowed_calls = {"http://partner.test"};
    }
    return setup;
  }

  std::optional<GuestId> listed() const {
    const auto& guests = run_.census.guests();
    if (guests.size() > 1) run_.narration.violation("a guest has two successors");
    return guests.empty() ? std::nullopt : std::optional(guests.begin()->first);
  }

  Answer ask(const char* what, const auto& command) {
    const auto answer = std::make_shared<std::optional<bool>>();
    const auto done = [this, what, answer](const auto& outcome) {
      run_.narration.say("{}: {}", what, outcome ? "done" : outcome.error().message);
      *answer = outcome.has_value();
    };
    if (const Machine* leader = run_.fleet.leader())
      leader->node->process.loop.defer([=] { command(leader->controller()->controller(), done); });
    return answer;
  }

  Answer stop(const controller::StopTerms& terms = {}) {
    return ask("a stop",
               [=](Controller& leader, auto done) { leader.stop(kName, {}, done, {}, terms); });
  }

  Answer restore(const controller::ArchiveRestore& order) {
    return ask("a restore",
               [=](Controller& leader, auto done) { leader.restore_from_archive(order, done); });
  }

  Answer change_hold(const controller::HoldChange& change) {
    return ask("a hold",
               [=](Controller& leader, auto done) { leader.change_hold(kName, change, done); });
  }

  Answer go_on_from(const Backup& file, const std::string& name,
                    RestoredAs as = RestoredAs::kMove) {
    controller::Deployment deployment{
        .spec = file.spec, .wasm = run_.module(), .origin = file.state};
    GuestSpec& spec = deployment.spec;
    spec.name = name;
    spec.seed.clear();
    spec.origin.clear();
    spec.inherited_key_seed = {to_hex(replica::key_seed_of_export(*file.state))};
    spec.archive = {{.holds_replies = spec.archive.value.holds_replies, .restored_as = as}};
    if (as == RestoredAs::kFork) spec.archive.value.hold = Hold::kReview;
    return ask(as == RestoredAs::kFork ? "a fork" : "a move",
               [=](Controller& leader, auto done) { leader.deploy(deployment, done); });
  }

  void insist(const char* what, const Task& attempt, const std::function<bool()>& is_done) {
    for (int tries = 0; !is_done(); ++tries) {
      if (tries == 400) run_.narration.violation("{} never succeeds", what);
      attempt();
      run_.pass(300ms);
    }
  }

  void reuse_the_name() {
    insist(
        "a stop", [&] { stop(); }, [&] { return !listed(); });
    insist(
        "a deployment", [&] { run_.deploy(kName); }, [&] { return listed().has_value(); });
    bring_back();
  }

  // As a tenant would. Commands that are still under way have ended when this returns.
  void bring_back() {
    std::optional<GuestId> last;
    int calm = 0;
    const auto has_settled = [&] {
      const bool is_whole = listed() && run_.healthy(*listed()) &&
                            run_.report_of(*listed())->archive.value.behind.empty();
      calm = std::exchange(last, listed()) == listed() && is_whole ? calm + 1 : 0;
      return calm > 40;
    };
    const auto mend = [&] {
      if (listed()) return release();
      restore({kName});
    };
    insist("a restore", mend, has_settled);
  }

  Hold hold() const { return run_.census.find(*listed())->spec.archive.value.hold; }

  void release() {
    if (hold() != Hold::kNone && hold() != Hold::kReview)
      change_hold(controller::HoldChange::release());
  }

  void disturb(Nemesis& nemesis) {
    run_.pass(run_.random.spread(100us, 500ms));
    const Duration lasts = run_.random.spread(100ms, 8s);
    Machine* leader = run_.fleet.leader();
    if (leader && run_.random.percent(35))
      run_.random.percent(50) ? nemesis.kill(*leader, lasts) : nemesis.pause(*leader, lasts);
    if (leader && run_.random.percent(20)) {
      if (wrong_calendar_.empty()) wrong_calendar_ = leader->label;
      run_.fleet.set_calendar_error(wrong_calendar_, draw_calendar_error(run_.random));
    }
    if (run_.random.percent(25)) nemesis.isolate(*run_.random.pick(archivers_), lasts);
    if (run_.random.percent(20)) old_disk_ = unlucky_.disk.image();
    if (run_.random.percent(15)) {
      nemesis.cut_power(unlucky_, lasts);
      unlucky_.disk.restore(old_disk_);
    }
    if (run_.random.percent(10)) {
      ask("forgetting an archiver",
          [id = unlucky_.name](Controller& to, auto done) { to.forget(id, done); });
    }
    if (!run_.random.percent(10)) return;
    run_.narration.say("FAULT: the files of {} rot", unlucky_.name);
    for (const auto& [name, content] : unlucky_.disk.image()) {
      if (!content.empty() && (name.starts_with("entries-") || name.starts_with("snapshot-")))
        unlucky_.disk.rot(name, run_.random.below(content.size()));
    }
  }

  void race(Nemesis& nemesis) {
    for (uint64_t commands = run_.random.between(2, 6); commands > 0; --commands) {
      run_.random.percent(35) ? stop()
                              : restore({.name = kName, .replace = run_.random.percent(70)});
      disturb(nemesis);
    }
  }

  void be_refused(Nemesis& nemesis) {
    const GuestId guest = *listed();
    disturb(nemesis);
    std::vector<Answer> answers{restore({kName}), stop({.holder = "another"}),
                                restore({.name = kName, .succession = GuestId{1}, .replace = true}),
                                restore({.name = kName, .replace = true, .until = WallTime(1s)})};
    if (spent_file_) answers.push_back(go_on_from(*spent_file_, "twin"));
    disturb(nemesis);
    run_.pass(10s);
    nemesis.heal();
    run_.await("the guest to serve on", 60s,
               [&] { return listed() == guest && run_.healthy(guest); });
    if (std::ranges::any_of(answers, [](const Answer& each) { return each->value_or(false); }))
      run_.narration.violation("a command that must be refused has succeeded");
  }

  // As `tercet stop --backup` does.
  Backup hold_and_back_up(GuestId guest, const std::string& holder) {
    auto hold = controller::HoldChange::begin(Hold::kStopping);
    hold.to = holder;
    insist(
        "a hold", [&] { change_hold(hold); },
        [&] { return run_.census.find(guest)->holder == holder; });
    const auto is_calm = std::make_shared<bool>(false);
    run_.await("open work to end", 60s, [&] {
      if (GatewayNode* node =
              run_.fleet.named(run_.census.find(guest)->assignment.gateway.value).gateway()) {
        node->process.loop.defer([=] {
          const gateway::ReviewStatus status = node->gateway().review_of(guest);
          *is_calm = status.hold == Hold::kStopping && !status.has_open_work;
        });
      }
      return *is_calm;
    });
    return back_up(run_, guest);
  }

  void move(Nemesis& nemesis) {
    const GuestId guest = *listed();
    const Backup file = hold_and_back_up(guest, "mover");
    const controller::StopTerms terms{.holder = "mover",
                                      .final_state = to_hex(sha256(*file.state))};
    const bool is_released = run_.random.percent(40);
    if (is_released) {
      for (Machine* archiver : archivers_) nemesis.pause(*archiver, run_.random.spread(100ms, 6s));
    }
    stop(terms);
    disturb(nemesis);
    if (is_released) {
      change_hold(controller::HoldChange::release());
      shoppers_.order(10, 1s);
    }
    insist(
        "a stop", [&] { stop(terms); },
        [&] { return !listed() || run_.census.find(guest)->holder.empty(); });
    if (listed()) run_.pass(15s);
    if (listed()) return;

    spent_file_ = file;
    const auto start_both = [&] {
      if (run_.random.percent(30)) restore({kName});
      run_.pass(run_.random.spread(100us, 100ms));
      go_on_from(file, kName);
    };
    start_both();
    disturb(nemesis);
    insist("a move", start_both, [&] { return listed().has_value(); });
  }

  // The archive has won a move's race with the file. This fork lacks nothing, so its ledger must
  // pass the same checks as a continuation's.
  void adopt_the_fork(bool follows_a_move) {
    if (!follows_a_move) run_.narration.violation("the archive gave a fork for no reason");
    review();
    shoppers_.allow_calls_of(*listed());
    insist(
        "accepting keys", [&] { change_hold(controller::HoldChange::accept_keys()); },
        [&] {
          return run_.census.find(*listed())->spec.archive.value.doubts_keys_until == WallTime{};
        });
  }

  // Forks race with stops and continuations. Whichever guest is left, no repeat may charge again.
  void fork() {
    shoppers_.order(15, 1s);
    const Backup file = back_up(run_, *listed());
    const WallTime until = replica::time_of_export(*file.state);
    shoppers_.order(15, 2s);
    run_.pass(run_.random.spread(300ms, 3s));
    Nemesis nemesis(run_);
    for (uint64_t commands = run_.random.between(2, 5); commands > 0; --commands) {
      if (run_.random.percent(40)) stop();
      run_.pass(run_.random.spread(100us, 1s));
      run_.random.percent(60) ? restore({.name = kName, .replace = true, .until = until})
                              : go_on_from(file, kName, RestoredAs::kFork);
      disturb(nemesis);
    }
    // Once before the review, and once after it.
    for (int times = 0; times < 2; ++times) {
      if (run_.random.percent(60)) race(nemesis);
      nemesis.heal();
      bring_back();
      review();
      shoppers_.repeat_all();
      run_.pass(3s);
      // An archiver whose calendar is fast ends open calls as unknown.
      wrong_calendar_.empty() ? shoppers_.check_fork() : shoppers_.await_answers();
    }
  }

  void review() {
    if (hold() != Hold::kReview) return;
    const GuestId fork = *listed();
    const auto is_calm = std::make_shared<bool>(false);
    run_.await("the review to end", 90s, [&] {
      if (GatewayNode* node =
              run_.fleet.named(run_.census.find(fork)->assignment.gateway.value).gateway())
        node->process.loop.defer([=, this] { *is_calm = shoppers_.review(node->gateway(), fork); });
      return *is_calm;
    });
    TERCET_PROBE("story: reviewed a fork that had rivals");
    insist(
        "a release", [&] { change_hold(controller::HoldChange::release()); },
        [&] { return hold() == Hold::kNone; });
  }

  const bool ends_with_a_fork_;
  Simulation run_;
  Shoppers shoppers_{run_};
  const std::vector<Machine*> archivers_ = run_.fleet.with_role(Role::kArchiver);
  Machine& unlucky_ = *run_.random.pick(archivers_);  // Only this one loses data.
  FakeDisk::Image old_disk_;
  std::string wrong_calendar_;  // Of one machine at most.
  std::optional<Backup> spent_file_;
};

}  // namespace

uint64_t rival_commands(uint64_t seed, bool tracing) { return RivalCommands(seed, tracing).play(); }

}  // namespace tercet::sim
