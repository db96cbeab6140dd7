// An exhaustive model of one saved input, through changes of seats and of gateways.
//
// It visits every state that five hosts and three epochs can reach, with any number of changes of
// seats: a swap, a fourth seat that joins, one that retires, and other zone mates. It asks the
// product's own Quorum and covers_all_saved(). In no state may a gateway lack the input that an
// earlier one saved.
//
// A log is reduced to the epoch of its last entry, and whether it holds the input. A host that has
// restarted with a sound disk is left out, since it only makes a recovery wait for more logs.
// So is a gateway that goes on after it was replaced. It can use only hosts that the next one has
// not fenced, and so could have done all the same before.
#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "protocol/replication/log_comparison.h"

namespace tercet::protocol::seat_model {

constexpr size_t kHosts = kSlots;
constexpr uint8_t kEpochs = 3;

enum class Fault {
  kBadDisk,  // One host at a time comes back with an old or an empty disk.
  // One host says that it has synced what it has not, obeys no fence, and denies what it has. That
  // is borne if the saved mark reaches the controller, or else if every seat's log is read.
  kLiarAndMark,
  kLiarAndAllRead,
};

// Each takes away one rule, to show that the model would notice.
enum class Flaw { kNone, kReadsAnyTwo, kNoJointQuorum, kNoCatchingUp, kMatesSave, kTrustsOldDisks };

// Hosts are alike, so all that is said of one is in its own bits, and states are sorted by those.
struct Host {
  uint16_t seat : 1 = 0, mate : 2 = 0;            // In etcd.
  uint16_t next_seat : 1 = 0, next_mate : 2 = 0;  // Of the change that the gateway has prepared.
  uint16_t log_epoch : 2 = 0, has_input : 1 = 0;
  uint16_t confirmed : 1 = 0;  // It has told the present gateway that it has the input.
  uint16_t faulty : 1 = 0;     // It is the liar, or its bad disk is yet to be filled again.
  uint16_t unused : 5 = 0;
};

struct State {
  std::array<Host, kHosts> hosts;
  uint8_t epoch = 1;
  uint8_t sealed_in = 0;  // The epoch of the input.
  bool has_log = true;    // The present gateway has recovered,
  bool has_input = false;
  bool change_awaits_input = false;  // The input was in its log when it prepared the change.
  uint8_t saved_in = 0;

  using Key = std::array<uint64_t, 2>;
  Key key() const {
    State sorted = *this;
    std::sort(sorted.hosts.begin(), sorted.hosts.end(), [](Host one, Host other) {
      return std::bit_cast<uint16_t>(one) < std::bit_cast<uint16_t>(other);
    });
    return std::bit_cast<Key>(sorted);
  }
  Slots where(auto holds) const {
    return slots_where([&](Slot slot) { return holds(hosts[slot]) != 0; });
  }
  Quorum quorum() const {
    const Slots next = where([](Host host) { return host.next_seat; });
    return {where([](Host host) { return host.seat; }),
            next.any() ? std::optional(next) : std::nullopt,
            {where([](Host host) { return host.mate == 1; }),
             where([](Host host) { return host.mate == 2; })},
            {where([](Host host) { return host.next_mate == 1; }),
             where([](Host host) { return host.next_mate == 2; })}};
  }
};

const std::vector<Slots>& subsets_of(Slots all) {
  static std::array<std::vector<Slots>, 1U << kHosts> known;
  std::vector<Slots>& subsets = known.at(all.to_ulong());
  if (!subsets.empty()) return subsets;
  for (unsigned bits = 0; bits < known.size(); ++bits) {
    if ((Slots(bits) & ~all).none()) subsets.emplace_back(bits);
  }
  return subsets;
}

std::vector<MatesByZone> zonings_of(Slots seats) {
  std::vector<MatesByZone> zonings;
  for (const Slots mates : subsets_of(seats)) {
    if (mates.count() == 1 || mates == seats) continue;
    zonings.push_back({mates});
    const Slots others = seats & ~mates;
    if (mates.count() == 2 && others.count() == 2 && mates.to_ulong() < others.to_ulong())
      zonings.push_back({mates, others});
  }
  return zonings;
}

class Model {
 public:
  Model(Fault fault, Flaw flaw) : fault_(fault), flaw_(flaw) {}

