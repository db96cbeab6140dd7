#include "sim/etcd_lost.h"

#include <algorithm>

#include "common/base/probe.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

using controller::RebuildOrder;
using controller::RebuildReport;
using controller::RebuildVerdict;

// Long enough for every host that can hear to have heard what etcd last said.
constexpr Duration kCalmAroundLoss = 1500ms;

Simulation::Setup draw_rebuild_setup(uint64_t seed) {
  Simulation::Setup setup = draw_setup(seed);
  setup.fleet.hosts = setup.fleet.labels = 12;
  return setup;
}

// The clients' histories catch a stale ledger when it answers, and lost inputs at the end. The
// census catches a stopped guest that comes back, and an epoch that is given out twice.
class EtcdLost {
 public:
  EtcdLost(uint64_t seed, bool tracing) : run_(seed, tracing, draw_rebuild_setup(seed)) {}

  uint64_t tell() {
    warm_up(run_);
    for (Machine* host : hosts()) old_disks_[host] = host->disk.image();
    if (chance(30)) suffer_anything();
    // These go by the seats that etcd names.
    run_.clients.on_acknowledged = [](GuestId, const Errand&) {};
    run_.census.on_swap = [](const cluster::GuestRecord&) {};
    if (chance(30)) stop_a_guest_behind_two_backs();
    guest_ = run_.census.guests().begin()->first;
    if (chance(30)) upgrade();
    if (chance(50)) deafen(seats_of(run_, guest_));
    for (uint64_t swaps = run_.random.below(4); swaps > 0; --swaps) replace_oldest_seat();
    if (chance(30)) change_gateway();
    const uint64_t when = run_.random.below(12);
    if (when < 4) lose_etcd_at_a_swap();
    if (when >= 4 && when < 6) lose_etcd_at_a_new_epoch();
    if (when >= 6 && when < 8) lose_etcd_in_an_upgrade();
    if (when >= 8) lose_etcd_at_rest();

    serve_without_etcd();
    if (chance(60)) ruin_a_disk();
    start_empty_etcd();
    if (chance(60) && !may_have_two_bad_disks()) rebuild_with_hosts_away();
    if (chance(40)) rebuild_amid_faults();
    rebuild_for_good();

    send_burst(run_, 20, 1s);
    run_.pass(1s);
    survivors_.heal();
    run_.may_keep_replicas = true;
    run_.demand_progress();
    return run_.narration.fingerprint();
  }

 private:
  bool chance(uint64_t percent) { return run_.random.percent(percent); }
  std::vector<Machine*> hosts() { return run_.fleet.with_role(Role::kHost); }
  const Assignment& assignment() { return run_.census.find(guest_)->assignment; }

  // Before.

  void suffer_anything() {
    Nemesis& nemesis = at_random_.emplace(run_, 1s);
    for (int strikes = 0; strikes < 4; ++strikes) {
      nemesis.strike();
      run_.send_traffic(400ms);
      run_.pass(400ms);
    }
    nemesis.heal();
    run_.pass(2s);
    if (run_.census.guests().empty()) deploy("another");
    run_.demand_progress();
  }

  GuestId deploy(const std::string& name) {
    std::optional<GuestId> found;
    run_.await("a leader", 10s, [&] { return run_.fleet.leader(); });
    run_.deploy(name);
    run_.await("a new guest", 20s, [&] {
      for (const auto& [guest, record] : run_.census.guests()) {
        if (record.spec.name == name && run_.healthy(guest)) found = guest;
      }
      return found.has_value();
    });
    return *found;
  }

  // Between them, the two have all of its log.
  void stop_a_guest_behind_two_backs() {
    const GuestId doomed = deploy("doomed");
    run_.clients.send_burst(doomed, 5, 100ms);
    run_.pass(kCalmAroundLoss);
    std::vector<Machine*> seats = seats_of(run_, doomed);
    sole_witness_ = seats.back();
    seats.pop_back();
    deafen(seats);
    run_.fleet.leader()->controller()->controller().stop("doomed", {}, [](const auto&) {});
    run_.pass(kCalmAroundLoss);
  }

