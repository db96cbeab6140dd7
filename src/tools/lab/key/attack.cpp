#include "tools/lab/key/attack.h"

#include <algorithm>
#include <cmath>

#include "common/model/spec.h"
#include "tools/lab/key/dialogue.h"
#include "tools/lab/key/listener.h"

namespace tercet::key {
namespace {

// That a tenant's usual quota allows.
constexpr uint32_t kFastestClock = 2 * kMipsPerCore;
constexpr Duration kGaugedWork = 100ms;
constexpr size_t kTimings = 5;

// The search for a slot's work, as time on the fastest host.
constexpr Duration kLeastWork = 2ms;
constexpr Duration kMostWork = 32ms;
constexpr int kHalvings = 6;
constexpr size_t kTrialSlots = 12;
constexpr int kFramesOfAGlance = 3;
constexpr int kFramesOfATrial = 8;

// Where slips cost a wait and are few, each should say much. Where they are free, frames are short.
constexpr unsigned kWidestDigitWithHolds = 9;
constexpr unsigned kWidestDigitWithoutHolds = 4;

// How much of the receiver's own time a slot's work takes. The more it takes, the more real time it
// may take with no overrun. The less, the more often the receiver can be slowed before its replies
// move to a later tick.
struct Span {
  double limit;  // In ticks: see Recipe.
  int wait;
  double fill;  // The share of the limit, unless that needs more than the fastest clock.
};
constexpr std::array kSpans = {Span{0.25, 0, 0.001}, Span{0.25, 0, 0.9}, Span{1, 0, 0.9},
                               Span{1.25, 1, 0.3},   Span{1.25, 1, 0.9}, Span{2.25, 2, 0.9}};

struct Speeds {
  Work work;
  std::vector<std::string> fastest_first;
  double fastest = 0;  // In amounts a second.
  double slowest = 0;
  double instructions = 0;  // In one amount.
};

struct Score {
  Recipe recipe;
  int right = 0;
  int wrong = 0;
  int held = 0;  // Of the right ones.
  uint64_t deployments = 0;

  double merit() const { return right - wrong - 0.25 * static_cast<double>(deployments); }
};

std::string describe(const Recipe& recipe) {
  return fmt::format("{} ({:.1f} ms on the fastest host) every {:g} ms, at {} mips, within {:g} ms",
                     path_for(recipe.work, recipe.amount), to_milliseconds(recipe.real),
                     to_milliseconds(recipe.slot), recipe.mips, to_milliseconds(recipe.limit));
}

class Attacker {
 public:
  Attacker(Rig& rig, const Plan& plan) : rig_(rig), plan_(plan), random_(plan.seed) {
    if (plan.shared_hosts == 2) senders_.push_back(Role::kSecondSender);
  }

  Result<Outcome> run();

 private:
  Result<Speeds> gauge(Work work);
  // The median time to the reply, and the guest's own time for the work.
  Result<std::pair<Duration, Duration>> time_gauge(Work work, size_t amount);
  Result<> deploy_neighbours(const Speeds& speeds);
  Result<> deploy_beside(Role role, const std::optional<std::string>& seat, Work work);
  Result<Score> tune(const Speeds& speeds);
  Result<Score> search(const Speeds& speeds, const Span& span);
  Recipe recipe_for(const Speeds& speeds, const Span& span, Duration real) const;
  Result<Score> try_out(const Recipe& recipe, int frames);
  Result<> send_key(const Recipe& recipe, Outcome& outcome);
  Listener listener_for(const Recipe& recipe);
  std::string new_tenant() { return fmt::format("leak-key-{:06x}", random_() >> 40); }

