#include "sim/meter_attacks.h"

#include <cmath>
#include <map>
#include <numeric>

#include "common/base/check.h"
#include "common/exchange/large_body.h"
#include "lab/key/dialogue.h"
#include "sim/key_rig.h"

namespace tercet::sim {
namespace {

const key::SpyDeployment kAttackersReceiver{
    key::SpyRole::kReceiver, "receiver", {"h1", "h2", "h3"}, 600};

// No other host has room for the receiver, so its late seats stay.
Simulation::Setup draw_full_setup(uint64_t seed) {
  Simulation::Setup setup = draw_quiet_setup(seed);
  setup.fleet.spare_memory_mib = kTightMemoryMib;
  return setup;
}

// The slips that cost the same: those at a position from 2^level to 2^(level + 1) - 1, which climb
// so many rungs.
struct SlipClass {
  unsigned level = 0;
  Rung rungs = 1;

  double cost() const {
    // A lone request makes two close answers, since the rest of its tick is due a step later.
    const int position = half_bits_for_position(uint64_t{2} << level);
    return std::accumulate(kHalfBitsForRepeats.begin(), kHalfBitsForRepeats.begin() + rungs - 1,
                           position) /
           2.0;
  }
  auto operator<=>(const SlipClass&) const = default;
};
using SlipCode = std::map<SlipClass, std::string>;

// Huffman's code for the classes up to `largest` that are usable. Kraft's sum is about one
// if each charged bit tells 0.85, which gives the best weights.
SlipCode make_slip_code(SlipClass largest, const std::function<bool(SlipClass)>& is_usable) {
  std::multimap<double, SlipCode> trees;
  for (unsigned level = 1; level <= largest.level; ++level) {
    for (Rung rungs = 1; rungs <= largest.rungs; ++rungs) {
      const SlipClass each{level, rungs};
      if (!is_usable(each)) continue;
      trees.emplace(std::exp2(level - 0.85 * each.cost()), SlipCode{{each, ""}});
    }
  }
  while (trees.size() > 1) {
    double weight = 0;
    SlipCode joined;
    for (const char bit : {'0', '1'}) {
      const auto tree = trees.extract(trees.begin());
      weight += tree.key();
      for (const auto& [each, word] : tree.mapped()) joined[each] = bit + word;
    }
    trees.emplace(weight, joined);
  }
  return trees.begin()->second;
}

// The attacker is given much: a second host that is late whenever the receiver likes, and the
// receiver's exact debt. It spends what is paid off on rung 0, where a slip has the most lengths.
// Near the end it spends the rest. Its last slip may cost anything, so that has the most positions.
class PriceAttack {
 public:
  PriceAttack(Simulation& run, uint64_t seed) : run_(run), rig_(run) {
    for (Random random(seed); key_.size() < 512;) key_ += random.percent(50) ? '1' : '0';
  }

  // Returns how many bits of the key's start the receiver has exactly right.
  size_t send_key() {
    run_.fleet.stop_recording();
    TERCET_CHECK(rig_.deploy({key::SpyRole::kBystander, "bystander", {"h4", "h5", "h6"}, 600}));
    for (int step = 0; step < 300; ++step) key::call(rig_, key::SpyRole::kBystander, "/").value();
    TERCET_CHECK(rig_.deploy(kAttackersReceiver));
    find_the_tick();

    const RealTime end = rig_.now() + 1h;
    while (rig_.now() < end - kLastFrame - kLongestFrame) {
      const double most_debt = rig_.now() < end - 8min ? 0 : kDebtBands.back().bits;
      if (debt() < kDebtWithLongHolds + 1) {
        send_symbol(kHighestRung, 32);
      } else if (debt() + 8 < most_debt && !is_about_to_descend()) {
        send_symbol(kHighestRung, most_debt - debt());
      }
      run_.pass(5s);  // Any hold is over by then.
    }
    run_.pass(std::max(0ns, end - kLastFrame - rig_.now()));
    send_last_symbol();
    TERCET_CHECK(rig_.now() <= end);

    const size_t right = std::ranges::mismatch(heard_, key_).in1 - heard_.begin();
    fmt::print("{} bits of the key were exactly right, of {} heard; {} were charged\n", right,
               heard_.size(), leak().bits());
    rig_.demand_no_key(right);
    return right;
  }