  void cut_from_control(Nemesis& nemesis, const Machine& node) {
    std::vector<std::string> others{Etcd::kMachine};
    for (const Machine* each : run_.fleet.with_role(Role::kController))
      others.push_back(each->name);
    for (const std::string& other : others) {
      nemesis.cut(node.name, other, kForGood);
      nemesis.cut(other, node.name, kForGood);
    }
  }

  // They go on serving, under what they last heard.
  void deafen(const std::vector<Machine*>& hosts) {
    all_was_heard_ = false;
    for (const Machine* host : hosts) {
      run_.narration.say("FAULT: {} hears no more of etcd", host->name);
      cut_from_control(before_, *host);
    }
  }

  // The leaver misses its tombstone. After three, the first seats hold a whole, stale ledger.
  void replace_oldest_seat() {
    const HostId leaver = assignment().seats[swaps_++ % kSeats].host;
    before_.cut_power(run_.fleet.named(leaver.value), kForGood);
    run_.send_traffic(1s);
    await_health([&] { return std::ranges::count(assignment().seat_hosts(), leaver) == 0; });
    run_.send_traffic(200ms);
    run_.pass(200ms);
  }

  void await_health(const std::function<bool()>& also) {
    run_.await("every guest to be whole", 30s, [&] {
      return also() && std::ranges::all_of(run_.census.guests(), [&](const auto& guest) {
               return run_.healthy(guest.first);
             });
    });
  }

  void upgrade() {
    run_.upgrade(guest_, run_.random);
    run_.send_traffic(500ms);
    run_.pass(500ms);
    await_health([&] { return !run_.census.find(guest_)->spec.upgrade; });
  }

  void change_gateway() {
    before_.kill(run_.fleet.named(assignment().gateway.value), 100ms);
    run_.pass(run_.random.spread(1ms, 200ms));
  }

  void lose_etcd() {
    run_.narration.say("FAULT: etcd is lost");
    run_.world.etcd.available = false;
  }

  void lose_etcd_at_rest() {
    run_.pass(kCalmAroundLoss);
    lose_etcd();
  }

  void lose_etcd_in_an_upgrade() {
    run_.upgrade(guest_, run_.random);
    send_burst(run_, 10, 100ms);
    run_.pass(run_.random.spread(2ms, 200ms));
    lose_etcd();
  }

  // No host hears of that epoch, from etcd or from the gateway that has it.
  void lose_etcd_at_a_new_epoch() {
    await_health([] { return true; });
    const std::vector<Machine*> seats = seats_of(run_, guest_);
    deafen(seats);
    for (const Machine* gateway : run_.fleet.with_role(Role::kGateway)) {
      for (const Machine* seat : seats) before_.cut(gateway->name, seat->name, kForGood);
    }
    const Epoch last = assignment().epoch;
    change_gateway();
    run_.await("a new epoch", 10s, [&] { return assignment().epoch > last; });
    lose_etcd();
  }

  // Just before the swap is recorded, or just after. Then the gateway may hear of it alone.
  void lose_etcd_at_a_swap() {
    all_was_heard_ = false;
    await_health([] { return true; });
    const HostId leaver = assignment().seats[swaps_ % kSeats].host;
    if (chance(50)) {
      before_.cut_power(run_.fleet.named(leaver.value), kForGood);
    } else {
      set_draining(leaver, true);
      drained_ = leaver;
    }
    const auto strike = [this, at_once = chance(40)] {
      std::vector<Machine*> deaf = hosts();
      std::erase_if(deaf, [&](const Machine*) { return chance(10); });
      deafen(deaf);
      run_.world.scheduler.after(at_once ? 0ms : 5ms, [this] { lose_etcd(); });
    };
    bool struck = false;
    const bool when_recorded = chance(70);
    run_.census.on_swap = [&](const cluster::GuestRecord& record) {
      if (record.spec.id == guest_ && !std::exchange(struck, true)) strike();
    };
    run_.on_event = [&](Machine&, GuestId guest, const trace::Event& event) {
      const auto* seated = std::get_if<trace::Seated>(&event);
      if (when_recorded || guest != guest_ || !seated || seated->next_seats.empty()) return;
      if (!std::exchange(struck, true)) strike();
    };
    run_.send_traffic(1s);
    run_.await("a swap", 30s, [&] { return !run_.world.etcd.available; });
    run_.census.on_swap = [](const cluster::GuestRecord&) {};
    run_.on_event = nullptr;
  }

