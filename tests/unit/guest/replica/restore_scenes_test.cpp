// What a partner that honours keys sees of a guest that dies at any moment, and is restored.
#include <absl/strings/str_split.h>

#include <deque>
#include <map>
#include <set>

#include "common/base/codec.h"
#include "driver.h"

namespace tercet::replica {
namespace {

// Each order is charged by a call of /authorize and one of /capture: see planner.c and cashier.c.
struct RestoreScene {
  const char* name;
  const char* env;
  std::vector<Sent> requests;
  std::string orders;  // The first letter of each.
  const char* guest = "planner";
};

Sent plan(const std::string& order) { return {"/plan", order}; }

RestoreScene many_orders(const char* name, const char* env, int count, int gap_ms) {
  RestoreScene scene{name, env, {}, std::string(count, 'N')};
  for (int at = 0; at < count; ++at)
    scene.requests.push_back(plan(fmt::format("{} N{}", 2000 + at * gap_ms, at)));
  return scene;
}

std::vector<RestoreScene> restore_scenes() {
  const Sent a = plan("2000 A"), job = plan("0 J"), health{"/health"}, swap{"/swap", "L"};
  // The original lives for 5 s. With a call open, its clock then stands until the restore.
  const Sent after_the_restore = plan("5100 A");
  const std::vector<Sent> out_of_order = {plan("3000 B"), a, plan("4000 C")};
  const std::vector<Sent> queue = {{"/", "A"}, {"/", "A"}, {"/", "B"}, {"/", "L"}};
  return {
      {"OrdersBetweenTimers",
       "",
       {a, plan("3000 B"), plan("4000 B"), health, plan("500 L"), plan("2500 M"), {"/slow"}},
       "ABBLM"},
      {"SwappedOrder", "", {a, swap}, "L"},
      {"LikeFirstCall", "TOKEN=1", {a, health, swap}, "L"},
      {"LikeFirstCallWithAKey", "TOKEN=2", {a, swap}, "L"},
      {"KeyDrawnAfterAFirstCall", "TOKEN=3", {a, health, swap}, "L"},
      {"FirstCallCarriesTheKeyToo", "TOKEN=4", {a, swap}, "L"},
      {"SecondCallHasAStamp", "TOKEN=1 STAMP=1", {a}, "A"},
      {"ResultNamesTheOrder", "TOKEN=1 NAMED=1", {a, health}, "R"},
      {"TokensOutOfOrder", "TOKEN=3 DATED=1", out_of_order, "ABC"},
      many_orders("AllKeysDrawnFirst", "AT_ONCE=1", 20, 0),
      many_orders("HundredTimers", "", 100, 10),
      {"TimersOutOfOrder", "", out_of_order, "ABC"},
      {"OneOrderAtATime", "SERIAL=1", out_of_order, "ABC"},
      {"TickThatDraws", "TICK=100 JITTER=1", {a}, "A"},
      {"BusyTick",
       "TICK=10 JITTER=100000",
       {plan("4000 A"), plan("4100 B"), plan("4200 C")},
       "ABC"},
      {"BusyTickDrawsAlike", "TICK=10 JITTER=100000 ALIKE=1", {plan("4000 A")}, "A"},
      {"DatedCallManyTicksAway", "TICK=10 DATED=1", {a}, "A"},
      {"DatedFirstCall", "DATED=1", {a}, "A"},
      {"DatedSecondCall", "DATED=2", {a}, "A"},
      {"SecondCallHasAnEarlierTime", "DATED=3", {a}, "A"},
      {"SecondCallHasTheDay", "DATED=4", {a, health}, "A"},
      {"LikeOrders", "", {a, plan("2500 A"), plan("0 A")}, "AAA"},
      {"LikeOrderAfterTheRestore", "RETRY=1", {after_the_restore, job, plan("500 A")}, "AAJ"},
      {"TimerDueInAJobsPoll", "WORK=50", {plan("130 A"), job}, "AJ"},
      {"JobGoesStraightOn", "RETRY=1 TICK=10", {job}, "J"},
      {"JobPolls", "RETRY=1 TICK=10 WORK=50", {after_the_restore, job, plan("500 A")}, "AAJ"},
      {"JobWaits", "RETRY=1 PAUSE=50", {after_the_restore, job, plan("500 A")}, "AAJ"},
      {"JobWaitsForADatedCall", "RETRY=1 PAUSE=30 DATED=2", {job}, "J"},
      {"TimerWaits", "PAUSE=30", {a, health}, "A"},
      {"LikeSecondCalls", "RETRY=1 BRIEF=1", {plan("0 J0"), plan("50 J1"), plan("500 J2")}, "JJJ"},
      {"LikeSecondCallsAfterAWait",
       "RETRY=1 BRIEF=1 PAUSE=30",
       {plan("0 J0"), plan("50 J1"), plan("500 J2")},
       "JJJ"},
      {"BillOfTheSecond", "PERIOD=1", {plan("2000 p")}, "p"},
      {"BillOfTheHour", "PERIOD=3600", {plan("2000 p"), health}, "p"},
      {"BillOfTheDay", "PERIOD=86400", {plan("2000 p")}, "p"},
      {"FirstCallNamesThePeriod", "PERIOD=1 EARLY=1", {plan("2000 p")}, "p"},
      {"LedgerBetweenDrawAndCall", "LEDGER=1 DATED=2 WORK=1", {a}, "A"},
      {"WaitingRequests", "", queue, "AABL", "cashier"},
      {"QueueInsideTheGuest", "ONE_BY_ONE=1", queue, "AABL", "cashier"},
      // These two never end, so they have no list of orders.
      {"TimerSetsItselfAgain", "AGAIN=300", {a}, ""},
      {"Sweeps", "SWEEP_NS=1000000000", {}, "", "cashier"},
  };
}

// It carries out one call for each key.
struct KeyedPartner {
  void receive(const Output& output) {
    const Call call = decode<Call>(output.payload).value();
    const Bytes step(call.request.target.substr(19));
    const ByteView body = call.request.body;
    EXPECT_EQ(calls.try_emplace(output.id, output.payload.view()).first->second,
              output.payload.view())
        << "call " << output.id << " was made again, as another";
    if (step != "slow") unanswered.push_back(output.id);
    if (step == "slow" || step == "token") return;
    const Bytes key = keys == 0
                          ? encode(call.key)
                          : Bytes(keys == 1 ? call.request.headers : body.substr(body.find('#')));
    const auto [first, is_new] = numbers_by_key.try_emplace(key, output.id);
    EXPECT_EQ(first->second, output.id) << "two calls have one key";
    if (is_new) charged[step].insert(body.empty() ? ' ' : body.front());
  }