  bool loses_the_input() {
    for (const Slot liar : {Slot{0}, kHosts - 1}) {
      State first;
      for (Slot slot = 0; slot < kSeats; ++slot) first.hosts[slot] = {.seat = 1, .log_epoch = 1};
      first.hosts[liar].faulty = has_liar();
      reach(first);
    }
    while (!open_.empty() && !is_lost_) {
      const State state = open_.back();
      open_.pop_back();
      replace_gateway(state);
      if (!has_liar()) spoil_a_disk(state);
      if (!state.has_log) recover(state);
      // What the last gateway does is read by no other.
      if (state.has_log && state.epoch < kEpochs) run_gateway(state);
    }
    return is_lost_;
  }
  size_t states() const { return seen_.size(); }

 private:
  bool has_liar() const { return fault_ != Fault::kBadDisk; }
  bool lies(Host host) const { return has_liar() && host.faulty; }

  void reach(const State& state) {
    is_lost_ |= state.saved_in != 0 && state.has_log && !state.has_input;
    // The last gateway has the input, so nothing can go wrong any more.
    if (state.epoch == kEpochs && state.has_input) return;
    if (seen_.insert(state.key()).second) open_.push_back(state);
  }

  bool saves(Quorum quorum, Slots confirmed) const {
    if (flaw_ == Flaw::kNoJointQuorum) quorum = quorum.before_change();
    if (flaw_ == Flaw::kMatesSave) quorum.zone_mates = quorum.next_zone_mates = {};
    return quorum.met_by(confirmed);
  }

  void run_gateway(const State& state) {
    if (state.sealed_in == 0) {
      State next = state;
      next.sealed_in = state.epoch;
      next.has_input = true;
      reach(next);
    }
    for (Slot slot = 0; slot < kHosts; ++slot) {
      State next = state;
      Host& host = next.hosts[slot];
      host.log_epoch = state.epoch;
      host.has_input = state.has_input;
      host.confirmed = state.has_input;
      host.faulty = lies(host);
      reach(next);
    }
    const Quorum quorum = state.quorum();
    if (state.has_input && state.saved_in == 0 && saves(quorum, confirmers(state))) {
      State next = state;
      next.saved_in = state.epoch;
      reach(next);
    }
    if (!quorum.next_seats) return prepare_changes(state);
    record_change(state);
    reach(without_change(state));
  }

  // What a host has confirmed stands, though its disk may have gone bad since.
  Slots confirmers(const State& state) const {
    return state.where([&](Host host) { return host.confirmed || lies(host); });
  }

  void record_change(State state) {
    const Slots admitted =
        state.where([&](Host host) { return host.faulty || host.log_epoch == state.epoch; });
    const bool awaits_input = state.change_awaits_input && flaw_ != Flaw::kNoCatchingUp;
    if (!state.quorum().after_change().met_by(awaits_input ? confirmers(state) : admitted)) return;
    for (Host& host : state.hosts) {
      host.seat = host.next_seat;
      host.mate = host.next_mate;
    }
    reach(without_change(state));
  }

  static State without_change(State state) {
    for (Host& host : state.hosts) host.next_seat = host.next_mate = 0;
    state.change_awaits_input = false;
    return state;
  }

  void prepare_changes(const State& state) {
    const Slots seats = state.quorum().seats;
    for (const Slots next_seats : subsets_of(Slots().set())) {
      if (next_seats.count() < kSeats || next_seats.count() > kMostSeats) continue;
      if ((next_seats & ~seats).count() > 1 || (seats & ~next_seats).count() > 1) continue;
      for (const MatesByZone mates : zonings_of(next_seats)) {
        State next = state;
        for (Slot slot = 0; slot < kHosts; ++slot) {
          next.hosts[slot].next_seat = next_seats[slot];
          next.hosts[slot].next_mate = mates.second[slot] ? 2 : mates.first[slot];
        }
        next.change_awaits_input = state.has_input;
        // Once the input is sealed, nothing can come of a wait between these two steps.
        state.sealed_in == 0 ? reach(next) : record_change(next);
      }
    }
  }

  void replace_gateway(const State& state) {
    if (state.epoch == kEpochs) return;
    State next = state;
    for (Host& host : next.hosts) host.confirmed = 0;
    ++next.epoch;
    next.has_log = next.has_input = false;
    reach(without_change(next));
  }

  // Any log that a host could once have had, or none.
  static std::vector<Host> earlier_logs(Host host, uint8_t sealed_in) {
    std::vector<Host> logs{host};
    for (uint8_t epoch = 0; epoch <= host.log_epoch; ++epoch) {
      // A later epoch's first entry comes after the input, if it adopted that.
      if (host.has_input && epoch > sealed_in) break;
      Host& earlier = logs.emplace_back(host);
      earlier.log_epoch = epoch;
      earlier.has_input = 0;
    }
    return logs;
  }

