#include "sim/going_back.h"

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

class GoingBack {
 public:
  GoingBack(uint64_t seed, bool tracing) : setup_(draw_setup(seed)), run_(seed, tracing, setup_) {
    run_.fleet.stop_recording();
    // Disks that go back hear the word to delete from more than one etcd.
    for (Machine* host : hosts_) host->disk.on_remove = nullptr;
    open_shop();
    watch();
  }

  uint64_t play() {
    take_copies();
    for (uint64_t rounds = run_.random.between(2, 5); rounds > 0; --rounds) {
      shoppers_.back().order(10, 1s);
      run_.pass(run_.random.spread(10ms, 2s));
      if (run_.random.percent(40)) take_copies();
      constexpr std::array kCommands = {&GoingBack::stop_the_guest, &GoingBack::replace,
                                        &GoingBack::move, &GoingBack::reuse_the_name,
                                        &GoingBack::change_tokens};
      (this->*run_.random.pick(kCommands))();
      if (run_.random.percent(30)) run_.world.scheduler.after(moment(), [this] { take_copies(); });
      run_.pass(moment());
      go_back();
      follow_the_manual();
    }
    check_ledger();
    return run_.narration.fingerprint();
  }

 private:
  static constexpr const char* kName = "tally1";

  struct Copies {
    Etcd::Copy etcd;
    std::map<const Machine*, FakeDisk::Image> disks;
  };

  static Simulation::Setup draw_setup(uint64_t seed) {
    Simulation::Setup setup = draw_setup_of_one_guest(seed);
    Random random(seed * 47);
    setup.fleet.hosts = setup.fleet.labels = 5;
    setup.fleet.archivers = 3;
    setup.fleet.archiver = draw_archiver_options(random);
    setup.spec.archive.value.holds_replies = random.percent(60);
    // Each stop is then packed at once, as it otherwise is some minutes later.
    if (random.percent(50)) setup.fleet.past = {.recent = 0, .batch = 1, .open_page_bytes = 40};
    return setup;
  }

  Duration moment() { return run_.random.spread(100us, 3s); }

  std::optional<GuestId> listed() const {
    const auto& guests = run_.census.guests();
    if (guests.size() > 1) run_.narration.violation("a guest has two successors");
    return guests.empty() ? std::nullopt : std::optional(guests.begin()->first);
  }

  // `then` hears only of a success.
  template <class Then>
  void ask(const char* what, const auto& command, Then then) {
    const Machine* leader = run_.fleet.leader();
    if (!leader) return;
    const auto done = [this, what, then](const auto& outcome) {
      run_.narration.say("{}: {}", what, outcome ? "done" : outcome.error().message);
      if (outcome) return then(outcome);
      refusal_ = outcome.error().message;
    };
    leader->node->process.loop.defer([=] { command(leader->controller()->controller(), done); });
  }
  void ask(const char* what, const auto& command) {
    ask(what, command, [](const auto&) {});
  }

  void insist(const char* what, const Task& attempt, const std::function<bool()>& is_done) {
    for (int tries = 0; !is_done(); ++tries) {
      if (tries == 400) run_.narration.violation("{} never succeeds: {}", what, refusal_);
      attempt();
      run_.pass(300ms);
    }
  }

  // What must hold at all times.

  void open_shop() {
    shoppers_.emplace_back(run_);
    run_.fleet.on_call = [this, charge = run_.fleet.on_call](
                             Machine& gateway, const GuestSpec& spec, auto&&... rest) {
      if (stopped_.contains(spec.id)) run_.narration.violation("stopped guest {} calls", spec.id);
      if (dead_callers_tokens_.contains(spec.caller_token_hash))
        run_.narration.violation("guest {} serves with a withdrawn token", spec.id);
      // A fork calls freely once it is released, and must still charge no order twice.
      GuestSpec seen = spec;
      if (seen.archive.value.hold == Hold::kNone) seen.archive.value.restored_as = {};
      charge(gateway, seen, rest...);
    };
  }

  void watch() {
    run_.world.scheduler.after(5ms, [this] { watch(); });
    const Machine* leader = run_.fleet.leader();
    if (!leader || !leader->controller()->controller().check_knows_tokens()) return;
    for (const std::string& token : dead_tenants_tokens_) {
      if (leader->controller()->controller().tenant_of(token))
        run_.narration.violation("the withdrawn token {} works", token);
    }
  }

  void check_ledger() {
    shoppers_.back().order(5, 200ms);
    shoppers_.back().check(
        *listed(), setup_.spec.archive.value.holds_replies ? Instant::max() : Instant::min());
  }

  // Commands.

  void stop(const controller::StopTerms& terms = {}) {
    const std::optional<GuestId> guest = listed();
    if (!guest) return;
    ask(
        "a stop", [=](Controller& leader, auto done) { leader.stop(kName, {}, done, {}, terms); },
        [this, guest](const auto&) { stopped_.insert(*guest); });
  }

  void restore(controller::ArchiveRestore order) {
    ask("a restore",
        [=](Controller& leader, auto done) { leader.restore_from_archive(order, done); });
  }