  int keys;  // As the planner's KEYS, or zero for Tercet's own.
  std::map<uint64_t, Bytes> calls;
  std::map<Bytes, uint64_t> numbers_by_key;
  std::map<Bytes, std::multiset<char>> charged;
  std::deque<uint64_t> unanswered;
};

class RestoreScenes : public testing::TestWithParam<RestoreScene> {
 protected:
  static constexpr Duration kStep = 100ms;

  static Driver start(int keys, RestoredAs restored_as, ByteView state = {}) {
    GuestSpec spec = usual_spec(absl::StrSplit(GetParam().env, ' ', absl::SkipEmpty()));
    if (keys != 0) spec.env.insert(spec.env.end(), {fmt::format("KEYS={}", keys), "OWN_KEYS=1"});
    spec.format = test::tested_format();
    spec.allowed_calls = {"http://issuer.test"};
    spec.archive.value.restored_as = restored_as;
    if (!state.empty()) {
      spec.seed = "another";
      spec.born += 1h;
    }
    return {GetParam().guest, spec, state};
  }

  // A planner that waits drops what comes meanwhile, so a small scene has one result to a step.
  static void answer_oldest(Driver& guest, KeyedPartner& partner) {
    for (size_t left = 1 + GetParam().orders.size() / 6; left > 0 && !partner.unanswered.empty();
         --left) {
      guest.deliver(CallResult{partner.unanswered.front(), {200, "", "R"}});
      partner.unanswered.pop_front();
    }
  }

  static void run(Driver& guest, KeyedPartner& partner, Duration span) {
    const size_t before = guest.outputs_of(OutputKind::kCall).size();
    guest.run_for(span);
    const std::vector<Output> calls = guest.outputs_of(OutputKind::kCall);
    for (size_t at = before; at < calls.size(); ++at) partner.receive(calls[at]);
  }

  static bool is_done(KeyedPartner& partner) {
    return !GetParam().orders.empty() && partner.unanswered.empty() &&
           partner.charged["capture"].size() >= GetParam().orders.size();
  }

  // Its gateway sends the open calls again, as the original's would have after a move.
  static void expect_exact_continuation(Driver& original, KeyedPartner partner) {
    SCOPED_TRACE(fmt::format("keys {}, death at {} ms", partner.keys,
                             original.now().time_since_epoch() / 1ms));
    Driver copy =
        start(partner.keys, RestoredAs::kContinuation, original.replica().export_state().value());
    partner.unanswered.clear();
    for (const Output& output : copy.replica().open_outputs()) {
      if (output.kind == OutputKind::kCall) partner.receive(output);
    }
    for (int quiet_steps = 0; quiet_steps < 2 && copy.now() < VirtualTime(6s);
         quiet_steps += is_done(partner)) {
      answer_oldest(copy, partner);
      run(copy, partner, kStep);
    }
    ASSERT_FALSE(partner.calls.empty());
    EXPECT_EQ(partner.calls.rbegin()->first, partner.calls.size()) << "a call was lost";
    const std::multiset<char> orders(GetParam().orders.begin(), GetParam().orders.end());
    if (orders.empty()) return;
    EXPECT_EQ(partner.charged["authorize"], orders);
    EXPECT_EQ(partner.charged["capture"], orders);
  }
};

// It dies with a call open, with a result that it has yet to take, in the work that follows one,
// and once a second while it only waits.
TEST_P(RestoreScenes, ChargeOnceAsAContinuationWhereverTheOriginalDies) {
  for (int keys = 0; keys < (GetParam().guest == ByteView("planner") ? 3 : 2); ++keys) {
    Driver original = start(keys, RestoredAs::kNothing);
    KeyedPartner partner{keys};
    for (const Sent& request : GetParam().requests) original.send(request);
    if (GetParam().guest == ByteView("cashier")) expect_exact_continuation(original, partner);
    run(original, partner, 20ms);
    for (int steps = 0; steps < 50 && !HasFailure(); ++steps) {
      const bool is_at_work = !partner.unanswered.empty();
      if (is_at_work || steps % 10 == 0) expect_exact_continuation(original, partner);
      answer_oldest(original, partner);
      if (is_at_work) expect_exact_continuation(original, partner);
      run(original, partner, 20ms);
      if (is_at_work) expect_exact_continuation(original, partner);
      run(original, partner, kStep - 20ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, RestoreScenes, testing::ValuesIn(restore_scenes()),
                         [](const auto& scene) { return scene.param.name; });

}  // namespace
}  // namespace tercet::replica
