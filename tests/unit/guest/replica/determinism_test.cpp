// The property that replication rests on: what a replica does follows from its deliveries alone.
#include <functional>
#include <random>
#include <span>

#include "common/base/codec.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using Random = std::mt19937_64;
using MakeInput = std::function<Bytes(Random&)>;

constexpr int kTrials = 50;
constexpr int kCheckpoints = 6;

// Up to `most`, with each order of magnitude about as likely as any other.
uint64_t any_scale(Random& random, uint64_t most) {
  return random() % ((most >> random() % 20) + 1);
}

struct Batch {
  VirtualTime time;
  SharedBytes inputs;
};

// What the log tells every replica between one checkpoint and the next.
struct Stretch {
  std::vector<Batch> batches;
  VirtualTime end;
  Duration skip;
  std::optional<GuestSpec> upgrade;  // At its end.
  bool force = false;
};

struct History {
  std::vector<Output> outputs;
  std::vector<Digest> hashes;
};

std::vector<Stretch> make_log(Random& random, const MakeInput& make_input) {
  std::vector<Stretch> log(kCheckpoints);
  VirtualTime time;
  for (Stretch& stretch : log) {
    for (int batches = random() % 12; batches > 0; --batches) {
      Bytes inputs;
      for (int count = 1 + random() % 4; count > 0; --count) inputs += make_input(random);
      time += 1ns * any_scale(random, 8'000'000);
      stretch.batches.push_back({time, SharedBytes(std::move(inputs))});
    }
    stretch.end = time += 1ns * any_scale(random, 8'000'000);
    stretch.skip = random() % 4 == 0 ? 1s : 0s;
    time += stretch.skip;
  }
  return log;
}

// Follows a log. With `chaos`, it does so as a host at its most erratic would, on either engine.
class Follower {
 public:
  Follower(const std::string& guest, const GuestSpec& spec, Random* chaos)
      : driver_(program_named(guest, chaos && (*chaos)() % 2 == 0), spec, {}), chaos_(chaos) {}

  // It is also restored just after some of `expected`, when the state is at its most delicate.
  History follow(const std::vector<Stretch>& log, std::span<const Output> expected = {}) {
    expected_ = expected;
    for (const Stretch& stretch : log) {
      for (const Batch& batch : stretch.batches) {
        if (chaos_) wander(batch.time);
        driver_.replica().deliver(++last_batch_, batch.time, batch.inputs);
      }
      if (chaos_) wander(stretch.end);
      reach(stretch.end);
      history_.hashes.push_back(checkpoint());
      if (stretch.upgrade) driver_.order_upgrade(*stretch.upgrade, stretch.end, stretch.force);
      driver_.replica().skip_to(stretch.end + stretch.skip);
      reached_ = stretch.end;
    }
    return history_;
  }