  void change_hold(const controller::HoldChange& change) {
    ask("a hold", [=](Controller& leader, auto done) { leader.change_hold(kName, change, done); });
  }

  void stop_the_guest() {
    stop();
    if (run_.random.percent(50)) return;
    run_.pass(moment());
    restore({kName});
  }

  void replace() { restore({.name = kName, .replace = true}); }

  // The next guest knows nothing of the last one's orders, so those are settled first.
  void reuse_the_name() {
    check_ledger();
    const GuestId last = *listed();
    insist(
        "a stop", [&] { stop(); }, [&] { return stopped_.contains(last); });
    open_shop();
    is_new_ = true;
    run_.deploy(kName);
  }

  void go_on_from_file(RestoredAs as = RestoredAs::kMove) {
    controller::Deployment deployment{
        .spec = file_->spec, .wasm = run_.module(), .origin = file_->state};
    GuestSpec& spec = deployment.spec;
    spec.seed.clear();
    spec.origin.clear();
    spec.inherited_key_seed = {to_hex(replica::key_seed_of_export(*file_->state))};
    spec.archive = {{.holds_replies = spec.archive.value.holds_replies, .restored_as = as}};
    if (as == RestoredAs::kFork) spec.archive.value.hold = Hold::kReview;
    ask("a move", [=](Controller& leader, auto done) { leader.deploy(deployment, done); });
  }

  // As `tercet stop --backup` and `tercet restore --continue` do.
  void move() {
    const GuestId guest = *listed();
    file_.reset();  // The register knows only the last, so an earlier one would give a fork.
    auto hold = controller::HoldChange::begin(Hold::kStopping);
    hold.to = "mover";
    insist(
        "a hold", [&] { change_hold(hold); },
        [&] { return run_.census.find(guest)->holder == hold.to; });
    run_.await("open work to end", 60s, [&] { return is_calm(Hold::kStopping); });
    const Backup file = back_up(run_, guest);
    stop({.holder = hold.to, .final_state = to_hex(sha256(*file.state))});
    run_.pass(moment());
    if (!stopped_.contains(guest)) return;
    file_ = file;
    if (run_.random.percent(70)) go_on_from_file();
  }

  bool is_calm(Hold hold) {
    GatewayNode* node =
        run_.fleet.named(run_.census.find(*listed())->assignment.gateway.value).gateway();
    if (!node) return false;
    const auto calm = std::make_shared<bool>(false);
    node->process.loop.defer([=, this, guest = *listed()] {
      const gateway::ReviewStatus status = node->gateway().review_of(guest);
      *calm = hold == Hold::kReview ? shoppers_.back().review(node->gateway(), guest)
                                    : status.hold == hold && !status.has_open_work;
    });
    run_.pass(20ms);
    return *calm;
  }

  // A token is withdrawn once a change that came after it has been confirmed.
  void change_tokens() {
    const auto draw = [&] {
      return controller::TokenChange{.hash = to_hex(run_.random.bytes(32))};
    };
    ask(
        "a tenant's token",
        [this, change = draw()](Controller& leader, auto done) {
          tenants_tokens_.push_back(change.hash);
          leader.set_token("ann", change, done);
        },
        [this, count = tenants_tokens_.size()](const auto&) {
          dead_tenants_tokens_.insert(tenants_tokens_.begin(), tenants_tokens_.begin() + count);
        });
    const std::string present = run_.census.find(*listed())->spec.caller_token_hash;
    ask(
        "a callers' token",
        [change = draw()](Controller& leader, auto done) {
          leader.set_caller_token(kName, change, done);
        },
        [this, present](const auto&) {
          if (!present.empty() && present != kClosedToCallers)
            dying_callers_tokens_.insert(present);
        });
  }

  // Faults.

  void take_copies() {
    Copies& taken = copies_.emplace_back(Copies{run_.world.etcd.copy()});
    for (const Machine& machine : run_.fleet.machines())
      taken.disks[&machine] = machine.disk.image();
  }

  void go_back() {
    const Copies& old = run_.random.pick(copies_);
    const auto put_back = [&](Machine& machine) {
      const bool is_wiped = run_.random.percent(25);
      run_.narration.say("FAULT: {} gets an {} disk", machine.name, is_wiped ? "empty" : "old");
      run_.fleet.cut_power(machine);
      machine.disk.restore(is_wiped ? FakeDisk::Image{} : old.disks.at(&machine));
    };
    if (run_.random.percent(40)) put_back(*run_.random.pick(archivers_));
    constexpr std::array kPercentsOfHosts = {0, 0, 50, 100};
    const uint64_t percent_of_hosts = run_.random.pick(kPercentsOfHosts);
    for (Machine* host : hosts_) {
      if (run_.random.percent(percent_of_hosts)) put_back(*host);
    }
    const bool etcd_goes_back = run_.random.percent(75);
    for (Machine& machine : run_.fleet.machines()) {
      const bool follows_etcd = machine.role == Role::kGateway || machine.role == Role::kController;
      if (follows_etcd && (etcd_goes_back || run_.random.percent(50)))
        run_.fleet.cut_power(machine);
    }
    if (etcd_goes_back) {
      // No gateway is left that has yet to hear of these.
      dead_callers_tokens_.merge(dying_callers_tokens_);
      // A commit that is on its way would reach the new etcd.
      run_.pass(10 * Etcd::kUsualLatency);
      const bool is_lost = run_.random.percent(30);
      run_.narration.say("FAULT: etcd is {}", is_lost ? "lost" : "put back");
      run_.world.etcd.restore(is_lost ? Etcd::Copy{} : old.etcd);
      run_.census.recount();
    }
    for (Machine& machine : run_.fleet.machines())
      run_.world.scheduler.after(run_.random.spread(1ms, 2s), [&] { run_.fleet.start(machine); });
  }