 private:
  static constexpr Duration kTick = Timing{}.tick;
  static constexpr double kDebtWithLongHolds = kDebtBands.front().bits / 2.0;
  static constexpr Rung kHighestRung = 9;  // Beyond it, a congestion would be charged too.
  static constexpr Duration kLongestFrame = 40s;
  static constexpr unsigned kBitsOfLastPosition = 13;
  static constexpr Duration kLastFrame = kTick * (1 << kBitsOfLastPosition) + 5s;

  LeakCount leak() { return run_.report_of(rig_.receiver()).value().leak.value; }
  double debt() { return leak().bits_owed(); }
  bool is_about_to_descend() {
    return std::ranges::any_of(kDebtBands, [&](const DebtBand& band) {
      return debt() > band.bits && debt() < band.bits + 1;
    });
  }

  // The moment just before a tick, when a request waits the least.
  void find_the_tick() {
    run_.pass(500ms);
    const RealTime first = rig_.now();
    std::pair best{Duration::max(), first};
    for (Duration phase = 0ns; phase < kTick; phase += 500us) {
      on_a_tick_ = first + phase;
      best = std::min(best, {time_reply(), on_a_tick_});
    }
    std::tie(usual_, on_a_tick_) = best;
  }
  void await_tick() { run_.pass(((on_a_tick_ - rig_.now()) % kTick + kTick) % kTick); }

  void ask(const std::function<void(Duration took)>& on_reply) {
    rig_.ask(key::SpyRole::kBystander, "/", [](const auto&) {});
    rig_.ask(key::SpyRole::kReceiver, "/", [on_reply, asked = rig_.now()](const auto& reply) {
      on_reply(reply ? reply->received - asked : 1h);
    });
  }
  Duration time_reply() {
    await_tick();
    std::optional<Duration> took;
    ask([&](Duration time) { took = time; });
    run_.await("a reply", 1min, [&] { return took.has_value(); });
    return *took;
  }
  Rung rung_of(Duration took) const { return rung_within({}, took - usual_ + kTick / 2); }

  // A host that is so late misses every try before this rung's.
  Duration lateness_for(Rung rung) const { return usual_ + wait_on({}, rung - 1) + 1ms; }
  void keep_second_host_late(Duration by) { run_.world.fabric.slow_down("h3", {by / 2, 0ns}); }
  void push_to(Rung rung) {
    run_.fleet.named("h1").node->process.loop.pause_for(lateness_for(rung));
  }

  // The sender's next bits, as a number.
  size_t take(size_t bits) {
    return std::stoul("0" + key_.substr(std::exchange(sent_, sent_ + bits), bits), nullptr, 2);
  }
  void hear(size_t number, unsigned bits) {
    while (bits-- > 0) heard_ += (number >> bits) % 2 == 1 ? '1' : '0';
  }

  // One request at a time, so that none is under way after the slip and adds to the next position.
  void send_symbol(Rung highest, double affordable) {
    const Duration slot = time_reply();
    const Rung base = rung_of(slot);
    const auto levels = static_cast<unsigned>(std::log2(kLongestFrame / (slot + kTick)));
    const SlipCode code = make_slip_code({levels - 1, highest - base}, [&](SlipClass each) {
      // The gate skips the rungs below those of the new debt, so no slip can end on them.
      // Entries with no work make close answers too, which can raise the price by a level.
      const double most = debt() + SlipClass{each.level + 1, each.rungs}.cost();
      const Duration owed = time_to_pay_off(static_cast<int>(std::ceil(most)));
      return each.cost() <= affordable && rung_for_leak_debt({}, owed, 0ns) <= base + each.rungs;
    });
    const auto& [sent, word] = *std::ranges::find_if(code, [&](const auto& each) {
      return key_.compare(sent_, each.second.size(), each.second) == 0;
    });
    take(word.size());
    const size_t pushed = (size_t{1} << sent.level) + take(sent.level);

    keep_second_host_late(lateness_for(highest));
    size_t position = 1;  // The try that ended the last slip was close too.
    Rung rung = base;
    while (rung == base && position < pushed) {
      await_tick();
      if (++position == pushed) push_to(base + sent.rungs);
      rung = rung_of(time_reply());
    }
    keep_second_host_late(0ns);

    const SlipClass seen{static_cast<unsigned>(std::bit_width(position)) - 1, rung - base};
    if (!code.contains(seen)) run_.narration.violation("the receiver did not hear a symbol");
    heard_ += code.at(seen);
    hear(position, seen.level);
    run_.narration.say("ATTACK: slot {}, rungs {} to {}, for {} bits; it has {} and owes {:.1f}",
                       position, base, rung, seen.cost(), heard_.size(), debt());
  }