 private:
  // Stops at any horizons up to `latest`, in any order, and not always at a horizon.
  void wander(VirtualTime latest) {
    Random& random = *chaos_;
    for (; !expected_.empty() && expected_[0].at < latest; expected_ = expected_.subspan(1)) {
      if (random() % (expected_[0].kind == OutputKind::kLog ? 1000 : 10) != 0) continue;
      reach(expected_[0].at + 1ns);
      if (!is_half_undone_) driver_.restore();
    }
    while (random() % 4 != 0) {
      const VirtualTime horizon = latest - 1ns * any_scale(random, (latest - reached_).count());
      if (random() % 3 == 0) {
        run(horizon, any_scale(random, 100'000));
      } else {
        reach(horizon);
        if (random() % 8 == 0 && !is_half_undone_) checkpoint();
      }
    }
  }

  Digest checkpoint() { return chaos_ && (*chaos_)() % 2 ? driver_.restore() : driver_.snapshot(); }

  void reach(VirtualTime horizon) {
    while (!run(horizon, chaos_ ? any_scale(*chaos_, 1'000'000) : UINT64_MAX)) continue;
  }

  bool run(VirtualTime horizon, uint64_t budget) {
    std::vector<Output>& outputs = history_.outputs;
    const size_t old = outputs.size();
    Replica& replica = driver_.replica();
    const bool takes_a_step = budget > 0 && replica.next_activity().value_or(horizon) < horizon;
    const uint64_t counted = replica.instructions();
    const bool reached = replica.run(horizon, budget, outputs);
    if (takes_a_step) is_half_undone_ = !reached && replica.instructions() - counted < budget;
    for (size_t i = old; i < outputs.size(); ++i) {
      EXPECT_LT(outputs[i].at, horizon);
      EXPECT_GE(outputs[i].at, i == 0 ? reached_ : std::max(reached_, outputs[i - 1].at));
    }
    return reached;
  }

  Driver driver_;
  Random* chaos_;
  std::span<const Output> expected_;
  Index last_batch_ = 0;
  VirtualTime reached_;
  // It has stopped between two slices of undoing a crash, which is no state to save. An earlier
  // horizon then still counts as reached, but a host saves only at the latest that it has given.
  bool is_half_undone_ = false;
  History history_;
};

void expect_determinism(const std::string& guest, GuestSpec spec, const MakeInput& make_input,
                        const std::function<void(Random&, Stretch&)>& adorn = {}) {
  spec.key_limit = 10;
  for (int trial = 0; trial < kTrials; ++trial) {
    // New cases in every run. --gtest_random_seed repeats one.
    const int seed = testing::UnitTest::GetInstance()->random_seed();
    SCOPED_TRACE(fmt::format("--gtest_random_seed={}, trial {}", seed, trial));
    Random random(seed * kTrials + trial);
    spec.mips = 20 + random() % 200;
    spec.keys_in_memory = {static_cast<uint32_t>(trial % 2 * (1 + trial % 7))};
    std::vector<Stretch> log = make_log(random, make_input);
    for (Stretch& stretch : log) {
      if (adorn) adorn(random, stretch);
    }
    const History calm = Follower(guest, spec, nullptr).follow(log);
    const History erratic = Follower(guest, spec, &random).follow(log, calm.outputs);
    ASSERT_TRUE(calm.outputs == erratic.outputs);
    ASSERT_TRUE(calm.hashes == erratic.hashes);
  }
}

std::string any_key(Random& random) {
  const uint32_t number = random() % 30;
  if (number < 10) return "";
  return number < 20 ? std::to_string(number) : uuid_at(VirtualTime(1s * (number % 3)), number);
}

Bytes any_command(Random& random) {
  static const std::vector<std::string> kCommands = {
      "/count",      "/hold",        "/hold",           "/release",   "/now",
      "/random",     "/burn/50000",  "/sleep/700000",   "/print/300", "/call",
      "/large/9000", "/reply-to/11", "/allocate/200000"};
  if (random() % 8 == 0) return encode(Input(CallResult{random() % 6, {200, "", "result"}}));
  if (random() % 6 == 0)
    return encode(Sent{"/hold", "", std::to_string(100 + random() % 8)}.input());
  const std::string target = random() % 300 == 0 ? "/trap" : kCommands[random() % kCommands.size()];
  return encode(Sent{target, "http://issuer.test/", any_key(random)}.input());
}

Bytes any_payment(Random& random) {
  const char* targets[] = {"/transfer", "/authorize", "/capture", "/void", "/refund"};
  const std::string body = fmt::format(
      R"({{"from":1,"to":2,"account":3,"merchant":4,"payment":{},"amount":{},"work":{}}})",
      random() % 10, random() % 3, random() % 2 * 30'000);
  return encode(Sent{targets[random() % 5], body, any_key(random)}.input());
}

TEST(Determinism, HoldsForAGuestThatUsesEveryHostCall) {
  expect_determinism("puppet", usual_spec(), any_command);
}

TEST(Determinism, HoldsForAGuestWithTimers) {
  expect_determinism("puppet", usual_spec({"TIMEOUT_NS=300000"}), any_command);
}

Bytes any_command_or_crash(Random& random) {
  if (random() % 6 != 0) return any_command(random);
  if (random() % 2 == 0) return encode(Sent{random() % 2 ? "/release" : "/append/5000"}.input());
  return encode(
      Sent{"/trap", random() % 6 ? "after a mess" : "after a call", any_key(random)}.input());
}

TEST(Determinism, HoldsAcrossCrashesAndRestarts) {
  GuestSpec spec = usual_spec({"TIMEOUT_NS=3000000"});
  spec.restart_on_crash = true;
  expect_determinism("puppet", spec, any_command_or_crash);
}

TEST(Determinism, HoldsAcrossUpgrades) {
  const auto any_upgrade = [](Random& random, Stretch& stretch) {
    const char* parts[] = {"", "", "call", "sleep", "call,mess,trap"};
    stretch.force = random() % 2 == 0;
    GuestSpec& next =
        stretch.upgrade.emplace(usual_spec({fmt::format("START={}", parts[random() % 5]),
                                            fmt::format("SAVE={}", parts[random() % 5])}));
    next.module = random() % 8 == 0 ? "probe" : "puppet";
    next.mips = 20 + random() % 200;
    next.memory_mib = 1 + random() % 8;
    next.data_mib = 1 + random() % 4;
    next.key_limit = 5 + random() % 2 * 100'000;
  };
  GuestSpec spec = usual_spec({"SAVE="});
  spec.memory_mib = 3;
  spec.data_mib = 1;
  expect_determinism("puppet", spec, any_command_or_crash, any_upgrade);
}

TEST(Determinism, HoldsForPayments) { expect_determinism("payments", usual_spec(), any_payment); }

TEST(Determinism, HoldsForAGuestThatNeverWaits) {
  expect_determinism("spinner", usual_spec(), any_payment);
}

TEST(Determinism, HoldsForRust) {
  expect_determinism("rates", usual_spec({"SOURCE=http://rates.test"}), any_command);
}

}  // namespace
}  // namespace tercet::replica