  // The loss.

  // With a seat down, what is saved is on just two disks.
  void serve_without_etcd() {
    run_.pass(50ms);
    if (chance(50)) before_.cut_power(*seats_of(run_, guest_).front(), kForGood);
    send_burst(run_, 30, 500ms);
    run_.pass(2 * run_.world.etcd.timeout);
  }

  void ruin_a_disk() {
    Machine& host = *seats_of(run_, guest_).front();
    if (&host == sole_witness_ || !run_.custody.may_damage(host)) return;
    run_.fleet.cut_power(host);
    run_.custody.note_damage(host);
    ruined_ = &host;
    const uint64_t how = run_.random.below(4);
    run_.narration.say("FAULT: the disk of {} is ruined, in manner {}", host.name, how);
    FakeDisk::Image image = how == 0 ? old_disks_.at(&host) : FakeDisk::Image{};
    if (how == 1) {
      image = host.disk.image();
      for (auto& [name, bytes] : image) {
        if (name.starts_with("module-") && !bytes.empty()) bytes.back() ^= 1;
      }
    }
    host.disk.restore(image);
    if (how >= 2) order_.lost.insert({host.name});
    if (how == 3) gone_ = &host;
  }

  // Gateways that survive and hear nothing go on serving, for as long as the hosts let them.
  void start_empty_etcd() {
    if (chance(30)) {
      for (Machine& machine : run_.fleet.machines()) run_.fleet.cut_power(machine);
    }
    run_.census.lose_etcd();
    run_.world.etcd.restore({});
    before_.heal();
    if (gone_) survivors_.cut_power(*gone_, kForGood);
    Machine& gateway = run_.fleet.named(assignment().gateway.value);
    if (chance(50)) cut_from_control(survivors_, gateway);
    run_.world.etcd.available = true;
    send_burst(run_, 30, 4s);
  }

  // The rebuild.

  // Empty if it was refused, or its leader died.
  std::optional<RebuildReport> one_round() {
    const auto report = std::make_shared<std::optional<controller::Outcome<RebuildReport>>>();
    if (Machine* leader = run_.fleet.leader()) {
      leader->controller()->controller().rebuild(order_, [report](auto got) { *report = got; });
    }
    for (int waits = 0; waits < 40 && (waits == 0 || !*report); ++waits) run_.pass(100ms);
    if (!*report || !**report) return std::nullopt;
    for (const RebuildVerdict& verdict : (**report)->guests) {
      run_.narration.say("rebuild: guest {}: {} {}", verdict.guest, static_cast<int>(verdict.kind),
                         verdict.reason);
    }
    return ***report;
  }

  // As the command does: until so many hosts answer, and nothing is pending.
  RebuildReport rebuild() {
    const auto runs = [](const Machine* host) { return host->node != nullptr; };
    for (int rounds = 0; rounds < 100; ++rounds) {
      const std::optional<RebuildReport> report = one_round();
      if (report && std::ssize(report->answered) >= std::ranges::count_if(hosts(), runs) &&
          std::ranges::count(report->guests, RebuildVerdict::Kind::kPending,
                             &RebuildVerdict::kind) == 0) {
        return *report;
      }
    }
    run_.narration.violation("the rebuild never ends");
  }

  // Rot on a former seat shows only at its next start. With that and a ruined disk, both witnesses
  // of a swap may be gone, and only the current seats can tell: they must not be away.
  bool may_have_two_bad_disks() {
    return ruined_ && std::ranges::any_of(hosts(), [&](const Machine* host) {
             return host != ruined_ && run_.custody.has_damaged(*host);
           });
  }