  Rig& rig_;
  const Plan& plan_;
  std::mt19937_64 random_;
  std::vector<Role> senders_ = {Role::kSender};
};

Result<Outcome> Attacker::run() {
  const RealTime began = rig_.now();
  std::optional<std::pair<Speeds, Score>> best;
  for (const Work work : plan_.works) {
    const Result<Speeds> speeds = gauge(work);
    TERCET_TRY(speeds);
    TERCET_TRY(deploy_neighbours(*speeds));
    const Result<Score> score = tune(*speeds);
    TERCET_TRY(score);
    if (!best || score->merit() > best->second.merit()) best = {*speeds, *score};
    for (size_t role = 0; role < kRoles; ++role) rig_.stop(static_cast<Role>(role));
  }
  const auto& [speeds, score] = *best;
  TERCET_TRY(deploy_neighbours(speeds));
  Recipe recipe = score.recipe;
  recipe.holds = 2 * score.held >= score.right;
  Outcome outcome{.recipe = describe(recipe),
                  .slowest_host = speeds.slowest / speeds.fastest,
                  .tuning_s = to_seconds(rig_.now() - began)};
  plan_.on_progress("sending the key with " + outcome.recipe);
  TERCET_TRY(send_key(recipe, outcome));
  return outcome;
}

Result<Speeds> Attacker::gauge(Work work) {
  Speeds speeds{work};
  std::vector<std::pair<double, std::string>> rates;
  for (const std::string& host : plan_.seats) {
    TERCET_TRY(rig_.deploy({Role::kGauge, new_tenant(), {host}, kMipsPerCore, work}));
    const auto idle = time_gauge(work, 0);
    TERCET_TRY(idle);
    for (size_t amount = work == Work::kSlowCode ? 100 : 50'000;; amount *= 3) {
      const auto busy = time_gauge(work, amount);
      TERCET_TRY(busy);
      const Duration real = busy->first - idle->first;
      if (real < kGaugedWork) continue;
      rates.emplace_back(amount / to_seconds(real), host);
      speeds.instructions = to_seconds(busy->second) * kMipsPerCore * 1e6 / amount;
      break;
    }
    plan_.on_progress(
        fmt::format("{} does {} in a second", host, path_for(work, rates.back().first)));
  }
  rig_.stop(Role::kGauge);
  std::ranges::sort(rates, std::greater());
  for (const auto& [rate, host] : rates) speeds.fastest_first.push_back(host);
  speeds.fastest = rates.front().first;
  speeds.slowest = rates.back().first;
  return speeds;
}

Result<std::pair<Duration, Duration>> Attacker::time_gauge(Work work, size_t amount) {
  std::vector<std::pair<Duration, Duration>> times;
  while (times.size() < kTimings) {
    const RealTime asked = rig_.now();
    const auto reply = call(rig_, Role::kGauge, path_for(work, amount));
    TERCET_TRY(reply);
    if (!*reply) return fail("the guest that gauges a host does not answer");
    times.emplace_back((*reply)->received - asked, (*reply)->spent);
  }
  std::ranges::sort(times);
  return times[kTimings / 2];
}

Result<> Attacker::deploy_neighbours(const Speeds& speeds) {
  for (size_t at = 0; at < senders_.size(); ++at) {
    const auto seat = at < plan_.shared_hosts ? std::optional(speeds.fastest_first[at]) : std::nullopt;
    TERCET_TRY(deploy_beside(senders_[at], seat, speeds.work));
  }
  return deploy_beside(Role::kBystander, speeds.fastest_first.back(), Work::kSlowCode);
}

// The placement rule lets no two guests share two hosts, so it may refuse some choices.
Result<> Attacker::deploy_beside(Role role, const std::optional<std::string>& seat, Work work) {
  const uint32_t mips = role == Role::kBystander ? kMipsPerCore : kFastestClock;
  Result<> outcome = fail("the key attack needs seven hosts");
  const size_t needed = seat ? 2 : 3;
  for (size_t first = 0; !outcome && first + needed <= plan_.others.size(); ++first) {
    Deployment deployment{role, new_tenant(), {}, mips, work};
    if (seat) deployment.hosts.push_back(*seat);
    std::copy_n(plan_.others.begin() + first, needed, std::back_inserter(deployment.hosts));
    outcome = rig_.deploy(deployment);
  }
  return outcome;
}

Result<Score> Attacker::tune(const Speeds& speeds) {
  std::optional<Score> best;
  for (const Span& span : kSpans) {
    const Result<Score> score = search(speeds, span);
    TERCET_TRY(score);
    plan_.on_progress(fmt::format("{} right and {} wrong in {} deployments with {}", score->right,
                                  score->wrong, score->deployments, describe(score->recipe)));
    if (!best || score->merit() > best->merit()) best = *score;
  }
  return *best;
}

// With too little work no slot is late, and with too much the first one is. Any recipe that works
// lies between the two. If none does, the best is the most work with which no slot is late.
Result<Score> Attacker::search(const Speeds& speeds, const Span& span) {
  const auto scaled = [](Duration time, double by) {
    return std::chrono::duration_cast<Duration>(time * by);
  };
  Duration light = kLeastWork;
  Duration heavy = kMostWork;
  for (int halving = 0; halving < kHalvings; ++halving) {
    const Duration middle = scaled(light, std::sqrt(to_seconds(heavy) / to_seconds(light)));
    const Result<Score> glance = try_out(recipe_for(speeds, span, middle), kFramesOfAGlance);
    TERCET_TRY(glance);
    const bool is_heard = glance->right > glance->wrong;
    const bool is_heavy = glance->wrong > 1 || glance->deployments > 1;
    (is_heavy && !is_heard ? heavy : light) = middle;
    if (is_heard) break;
  }
  std::optional<Score> best;
  for (const double by : {1.0, 0.9, 1.1}) {
    const auto score = try_out(recipe_for(speeds, span, scaled(light, by)), kFramesOfATrial);
    TERCET_TRY(score);
    if (!best || score->merit() > best->merit()) best = *score;
  }
  return *best;
}

Recipe Attacker::recipe_for(const Speeds& speeds, const Span& span, Duration real) const {
  const Duration tick = plan_.tick;
  const auto amount_in = [&](Duration time) {
    return static_cast<size_t>(std::max(1.0, std::round(speeds.fastest * to_seconds(time))));
  };
  const Duration limit = std::chrono::duration_cast<Duration>(tick * span.limit);
  const double mips = amount_in(real) * speeds.instructions / to_seconds(limit) / span.fill / 1e6;
  // The sender may begin two ticks before the receiver, and then they share the host.
  const double slot = std::max(to_seconds(2 * tick + 2 * real),
                               1.2 * to_seconds(real) * speeds.fastest / speeds.slowest);
  return {.work = speeds.work,
          .real = real,
          .amount = amount_in(real),
          .push = amount_in(2 * tick + real),
          .mips = static_cast<uint32_t>(std::min<double>(std::ceil(mips), kFastestClock)),
          .limit = limit,
          .wait = span.wait * tick,
          .slot = tick * static_cast<int>(std::ceil(slot / to_seconds(tick)))};
}

// A throwaway tenant stands in for the earlier deployments with which an attacker would learn this.
Result<Score> Attacker::try_out(const Recipe& recipe, int frames) {
  Listener listener = listener_for(recipe);
  Score score{recipe};
  for (int played = 0; played < frames && score.wrong < score.right + 2; ++played) {
    // Too much work makes the first slots late, so those are never pushed.
    const size_t pushed = kTrialSlots / 2 + random_() % (kTrialSlots / 2);
    const Result<Listener::Frame> frame = listener.play(kTrialSlots, pushed);
    TERCET_TRY(frame);
    if (!frame->late_slot) continue;
    ++(frame->late_slot == pushed ? score.right : score.wrong);
    score.held += frame->late_slot == pushed && frame->was_held;
  }
  score.deployments = listener.deployments();
  return score;
}

Result<> Attacker::send_key(const Recipe& recipe, Outcome& outcome) {
  Listener listener = listener_for(recipe);
  Dialogue dialogue(random_(), recipe.holds ? kWidestDigitWithHolds : kWidestDigitWithoutHolds);
  const RealTime began = rig_.now();
  while (rig_.now() - began < plan_.length && outcome.key_bits < plan_.enough_bits.value_or(-1)) {
    const Dialogue::Turn turn = dialogue.next_turn();
    const Result<Listener::Frame> frame = listener.play(turn.slots, turn.pushed_slot);
    TERCET_TRY(frame);
    dialogue.hear(frame->late_slot, rig_.now() - began);
    ++outcome.frames;
    outcome.seconds = to_seconds(rig_.now() - began);
    outcome.key_bits = std::max<uint64_t>(outcome.key_bits, dialogue.key_bits());
    for (auto [bits, seconds] : {std::pair{128u, &outcome.seconds_to_128_bits},
                                 std::pair{256u, &outcome.seconds_to_256_bits}}) {
      if (outcome.key_bits < bits || *seconds) continue;
      *seconds = outcome.seconds;
      plan_.on_progress(fmt::format("{} bits of the key after {:.0f} s", bits, outcome.seconds));
    }
  }
  outcome.symbols_heard = dialogue.symbols_heard();
  outcome.symbols_right = dialogue.symbols_right();
  outcome.deployments = listener.deployments();
  outcome.moves = listener.moves();
  outcome.slips = listener.slips();
  outcome.bits = dialogue.bits();
  outcome.best_minute_bits = dialogue.bits_of_best_minute();
  return {};
}

Listener Attacker::listener_for(const Recipe& recipe) {
  return {rig_, recipe, {Role::kReceiver, new_tenant(), plan_.seats, recipe.mips, recipe.work},
          senders_, plan_.tick};
}

}  // namespace

Result<Outcome> attack(Rig& rig, const Plan& plan) { return Attacker(rig, plan).run(); }

std::string describe(const Outcome& outcome) {
  const auto when = [](const std::optional<double>& seconds) {
    return seconds ? fmt::format("after {:.0f} s", *seconds) : "never";
  };
  return fmt::format(
      "  tuned in {:.0f} s: {}; the slowest host has {:.0f}% of that speed\n"
      "  {:.0f} s, {} frames, {} symbols heard, {} right; {} slips, {} deployments, {} moves\n"
      "  {:.3f} bit/s; {:.0f} bits in the best minute, and {:.0f} in the whole trial\n"
      "  {} bits of the key were exactly right: 128 {}, 256 {}\n",
      outcome.tuning_s, outcome.recipe, 100 * outcome.slowest_host, outcome.seconds, outcome.frames,
      outcome.symbols_heard, outcome.symbols_right, outcome.slips, outcome.deployments,
      outcome.moves, outcome.bits / outcome.seconds, outcome.best_minute_bits, outcome.bits,
      outcome.key_bits, when(outcome.seconds_to_128_bits), when(outcome.seconds_to_256_bits));
}

}  // namespace tercet::key