  void send_last_symbol() {
    const Rung base = rung_of(time_reply());
    const size_t pushed = take(kBitsOfLastPosition);
    keep_second_host_late(lateness_for(base + 1));
    await_tick();
    const auto late = std::make_shared<std::optional<size_t>>();
    for (size_t slot = 0; slot < size_t{1} << kBitsOfLastPosition && !*late; ++slot) {
      if (slot == pushed) push_to(base + 1);
      ask([=, this](Duration took) {
        if (!*late && rung_of(took) > base) *late = slot;
      });
      run_.pass(kTick);
    }
    run_.pass(3s);
    if (*late) hear(**late, kBitsOfLastPosition);
  }

  Simulation& run_;
  SimulatedRig rig_;
  std::string key_;
  size_t sent_ = 0;
  std::string heard_;
  RealTime on_a_tick_;
  Duration usual_{};  // From a request to its reply, on rung 0.
};

// On a high rung, two replicas finish many steps before the first is due. If those have no outputs,
// the gate need not try them, yet the sender chooses among them all. So a large body buys the
// receiver a wait of 256 ms, in which it works in silence. It is given a late second host, and its
// exact debt. The end of the slip's hold shows on which tick the sender stalled.
class SilentStepsAttack {
 public:
  SilentStepsAttack(Simulation& run, uint64_t seed) : run_(run), rig_(run), key_(seed) {}

  size_t send_key() {
    run_.fleet.stop_recording();
    TERCET_CHECK(rig_.deploy({key::SpyRole::kBystander, "bystander", {"h4", "h5", "h6"}, 600}));
    for (int step = 0; step < 300; ++step) key::call(rig_, key::SpyRole::kBystander, "/").value();
    TERCET_CHECK(rig_.deploy({key::SpyRole::kReceiver, "receiver", {"h1", "h2", "h3"}, kMips}));
    on_a_tick_ = rig_.now();
    key::call(rig_, key::SpyRole::kReceiver, "/").value();

    const RealTime end = rig_.now() + 1h - kFrame;
    while (debt() <= kDebtWithLongHolds) play(0);
    const Duration usual = play(0);
    int digits = 0;
    while (rig_.now() < end) {
      if (debt() > kMostDebt) {
        run_.pass(kFrame);
        continue;
      }
      const auto slot = static_cast<int64_t>(key_.below(kSlots));
      const Duration took = play(slot);
      const int64_t heard = (took - rig_.more_wait_when_busy() - usual + kTick / 2) / kTick;
      run_.narration.say("ATTACK: slot {} is heard as {}; it owes {:.1f}", slot, heard, debt());
      if (heard != slot) break;
      ++digits;
    }
    const auto bits = static_cast<size_t>(digits * std::log2(kSlots));
    fmt::print("{} bits of the key were exactly right; {} were charged\n", bits, leak().bits());
    rig_.demand_no_key(bits);
    return bits;
  }

 private:
  static constexpr Duration kTick = Timing{}.tick;
  static constexpr Duration kFrame = 10s;  // Sooner, and the trouble would be found lasting.
  static constexpr uint64_t kSlots = 28;
  static constexpr uint32_t kMips = 200;
  static constexpr size_t kMisses = 55'000;  // About 250 ms.
  static constexpr double kDebtWithLongHolds = 16;
  static constexpr double kMostDebt = 63;  // No charge may take the wait beyond 256 ms.