  // Often the very hosts that have the guest, so that only its former seats are left to speak.
  void rebuild_with_hosts_away() {
    const std::vector<Machine*> seats = seats_of(run_, guest_);
    const bool aimed = chance(60);
    for (Machine* host : hosts()) {
      if (chance(aimed ? std::ranges::count(seats, host) * 80 : 20)) run_.fleet.cut_power(*host);
    }
    rebuild();
    run_.pass(500ms);
    start_all();
  }

  void rebuild_amid_faults() {
    for (int rounds = 0; rounds < 6; ++rounds) {
      std::vector<Machine*> aims =
          run_.fleet.with_role(chance(50) ? Role::kController : Role::kHost);
      Machine* victim = run_.random.pick(aims);
      if (victim != gone_) {
        run_.world.scheduler.after(run_.random.between(0ms, 90ms),
                                   [this, victim] { run_.fleet.cut_power(*victim); });
      }
      run_.world.etcd.lost_reply_percent = chance(30) ? 20 : 0;
      one_round();
      start_all();
      run_.pass(run_.random.spread(10ms, 2s));
    }
    run_.world.etcd.lost_reply_percent = 0;
  }

  void start_all() {
    for (Machine& machine : run_.fleet.machines()) {
      if (&machine != gone_) run_.fleet.start(machine);
    }
  }

  // The operator does as each refusal says.
  void rebuild_for_good() {
    RebuildReport report = rebuild();
    if (ruined_ && order_.lost.insert({ruined_->name}).second) report = rebuild();
    for (int tries = 0; !run_.census.missing().empty(); ++tries) {
      const GuestId guest = *run_.census.missing().begin();
      const auto verdict = std::ranges::find(report.guests, guest, &RebuildVerdict::guest);
      if (verdict == report.guests.end() || tries == 8) {
        run_.narration.violation("guest {} is not rebuilt", guest);
      }
      follow_advice(*verdict);
      report = rebuild();
    }
  }

  void follow_advice(const RebuildVerdict& refusal) {
    const std::string drain = "tercet drain ";
    if (const size_t at = refusal.reason.find(drain); at != std::string::npos) {
      const size_t from = at + drain.size();
      return empty_out({refusal.reason.substr(from, refusal.reason.find('`', from) - from)});
    }
    if (refusal.reason.find("--force") == std::string::npos) return run_.pass(1s);
    if (all_was_heard_) run_.narration.violation("refused without cause: {}", refusal.reason);
    // Only the leaver had heard of the swap, and has deleted its replica.
    if (!ruined_ && drained_ && order_.lost.insert(*drained_).second) return;
    TERCET_PROBE("story: a rebuild is forced");
    run_.forgive(refusal.guest);
    order_.forced.insert(refusal.guest);
  }

  void empty_out(const HostId& host) {
    for (const bool draining : {true, false}) {
      set_draining(host, draining);
      run_.pass(draining ? 5s : 100ms);
    }
  }

  void set_draining(const HostId& host, bool draining) {
    run_.await("a leader", 10s, [&] { return run_.fleet.leader(); });
    run_.fleet.leader()->controller()->controller().drain(host, draining, [](const auto&) {});
  }

  Simulation run_;
  Nemesis before_{run_};              // Its faults end with etcd,
  Nemesis survivors_{run_};           // and these outlast the rebuild.
  std::optional<Nemesis> at_random_;  // It listens to the run for as long as that lasts.
  GuestId guest_;                     // The one that the faults are aimed at.
  size_t swaps_ = 0;
  bool all_was_heard_ = true;
  std::map<const Machine*, FakeDisk::Image> old_disks_;
  const Machine* sole_witness_ = nullptr;  // Of a stop.
  Machine* ruined_ = nullptr;
  Machine* gone_ = nullptr;
  std::optional<HostId> drained_;
  RebuildOrder order_;
};

}  // namespace

uint64_t etcd_lost(uint64_t seed, bool tracing) { return EtcdLost(seed, tracing).tell(); }

}  // namespace tercet::sim
