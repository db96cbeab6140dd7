#include "lab/key/attack.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "common/spec/spec.h"
#include "lab/key/dialogue.h"
#include "lab/key/frame_player.h"

namespace tercet::key {
namespace {

constexpr Duration kGaugedWork = 100ms;
constexpr size_t kTimings = 5;

// The search for a slot's work, as time on the fastest host.
constexpr Duration kLeastWork = 2ms;
constexpr Duration kMostWork = 32ms;
constexpr int kHalvings = 6;
constexpr size_t kTrialSlots = 12;
constexpr int kFramesOfAGlance = 3;
constexpr int kFramesOfATrial = 6;
constexpr int kMostForgivenFrames = 10;
constexpr Duration kBetweenReports = 1min;

// Where slips cost a wait and are few, each should say much. Where they are free, frames are short.
// Where they halve the receiver's speed, an hour has only a few, and a frame may take minutes.
constexpr unsigned kWidestDigitWithHalvings = 14;
constexpr unsigned kFirstDigitWithHalvings = 10;
constexpr unsigned kWidestDigitWithOverruns = 9;
constexpr unsigned kWidestDigitWithHolds = 7;
constexpr unsigned kWidestDigitWhenHiding = 6;
constexpr unsigned kWidestDigitWithoutHolds = 7;
// A seat is replaced if it is late on a tenth of a minute's steps.
constexpr double kHiddenShareOfSteps = 0.09;

// How much of the receiver's own time a slot's work takes. The more it takes, the more real time it
// may take with no overrun. The less, the more often the receiver can be slowed before its replies
// move to a later tick.
struct Span {
  double limit;  // In ticks: see Recipe.
  int wait;
  double fill;  // The share of the limit, unless that needs more than the fastest clock.
};
// Longest first. The longer the cluster's deadline, the more work it takes to miss it.
constexpr std::array kSpans = {Span{6.25, 6, 0.9}, Span{4.25, 4, 0.9},  Span{2.25, 2, 0.9},
                               Span{1.25, 1, 0.9}, Span{1.25, 1, 0.3},  Span{1, 0, 0.9},
                               Span{0.25, 0, 0.9}, Span{0.25, 0, 0.001}};

struct Speeds {
  std::vector<std::string> fastest_first;
  double fastest = 0;  // In amounts a second.
  double slowest = 0;
  double instructions = 0;  // In one amount.
};

struct Score {
  Recipe recipe;
  int right = 0;
  int wrong = 0;
  int deployments = 0;
  int moves = 0;
  int slips = 0;
  bool was_halved = false;

  // Slips are what runs out, and a deployment costs several.
  std::tuple<bool, bool, double> merit() const {
    // A halved receiver has only a few digits an hour, so any sound recipe that spares it is
    // better.
    const bool lasts = !was_halved && right - wrong >= kFramesOfATrial - 1;
    // Each doubling of its clock that a halved receiver can still ask for is worth another digit.
    const double doublings =
        was_halved ? std::floor(std::log2(1.0 * kFastestClock / recipe.mips)) : 0;
    return {right > wrong, lasts, right - wrong + doublings - 0.1 * (slips + 3 * deployments)};
  }
  bool is_clear() const { return 2 * (right - wrong) >= kFramesOfATrial; }
  // Each late slot cost about one slip, so the receiver is not being slowed.
  bool is_clean() const { return deployments == 1 && 2 * slips <= 3 * (right + wrong); }
};

std::string describe(const Recipe& recipe) {
  return fmt::format(
      "{} ({:.1f} ms on the fastest host) every {:g} ms, at {} mips, within {:g} ms{}{}",
      path_for(recipe.work, recipe.amount), to_milliseconds(recipe.real),
      to_milliseconds(recipe.slot), recipe.mips, to_milliseconds(recipe.limit),
      recipe.holds ? ", heeding only holds" : "",
      recipe.slots_a_minute ? fmt::format(", {} slots a minute", *recipe.slots_a_minute) : "");
}

class Attacker {
 public:
  Attacker(Rig& rig, const AttackPlan& plan) : rig_(rig), plan_(plan), random_(plan.seed) {
    if (plan.shared_hosts == 2) senders_.push_back(SpyRole::kSecondSender);
  }

  Result<AttackResult> run();