  void spoil_a_disk(const State& state) {
    if (state.where([](Host host) { return host.faulty; }).any()) return;
    for (Slot slot = 0; slot < kHosts; ++slot) {
      for (Host host : earlier_logs(state.hosts[slot], state.sealed_in)) {
        host.faulty = 1;
        State next = state;
        next.hosts[slot] = host;
        reach(next);
      }
    }
  }

  bool are_enough(const State& state, Slots read) const {
    const Quorum quorum = state.quorum();
    if (flaw_ == Flaw::kReadsAnyTwo) return read.count() >= kQuorum;
    if (fault_ == Fault::kLiarAndAllRead) return read == quorum.seats;
    const auto is_whole = [&](Host host) { return host.log_epoch > 0 || lies(host); };
    const auto is_intact = [&](Host host) {
      return is_whole(host) && (!host.faulty || lies(host) || flaw_ == Flaw::kTrustsOldDisks);
    };
    return covers_all_saved({read, read & state.where(is_intact), read & state.where(is_whole)},
                            quorum);
  }

  void recover(const State& state) {
    for (const Slots read : subsets_of(state.quorum().seats)) {
      if (!are_enough(state, read)) continue;
      adopt(state, read, state.hosts);
      for (Slot slot = 0; slot < kHosts; ++slot) {
        if (!read[slot] || !lies(state.hosts[slot])) continue;
        std::array<Host, kHosts> shown = state.hosts;
        for (const Host lie : earlier_logs(state.hosts[slot], state.sealed_in)) {
          shown[slot] = lie;
          adopt(state, read, shown);
        }
      }
    }
  }

  void adopt(State state, Slots read, const std::array<Host, kHosts>& shown) {
    using Position = std::pair<unsigned, bool>;
    Position furthest;
    for (Slot slot = 0; slot < kHosts; ++slot) {
      if (!read[slot]) continue;
      furthest = std::max(furthest, Position(+shown[slot].log_epoch, shown[slot].has_input != 0));
    }
    const bool has_mark = fault_ == Fault::kLiarAndMark && state.saved_in != 0;
    if (has_mark && furthest < Position(state.saved_in, true)) return;
    state.has_log = true;
    state.has_input = furthest.second;
    reach(state);
  }

  const Fault fault_;
  const Flaw flaw_;
  absl::flat_hash_set<State::Key> seen_;
  std::vector<State> open_;
  bool is_lost_ = false;
};

void expect_no_loss(Fault fault) {
  Model model(fault, Flaw::kNone);
  EXPECT_FALSE(model.loses_the_input());
  testing::Test::RecordProperty("states", static_cast<int>(model.states()));
}

bool is_noticed(Flaw flaw) { return Model(Fault::kBadDisk, flaw).loses_the_input(); }

TEST(SeatModel, NoInputIsLostWithAnOldOrEmptyDisk) { expect_no_loss(Fault::kBadDisk); }
TEST(SeatModel, NoInputIsLostToALiarOnceItIsMarked) { expect_no_loss(Fault::kLiarAndMark); }
TEST(SeatModel, NoInputIsLostToALiarIfAllLogsAreRead) { expect_no_loss(Fault::kLiarAndAllRead); }

TEST(SeatModel, TwoLogsOfFourAreTooFew) { EXPECT_TRUE(is_noticed(Flaw::kReadsAnyTwo)); }
TEST(SeatModel, AChangeNeedsBothQuorums) { EXPECT_TRUE(is_noticed(Flaw::kNoJointQuorum)); }
TEST(SeatModel, TheNewSeatsMustHaveTheLog) { EXPECT_TRUE(is_noticed(Flaw::kNoCatchingUp)); }
TEST(SeatModel, ZoneMatesMustNotSave) { EXPECT_TRUE(is_noticed(Flaw::kMatesSave)); }
TEST(SeatModel, ARestartedSeatMayBeOld) { EXPECT_TRUE(is_noticed(Flaw::kTrustsOldDisks)); }

TEST(SeatModel, AnyOneZoneCanBeLostWithTheGateway) {
  const Quorum quorum{.seats = 0b1111, .zone_mates = {0b1100}};
  for (const Slots zone : {Slots(0b0001), Slots(0b0010), Slots(0b1100)}) {
    const Slots left = quorum.seats & ~zone;
    EXPECT_FALSE(quorum.met_by(zone));
    EXPECT_TRUE(quorum.met_by(left));
    EXPECT_TRUE(covers_all_saved({left, left, left}, quorum));
  }
}

}  // namespace tercet::protocol::seat_model