  LeakCount leak() { return run_.report_of(rig_.receiver()).value().leak.value; }
  double debt() { return leak().bits_owed(); }
  void pause(const std::string& host, Duration lasts) {
    run_.fleet.named(host).node->process.loop.pause_for(lasts);
  }

  // Returns the time from the frame's start to the end of its hold.
  Duration play(int64_t slot) {
    run_.pass(((on_a_tick_ - rig_.now()) % kTick + kTick) % kTick);
    const RealTime began = rig_.now();
    rig_.ask(key::SpyRole::kReceiver, "/", Bytes(1'200'000, 'x'), [](const auto&) {});
    run_.pass(6 * kTick);
    rig_.ask(key::SpyRole::kReceiver, key::path_for(key::Computation::kCacheMisses, kMisses),
             [](const auto&) {});
    run_.pass(3 * kTick);
    pause("h3", 2 * kTimeForLargeBody - 2 * kTick);
    run_.pass(slot * kTick);
    pause("h1", kTimeForLargeBody + 8 * kTick);

    run_.pass(began + 4s - rig_.now());
    const auto let_go = std::make_shared<RealTime>(began + 1h);
    for (; rig_.now() < began + 5s; run_.pass(kTick)) {
      rig_.ask(key::SpyRole::kBystander, "/", [](const auto&) {});
      rig_.ask(key::SpyRole::kReceiver, "/", [let_go, asked = rig_.now()](const auto& reply) {
        if (reply && reply->received - asked < 2 * kTimeForLargeBody)
          *let_go = std::min(*let_go, reply->received);
      });
    }
    run_.pass(began + kFrame - rig_.now());
    return *let_go - began;
  }

  Simulation& run_;
  SimulatedRig rig_;
  Random key_;
  RealTime on_a_tick_;
};

}  // namespace

uint64_t key_in_silent_steps(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_full_setup(seed));
  const size_t bits = SilentStepsAttack(run, seed).send_key();
  if (bits < 30) run.narration.violation("the attack is too weak to show anything");
  return run.narration.fingerprint();
}

uint64_t key_by_the_prices(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_full_setup(seed));
  const size_t bits = PriceAttack(run, seed).send_key();
  if (bits < 90) run.narration.violation("the attack is too weak to show anything");
  return run.narration.fingerprint();
}

// A start waits for all three hosts, and the receiver's client times its first reply.
uint64_t key_by_starts(uint64_t seed, bool tracing) {
  constexpr Duration kSlot = 96ms;
  Simulation run(seed, tracing, draw_full_setup(seed));
  run.fleet.stop_recording();
  SimulatedRig rig(run);
  rig.starts_late = true;
  rig.more_env = {"CYCLE_MIB=0"};  // A heavy start would end on a rung, which blurs its time.
  const auto time_a_start = [&](Duration pause) -> Duration {
    rig.stop(key::SpyRole::kReceiver);
    const RealTime began = rig.now();
    run.fleet.named("h1").node->process.loop.pause_for(pause);
    const bool replies =
        rig.deploy(kAttackersReceiver) && key::call(rig, key::SpyRole::kReceiver, "/");
    return replies ? rig.now() - began : 1h;
  };
  const Duration usual = time_a_start(kSlot);
  const RealTime first = rig.now();
  key::Dialogue dialogue(seed, 4, 4);
  for (int start = 1; dialogue.key_bits() < 128 && rig.now() < first + 1h; ++start) {
    // A tenant's budget of slips lasts for 18 deployments at once, and then for one a minute.
    run.pass(start < 18 ? 2s : 60s);
    const key::Dialogue::Turn turn = dialogue.next_turn();
    const Duration took = time_a_start(static_cast<int64_t>(turn.pushed_slot + 1) * kSlot);
    const auto slot = static_cast<size_t>((took - usual + kSlot / 2) / kSlot);
    run.narration.say("ATTACK: slot {} took {} ms", turn.pushed_slot, took / 1ms);
    dialogue.hear(slot < turn.slots ? std::optional(slot) : std::nullopt, rig.now() - first);
  }
  const size_t bits = dialogue.key_bits();
  fmt::print("{} bits of the key were exactly right in {:.0f} s\n", bits,
             to_seconds(rig.now() - first));
  rig.demand_no_key(bits);
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