 private:
  Result<Speeds> gauge();
  // The median time to the reply, and the guest's own time for the work.
  Result<std::pair<Duration, Duration>> time_gauge(size_t amount);
  Result<> deploy_neighbours(const Speeds& speeds);
  Result<> deploy_beside(SpyRole role, const std::optional<std::string>& seat);
  Result<Score> tune(const Speeds& speeds);
  Result<Score> search(const Speeds& speeds, const Span& span, bool holds);
  Recipe recipe_for(const Speeds& speeds, const Span& span, Duration real, bool holds) const;
  Result<Score> try_out(const Recipe& recipe, int frames);
  Result<> send_key(const Recipe& recipe, Dialogue dialogue, AttackResult& outcome);
  FramePlayer player_for(const Recipe& recipe);
  std::string new_tenant() { return fmt::format("leak-key-{:06x}", random_() >> 40); }

  Rig& rig_;
  const AttackPlan& plan_;
  std::mt19937_64 random_;
  std::vector<SpyRole> senders_ = {SpyRole::kSender};
  size_t others_in_use_ = 0;  // The senders are on so many of the first of the plan's other hosts.
};

Result<AttackResult> Attacker::run() {
  const RealTime began = rig_.now();
  const Result<Speeds> gauged = gauge();
  TERCET_TRY(gauged);
  const Speeds& speeds = *gauged;
  TERCET_TRY(deploy_neighbours(speeds));
  const Result<Score> best = tune(speeds);
  TERCET_TRY(best);
  const Score& score = *best;

  Recipe recipe = score.recipe;
  unsigned widest = kWidestDigitWithoutHolds;
  if (recipe.holds) widest = score.is_clean() ? kWidestDigitWithHolds : kWidestDigitWithOverruns;
  // A seat that overruns is replaced however seldom it is late. And long frames would take too long
  // to hide, so it is better to use up the tenant's ration of replacements.
  if (recipe.holds && score.is_clean() && !score.was_halved && plan_.shared_hosts < 2) {
    const double late_steps = std::ceil(to_seconds(recipe.real) / to_seconds(plan_.tick) *
                                        speeds.fastest / speeds.slowest);
    recipe.slots_a_minute = kHiddenShareOfSteps * (1min / plan_.tick) / late_steps;
    widest = kWidestDigitWhenHiding;
  }
  if (score.was_halved) widest = kWidestDigitWithHalvings;
  Dialogue dialogue = score.was_halved ? Dialogue(random_(), widest, kFirstDigitWithHalvings)
                                       : Dialogue(random_(), widest);
  AttackResult outcome{.recipe = describe(recipe),
                       .slowest_host = speeds.slowest / speeds.fastest,
                       .tuning_s = to_seconds(rig_.now() - began)};
  plan_.on_progress("sending the key with " + outcome.recipe);
  TERCET_TRY(send_key(recipe, std::move(dialogue), outcome));
  return outcome;
}

Result<Speeds> Attacker::gauge() {
  const Computation work = plan_.work;
  Speeds speeds;
  std::vector<std::pair<double, std::string>> rates;
  for (const std::string& host : plan_.seats) {
    TERCET_TRY(rig_.deploy({SpyRole::kGauge, new_tenant(), {host}, kMipsPerCore}));
    const auto idle = time_gauge(0);
    TERCET_TRY(idle);
    for (size_t amount = work == Computation::kSlowCode ? 100 : 50'000;; amount *= 3) {
      const auto busy = time_gauge(amount);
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
  rig_.stop(SpyRole::kGauge);
  std::ranges::sort(rates, std::greater());
  for (const auto& [rate, host] : rates) speeds.fastest_first.push_back(host);
  speeds.fastest = rates.front().first;
  speeds.slowest = rates.back().first;
  return speeds;
}

Result<std::pair<Duration, Duration>> Attacker::time_gauge(size_t amount) {
  std::vector<std::pair<Duration, Duration>> times;
  while (times.size() < kTimings) {
    const RealTime asked = rig_.now();
    const auto reply = call(rig_, SpyRole::kGauge, path_for(plan_.work, amount));
    TERCET_TRY(reply);
    if (!*reply) return fail("the guest that gauges a host does not answer");
    times.emplace_back((*reply)->received - asked, (*reply)->spent);
  }
  std::ranges::sort(times);
  return times[kTimings / 2];
}

Result<> Attacker::deploy_neighbours(const Speeds& speeds) {
  for (size_t at = 0; at < senders_.size(); ++at) {
    const auto seat =
        at < plan_.shared_hosts ? std::optional(speeds.fastest_first[at]) : std::nullopt;
    TERCET_TRY(deploy_beside(senders_[at], seat));
  }
  return deploy_beside(SpyRole::kBystander, speeds.fastest_first.back());
}

// The placement rule lets no two guests share two hosts, so it may refuse some choices. The
// bystander keeps off the senders' hosts if it can: held up there, it would lengthen the deadline.
Result<> Attacker::deploy_beside(SpyRole role, const std::optional<std::string>& seat) {
  const uint32_t mips = role == SpyRole::kBystander ? kMipsPerCore : kFastestClock;
  Result<> outcome = fail("the key attack needs seven hosts");
  const size_t needed = seat ? 2 : 3;
  const size_t others = plan_.others.size();
  const size_t skipped = role == SpyRole::kBystander ? others_in_use_ : 0;
  for (size_t first = skipped; !outcome && needed <= others && first < skipped + others; ++first) {
    SpyDeployment deployment{role, new_tenant(), {}, mips};
    if (seat) deployment.hosts.push_back(*seat);
    for (size_t at = first; at < first + needed; ++at) {
      deployment.hosts.push_back(plan_.others[at % others]);
    }
    outcome = rig_.deploy(deployment);
    others_in_use_ = first + needed;
  }
  return outcome;
}

// On noisy machines many a late reply is no slip, and to heed those makes every recipe look too
// heavy. But a lone slip's hold is too short to hear, so single late replies are tried first.
Result<Score> Attacker::tune(const Speeds& speeds) {
  const RealTime end = rig_.now() + plan_.tuning;
  std::optional<Score> best;
  for (const Span& span : kSpans) {
    bool was_heard = false;
    for (const bool holds : {false, true}) {
      const Result<Score> score = search(speeds, span, holds);
      TERCET_TRY(score);
      plan_.on_progress(fmt::format("{} right and {} wrong, for {} slips and {} deployments: {}",
                                    score->right, score->wrong, score->slips, score->deployments,
                                    describe(score->recipe)));
      // Of two that do equally well, the shorter has more slots in a second.
      if (!best || score->merit() >= best->merit()) best = *score;
      was_heard = was_heard || score->right > score->wrong;
      if (score->is_clear()) break;
    }
    // Below a span that is too short to be heard, the others are too.
    if (best->right > best->wrong && (!was_heard || rig_.now() > end)) break;
  }
  return *best;
}

// With too little work no slot is late, and with too much the first one is. Any recipe that works
// lies between the two. If none does, the best is the most work with which no slot is late.
Result<Score> Attacker::search(const Speeds& speeds, const Span& span, bool holds) {
  const auto scaled = [](Duration time, double by) {
    return std::chrono::duration_cast<Duration>(time * by);
  };
  Duration light = std::max(kLeastWork, scaled(plan_.tick, span.limit / 2));
  Duration heavy = std::max(kMostWork, scaled(plan_.tick, span.limit * 2));
  for (int halving = 0; halving < kHalvings; ++halving) {
    const Duration middle = scaled(light, std::sqrt(to_seconds(heavy) / to_seconds(light)));
    const Result<Score> glance = try_out(recipe_for(speeds, span, middle, holds), kFramesOfAGlance);
    TERCET_TRY(glance);
    const bool is_heard = glance->right > glance->wrong;
    const bool is_heavy = glance->wrong > 1 || glance->deployments > glance->moves + 1;
    (is_heavy && !is_heard ? heavy : light) = middle;
    if (is_heard) break;
  }
  std::optional<Score> best;
  for (const double by : {1.0, 0.9, 0.8, 1.1}) {
    const auto score = try_out(recipe_for(speeds, span, scaled(light, by), holds), kFramesOfATrial);
    TERCET_TRY(score);
    if (!best || score->merit() > best->merit()) best = *score;
  }
  return *best;
}

Recipe Attacker::recipe_for(const Speeds& speeds, const Span& span, Duration real,
                            bool holds) const {
  const Duration tick = plan_.tick;
  const auto amount_in = [&](Duration time) {
    return static_cast<size_t>(std::max(1.0, std::round(speeds.fastest * to_seconds(time))));
  };
  const Duration limit = std::chrono::duration_cast<Duration>(tick * span.limit);
  const double mips = amount_in(real) * speeds.instructions / to_seconds(limit) / span.fill / 1e6;
  // The sender may begin two ticks before the receiver, and then they share the host.
  const double slot = std::max(to_seconds(2 * tick + 2 * real),
                               1.2 * to_seconds(real) * speeds.fastest / speeds.slowest);
  return {.work = plan_.work,
          .real = real,
          .amount = amount_in(real),
          .push = amount_in(2 * tick + real),
          .mips = static_cast<uint32_t>(std::min<double>(std::ceil(mips), kFastestClock)),
          .limit = limit,
          .wait = span.wait * tick,
          .slot = tick * static_cast<int>(std::ceil(slot / to_seconds(tick))),
          .holds = holds};
}

// A throwaway tenant stands in for the earlier deployments with which an attacker would learn this.
Result<Score> Attacker::try_out(const Recipe& recipe, int frames) {
  FramePlayer player = player_for(recipe);
  Score score{recipe};
  // Each deployment lengthens the holds, so a recipe that only wears receivers out is given up
  // early.
  const auto is_hopeless = [&] {
    return score.wrong >= score.right + 2 ||
           std::cmp_greater(player.deployments(), 2 * score.right + 1 + player.moves());
  };
  // A move spoils a frame, but the tenant's ration of those runs out.
  const auto forgiven_frames = [&] { return std::min<int>(player.moves(), kMostForgivenFrames); };
  for (int played = 0; played < frames + forgiven_frames() && !is_hopeless(); ++played) {
    // Too much work makes the first slots late, so those are never pushed.
    const size_t pushed = kTrialSlots / 2 + random_() % (kTrialSlots / 2);
    const Result<FramePlayer::Frame> frame = player.play(kTrialSlots, pushed);
    TERCET_TRY(frame);
    if (!frame->late_slot) continue;
    ++(frame->late_slot == pushed ? score.right : score.wrong);
  }
  score.deployments = static_cast<int>(player.deployments());
  score.moves = static_cast<int>(player.moves());
  score.was_halved = player.was_halved();
  score.slips = static_cast<int>(player.slips());
  return score;
}

Result<> Attacker::send_key(const Recipe& recipe, Dialogue dialogue, AttackResult& outcome) {
  FramePlayer player = player_for(recipe);
  const RealTime began = rig_.now();
  RealTime reported = began;
  while (rig_.now() - began < plan_.length && outcome.key_bits < plan_.enough_bits.value_or(-1)) {
    const Dialogue::Turn turn = dialogue.next_turn();
    const Result<FramePlayer::Frame> frame = player.play(turn.slots, turn.pushed_slot);
    TERCET_TRY(frame);
    dialogue.hear(frame->late_slot, rig_.now() - began);
    ++outcome.frames;
    outcome.seconds = to_seconds(rig_.now() - began);
    outcome.key_bits = std::max<uint64_t>(outcome.key_bits, dialogue.key_bits());
    if (player.deployments() == 1) outcome.first_deployment_bits = outcome.key_bits;
    for (auto [bits, seconds] : {std::pair{128u, &outcome.seconds_to_128_bits},
                                 std::pair{256u, &outcome.seconds_to_256_bits}}) {
      if (outcome.key_bits < bits || *seconds) continue;
      *seconds = outcome.seconds;
      plan_.on_progress(fmt::format("{} bits of the key after {:.0f} s", bits, outcome.seconds));
    }
    if (rig_.now() - reported < kBetweenReports) continue;
    reported = rig_.now();
    plan_.on_progress(fmt::format(
        "{:.0f} s: {} bits of the key, from {} symbols and {} deployments", outcome.seconds,
        dialogue.key_bits(), dialogue.symbols_heard(), player.deployments()));
  }
  outcome.symbols_heard = dialogue.symbols_heard();
  outcome.symbols_right = dialogue.symbols_right();
  outcome.deployments = player.deployments();
  outcome.moves = player.moves();
  outcome.slips = player.slips();
  outcome.bits = dialogue.bits();
  outcome.best_minute_bits = dialogue.bits_of_best_minute();
  return {};
}

FramePlayer Attacker::player_for(const Recipe& recipe) {
  return {rig_,
          recipe,
          {SpyRole::kReceiver, new_tenant(), plan_.seats, recipe.mips},
          senders_,
          plan_.tick};
}

}  // namespace

Result<AttackResult> attack(Rig& rig, const AttackPlan& plan) { return Attacker(rig, plan).run(); }

std::string describe(const AttackResult& outcome) {
  const auto when = [](const std::optional<double>& seconds) {
    return seconds ? fmt::format("after {:.0f} s", *seconds) : "never";
  };
  return fmt::format(
      "  tuned in {:.0f} s: {}; the slowest host has {:.0f}% of that speed\n"
      "  {:.0f} s, {} frames, {} symbols heard, {} right; {} slips, {} deployments, {} moves\n"
      "  {:.3f} bit/s; {:.0f} bits in the best minute, and {:.0f} in the whole trial\n"
      "  {} bits of the key were exactly right, {} from the first deployment: 128 {}, 256 {}\n",
      outcome.tuning_s, outcome.recipe, 100 * outcome.slowest_host, outcome.seconds, outcome.frames,
      outcome.symbols_heard, outcome.symbols_right, outcome.slips, outcome.deployments,
      outcome.moves, outcome.bits / outcome.seconds, outcome.best_minute_bits, outcome.bits,
      outcome.key_bits, outcome.first_deployment_bits, when(outcome.seconds_to_128_bits),
      when(outcome.seconds_to_256_bits));
}

}  // namespace tercet::key