  // The operator tries the gentler ways back first. A used file is offered again, and must be
  // refused.

  // A new guest, or one from a file, has lost its hosts before any archiver had it. So it has made
  // no call, and is started anew.
  bool was_never_archived() {
    return is_given_up_ |=
           refusal_.starts_with("no archiver") || refusal_.starts_with("0 of the 3");
  }

  void bring_back_the_unlisted(int tries) {
    const bool is_unfinished = refusal_.starts_with("the cluster is being rebuilt");
    if ((tries < 12 || is_unfinished) && tries % 2 == 0)
      return ask("a rebuild", [](Controller& leader, auto done) { leader.rebuild({}, done); });
    if (tries < 12) return;
    const auto restore_missing = [this](const auto& missing) {
      if (missing->size() > 1) run_.narration.violation("two guests of one name are live");
      if (!missing->empty()) {
        TERCET_PROBE("story: the register had a guest that etcd lacked");
        const controller::ArchivedGuest& lost = missing->front();
        if (was_never_archived())
          return ask("a discard",
                     [=](Controller& to, auto done) { to.discard(lost.succession, done); });
        return restore({.name = kName, .succession = lost.succession, .force = true});
      }
      if (is_new_) return run_.deploy(kName);
      if (is_given_up_) return go_on_from_file(RestoredAs::kFork);
      file_&& run_.random.percent(50) ? go_on_from_file() : restore({kName});
    };
    ask(
        "the site", [](Controller& leader, auto done) { leader.restore_site(done); },
        restore_missing);
  }

  void bring_back_the_listed(int tries) {
    const Hold hold = run_.census.find(*listed())->spec.archive.value.hold;
    if (hold != Hold::kNone && run_.healthy(*listed())) {
      if (hold != Hold::kReview || is_calm(hold)) change_hold(controller::HoldChange::release());
    } else if (tries > 30 && tries % 15 == 0 && !run_.healthy(*listed())) {
      if (was_never_archived() || tries > 150) return stop({.is_forced = true});
      run_.random.percent(50)
          ? restore({.name = kName, .replace = true, .force = true})
          : ask("a recovery", [](Controller& to, auto done) { to.force_recovery(kName, done); });
    }
  }

  void follow_the_manual() {
    std::optional<GuestId> last;
    int calm = 0, tries = 0;
    const auto has_settled = [&] {
      const bool is_whole = listed() && run_.healthy(*listed()) &&
                            run_.report_of(*listed())->archive.value.behind.empty() &&
                            run_.census.find(*listed())->spec.archive.value.hold == Hold::kNone;
      if (is_whole && stopped_.contains(*listed()))
        run_.narration.violation("stopped guest {} serves", *listed());
      calm = std::exchange(last, listed()) == listed() && is_whole ? calm + 1 : 0;
      return calm > 20;
    };
    const auto mend = [&] {
      listed() ? bring_back_the_listed(++tries) : bring_back_the_unlisted(++tries);
    };
    insist("a way back", mend, has_settled);
    if (std::exchange(is_new_, false)) file_.reset();
    is_given_up_ = false;
    refusal_.clear();
    // The archive has every call, so no key of a fork is in doubt for a reason.
    change_hold(controller::HoldChange::accept_keys());
    run_.pass(300ms);
  }

  const Simulation::Setup setup_;
  Simulation run_;
  const std::vector<Machine*> hosts_ = run_.fleet.with_role(Role::kHost);
  const std::vector<Machine*> archivers_ = run_.fleet.with_role(Role::kArchiver);
  std::deque<Shoppers> shoppers_;  // One for each ledger. The last is the present one.
  std::deque<Copies> copies_;
  std::set<GuestId> stopped_;
  std::optional<Backup> file_;
  bool is_new_ = false;  // The present ledger has yet to serve.
  bool is_given_up_ = false;
  std::vector<std::string> tenants_tokens_;
  std::set<std::string> dead_tenants_tokens_;
  std::set<std::string> dying_callers_tokens_;
  std::set<std::string> dead_callers_tokens_;
  std::string refusal_;
};

}  // namespace

uint64_t going_back(uint64_t seed, bool tracing) { return GoingBack(seed, tracing).play(); }

}  // namespace tercet::sim
