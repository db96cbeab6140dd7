#include "controller/policy/replacement_policy.h"

#include "common/base/overloaded.h"
#include "controller/policy/host_ranking.h"
#include "controller/policy/preemption.h"
#include "unit/controller/policy/paper_cluster.h"

namespace tercet::controller {
namespace {

using enum ReplicaState;
using namespace seat_action;

// A guest on h1 to h3, and the spare hosts h4 and h5, of which h4 is the emptier.
struct Shop : PaperCluster {
  Shop() : PaperCluster(5) {
    for (const int number : {6, 7}) set_host(number, 1);
    add_guest({5, 6, 7}, "other");
  }

  void seat(int number, ReplicaState state, Duration lasted = 0s) {
    report(guest, number, state, lasted);
  }
  // On h4, for the seat on h1.
  void learner(ReplicaState state, Duration lasted = 0s) {
    add_learner(guest, 4, 1);
    report(guest, 4, state, lasted);
  }
  void spend(const ReplacementBudget::Account& account) {
    for (int n = 0; n < ReplacementBudget::kBurst; ++n) budget.charge(account, now);
  }
  void drain(int number) {
    draining = {host(number)};
    history.learner_added_at = now - 3s;
  }
  void late(int number) {
    guest.report->replicas.push_back({.host = host(number), .state = kVoting, .late = true});
  }
  void spend_draws(const Tenant& tenant, size_t its_guests = 1, GuestId by = GuestId{999}) {
    for (int n = 0; n < DrawRation::kBurst; ++n) {
      budget.charge_for_a_late_seat(tenant, its_guests, by, now);
    }
  }
  void storm() {
    for (int number = 10; number < 19; ++number) set_host(number, 1);
    for (const int n : {10, 13, 16}) report(add_guest({n, n + 1, n + 2}, /*tenant=*/""), n, kSlow);
    report(guests.rbegin()->second, 17, kSlow);
    for (const int n : {10, 13, 16, 17}) strain(n);
  }
  void storm_of_tenants() {
    for (int number = 10; number < 22; ++number) set_host(number, 1);
    for (const int n : {10, 13, 16, 19}) {
      report(add_guest({n, n + 1, n + 2}, fmt::format("tenant{}", n)), n, kSlow);
      strain(n);
    }
  }
  void strain(int number) { status_of(host(number)).load.strained_at = now; }
  void pause_in_a_storm() {
    storm();
    strain(1);
    seat(1, kDown);
  }
  void hang(int number, Duration lasted = 2s) {
    status_of(host(number)).leaving = true;
    status_of(host(number)).leaving_changed_at = now - lasted;
  }
  void vacate_h1() { guest.record.assignment.seats[0].address.clear(); }

  Guest& guest = add_guest({1, 2, 3});
  ReplacementHistory history;
  ReplacementBudget budget;
};

std::string describe(const SeatAction& action) {
  static constexpr std::array kNeeds{"nothing", "late",   "planned", "slow",
                                     "stuck",   "silent", "awaited", "down"};
  const auto of = [](const SeatNeed& wanted) {
    return fmt::format("{} {}", kNeeds.at(static_cast<size_t>(wanted.need)), wanted.seat);
  };
  return std::visit<std::string>(
      Overloaded{
          [](const Wait&) { return "wait"; }, [](const FinishStart&) { return "finish start"; },
          [](const Retire&) { return "retire"; }, [](const RecordChange&) { return "record"; },
          [](const RaceLearner&) { return "race"; },
          [](const OvertakeLearner&) { return "overtake"; },
          [](const MoveFreshSeat& move) { return move.from.value + " to " + move.to.value; },
          [](const Reinstate& back) { return "reinstate " + back.seat.value; },
          [&](const AddLearner& add) {
            return fmt::format("{} for {}{}", add.host, of(add.serves),
                               add.vacates ? ", vacated" : "");
          },
          [](const RetargetLearner& to) { return "retarget to " + to.seat.value; },
          [](const PromoteLearner&) { return "promote"; },
          [](const DropLearner&) { return "drop"; },
          [](const KeepAsStandby&) { return "keep as standby"; },
          [&](const SeekRoom& seek) { return "room for " + of(seek.wanted); }},
      action);
}

struct Row {
  const char* given;
  const char* action;
  void (*arrange)(Shop&);
};

void expect(std::initializer_list<Row> rows) {
  for (const Row& row : rows) {
    Shop shop;
    row.arrange(shop);
    const SeatAction action = decide_seats(shop.observe(), shop.guest, shop.history, shop.budget);
    EXPECT_EQ(describe(action), row.action) << "given " << row.given;
  }
}

// clang-format off

TEST(ReplacementPolicy, LeavesAndAvoidsAHostWhoseDiskHangs) {
  expect({
      {"an idle seat",        "h4 for slow h1",    [](Shop& s) { s.hang(1); }},
      {"a paused guest",      "h4 for awaited h1", [](Shop& s) { s.hang(1); s.seat(1, kCatchingUp); s.guest.report->state = GuestState::kPaused; }},
      {"for a moment",        "wait",              [](Shop& s) { s.hang(1, 1s); }},
      {"two",                 "h4 for slow h1",    [](Shop& s) { s.hang(1, 250ms); s.hang(2, 250ms); }},
      {"all three",           "wait",              [](Shop& s) { for (int n : {1, 2, 3}) s.hang(n); s.guest.report->state = GuestState::kPaused; }},
      {"the last to recover", "wait",              [](Shop& s) { s.hang(1, 1min); s.status_of(s.host(2)).leaving_changed_at = s.now; }},
      {"paused, every spare", "room for awaited h1", [](Shop& s) { for (int n : {1, 4, 5, 6, 7}) s.hang(n); s.guest.report->state = GuestState::kPaused; }},
      {"a spare",             "h5 for down h1",    [](Shop& s) { s.hang(4); s.seat(1, kDown); }},
      {"every spare",         "room for slow h1",  [](Shop& s) { for (int n : {1, 4, 5, 6, 7}) s.hang(n); }},
  });
}

TEST(ReplacementPolicy, AddsALearnerByHowBadASeatIs) {
  expect({
      {"all vote",            "wait",              [](Shop&) {}},
      {"down",                "h4 for down h1",    [](Shop& s) { s.seat(1, kDown); }},
      {"an old report",       "wait",              [](Shop& s) { s.seat(1, kDown); ++s.guest.record.assignment.version; }},
      {"no log",              "wait",              [](Shop& s) { s.seat(1, kDown); s.guest.report->state = GuestState::kRecovering; }},
      {"catching up",         "wait",              [](Shop& s) { s.seat(1, kCatchingUp, 1min); }},
      {"stalled",             "h4 for stuck h1",   [](Shop& s) { s.seat(1, kStalled); }},
      {"slow for a moment",   "wait",              [](Shop& s) { s.seat(1, kSlow, 49ms); }},
      {"slow",                "h4 for slow h1",    [](Shop& s) { s.seat(1, kSlow, 50ms); }},
      {"two slow",            "wait",              [](Shop& s) { s.seat(1, kSlow, 999ms); s.seat(2, kSlow); }},
      {"two slow for long",   "h4 for slow h1",    [](Shop& s) { s.seat(1, kSlow, 1s); s.seat(2, kSlow); }},
      {"all slow",            "wait",              [](Shop& s) { for (int n : {1, 2, 3}) s.seat(n, kSlow, 1min); }},
      {"slow and down",       "h4 for down h2",    [](Shop& s) { s.seat(1, kSlow, 1s); s.seat(2, kDown); }},
      {"only unheard",        "wait",              [](Shop& s) { s.status_of(s.host(1)).overdue = true; }},
      {"slow and unheard",    "h4 for silent h1",  [](Shop& s) { s.status_of(s.host(1)).overdue = true; s.seat(1, kSlow, 50ms); }},
      {"draining",            "h4 for planned h1", [](Shop& s) { s.draining = {s.host(1)}; }},
      {"two on one machine",  "h4 for planned h2", [](Shop& s) { s.set_host(2, 4, "h1"); }},
      {"no spare host",       "room for down h1",  [](Shop& s) { s.seat(1, kDown); s.kill_host(4); s.kill_host(5); }},
      {"only a partner",      "h4 for down h1, vacated", [](Shop& s) { s.seat(1, kDown); s.kill_host(5); s.add_guest({1, 4, 6}); }},
      {"and no seat votes",   "room for down h1",  [](Shop& s) { s.seat(1, kDown); s.seat(2, kCatchingUp); s.seat(3, kCatchingUp); s.kill_host(5); s.add_guest({1, 4, 6}); }},
      {"slow, only a partner", "room for slow h1", [](Shop& s) { s.seat(1, kSlow, 1s); s.kill_host(5); s.add_guest({1, 4, 6}); }},
  });
}

TEST(ReplacementPolicy, HoldsBackOnlyWhatCanWait) {
  using enum ReplacementBudget::Shared;
  expect({
      {"a storm",             "wait",              [](Shop& s) { s.storm(); s.seat(1, kSlow, 1s); }},
      {"of several tenants",  "wait",              [](Shop& s) { s.storm_of_tenants(); s.seat(1, kSlow, 1s); }},
      {"and down in that",    "h4 for down h1",    [](Shop& s) { s.storm_of_tenants(); s.strain(1); s.seat(1, kDown); }},
      {"down in a storm",     "h4 for down h1",    [](Shop& s) { s.storm(); s.seat(1, kDown); }},
      {"and strained",        "h4 for down h1",    [](Shop& s) { s.storm(); s.strain(1); s.seat(1, kDown); }},
      {"stalled and strained", "h4 for stuck h1",  [](Shop& s) { s.storm(); s.strain(1); s.seat(1, kStalled); }},
      {"strained, then gone", "h4 for down h1",    [](Shop& s) { s.storm(); s.strain(1); s.status_of(s.host(1)).hung_up = true; s.seat(1, kDown); }},
      {"or then silent",      "h4 for down h1",    [](Shop& s) { s.storm(); s.strain(1); s.status_of(s.host(1)).overdue = true; s.status_of(s.host(1)).heard_at -= 800ms; s.seat(1, kDown); }},
      {"a late heartbeat",    "wait",              [](Shop& s) { s.storm(); s.status_of(s.host(1)).overdue = true; s.seat(1, kSlow, 1s); }},
      {"and inputs wait",     "h4 for awaited h1", [](Shop& s) { s.storm(); s.strain(1); s.status_of(s.host(1)).overdue = true; s.seat(1, kSlow, 1s); s.guest.report->state = GuestState::kPaused; }},
      {"for a host that is heard", "h4 for slow h1", [](Shop& s) { s.storm(); s.seat(1, kSlow, 1s); s.guest.report->state = GuestState::kPaused; }},
      {"strained, no storm",  "h4 for down h1",    [](Shop& s) { s.strain(1); s.seat(1, kDown); }},
      {"a drain in a storm",  "wait",              [](Shop& s) { s.storm(); s.draining = {s.host(1)}; }},
      {"just moved",          "wait",              [](Shop& s) { s.history.left_slow_seat_at = s.now - 999ms; s.seat(1, kSlow, 1s); }},
      {"own budget spent",    "wait",              [](Shop& s) { s.spend("acme"); s.seat(1, kSlow, 1s); }},
      {"and earned again",    "h4 for slow h1",    [](Shop& s) { s.spend("acme"); s.now += 100ms; s.seat(1, kSlow, 1s); }},
      {"down, budget spent",  "h4 for down h1",    [](Shop& s) { s.spend("acme"); s.seat(1, kDown); }},
      {"other budgets spent", "h4 for slow h1",    [](Shop& s) { s.spend("other"); s.spend(kPlannedMoves); s.spend(kConfirmedFaults); s.seat(1, kSlow, 1s); }},
      {"confirmed, and spent", "wait",             [](Shop& s) { s.spend(kConfirmedFaults); s.seat(1, kSlow, 1s); s.report(s.add_guest({1, 8, 9}, "other"), 1, kSlow); }},
      {"many drains",         "wait",              [](Shop& s) { s.spend(kPlannedMoves); s.draining = {s.host(1)}; }},
  });
}

TEST(ReplacementPolicy, BuildsInAStormWhereThereIsHeadroomAndElsewhereWithinTheTenantsBudget) {
  expect({
      {"one spare is strained", "h5 for down h1",  [](Shop& s) { s.pause_in_a_storm(); s.strain(4); }},
      {"and the budget spent", "h5 for down h1",   [](Shop& s) { s.pause_in_a_storm(); s.strain(4); s.spend("acme"); }},
      {"both are strained",   "h4 for down h1",    [](Shop& s) { s.pause_in_a_storm(); s.strain(4); s.strain(5); }},
      {"and the budget spent", "wait",             [](Shop& s) { s.pause_in_a_storm(); s.strain(4); s.strain(5); s.spend("acme"); }},
      {"or only another's",   "h4 for down h1",    [](Shop& s) { s.pause_in_a_storm(); s.strain(4); s.strain(5); s.spend("other"); }},
      {"or the seat is dead", "h4 for down h1",    [](Shop& s) { s.storm(); s.seat(1, kDown); s.strain(4); s.strain(5); s.spend("acme"); }},
      {"its learner stalls",  "h5 for down h1",    [](Shop& s) { s.pause_in_a_storm(); s.learner(kStalled); s.spend("acme"); }},
      {"and no host is better", "wait",            [](Shop& s) { s.pause_in_a_storm(); s.learner(kStalled); s.strain(5); s.spend("acme"); }},
  });
}

TEST(ReplacementPolicy, GoesBackToAHostThatFailedOnlyAfterAWaitThatGrows) {
  static constexpr auto kBothFailed = [](Shop& s, Duration age) {
    s.seat(1, kDown);
    s.learner(kStalled);
    s.history.failed_hosts = {s.host(4), s.host(5)};
    s.history.learner_added_at = s.now - age;
  };
  expect({
      {"after a second",      "wait",           [](Shop& s) { kBothFailed(s, 1s); }},
      {"after three",         "h5 for down h1", [](Shop& s) { kBothFailed(s, 3s); }},
      {"but not twice",       "wait",           [](Shop& s) { kBothFailed(s, 3s); s.history.learners_given_up = 1; }},
      {"its host is dead",    "h5 for down h1", [](Shop& s) { kBothFailed(s, 1s); s.kill_host(4); }},
  });
}

TEST(ReplacementPolicy, ReplacesALateSeatWithinItsTenantsRation) {
  expect({
      {"late",                "h4 for late h2",    [](Shop& s) { s.late(2); }},
      {"no draw left",        "wait",              [](Shop& s) { s.spend_draws("acme"); s.late(2); }},
      {"one earned again",    "h4 for late h2",    [](Shop& s) { s.spend_draws("acme"); s.now += 10min; s.late(2); }},
      {"another has none",    "h4 for late h2",    [](Shop& s) { s.spend_draws("other"); s.late(2); }},
      {"its own are spent",   "wait",              [](Shop& s) { s.spend_draws("acme", 200, s.guest.id()); s.late(2); }},
      {"a sibling's are",     "h4 for late h2",    [](Shop& s) { s.spend_draws("acme", 200); s.late(2); }},
      {"none left, and slow", "h4 for slow h1",    [](Shop& s) { s.spend_draws("acme"); s.seat(1, kSlow, 1s); s.late(2); }},
      {"none left, draining", "h4 for planned h3", [](Shop& s) { s.spend_draws("acme"); s.late(2); s.draining = {s.host(3)}; }},
      {"in a storm",          "wait",              [](Shop& s) { s.storm(); s.late(2); }},
      {"no spare host",       "wait",              [](Shop& s) { s.late(2); s.kill_host(4); s.kill_host(5); }},
  });
}

TEST(ReplacementPolicy, SeesALearnerThroughOrGivesItUp) {
  expect({
      {"it advances",         "wait",              [](Shop& s) { s.seat(1, kDown); s.learner(kCatchingUp, 1min); }},
      {"it is ready",         "promote",           [](Shop& s) { s.learner(kVoting); s.guest.report->wants_swap = true; }},
      {"the stall is over",   "drop",              [](Shop& s) { s.learner(kVoting); s.history.stand_in = s.host(4); s.guest.report->wants_swap = true; }},
      {"or only just over",   "wait",              [](Shop& s) { s.seat(1, kVoting, 1s); s.learner(kVoting); s.history.stand_in = s.host(4); s.guest.report->wants_swap = true; }},
      {"by the same gateway", "wait",              [](Shop& s) { s.seat(1, kVoting, 1s); s.learner(kVoting); s.history = {.stand_in = s.host(4), .doubted_in = s.guest.assignment().epoch}; }},
      {"a lost gateway's word", "drop",            [](Shop& s) { s.seat(1, kVoting, 1s); s.learner(kVoting); s.history = {.stand_in = s.host(4), .doubted_in = s.guest.assignment().epoch}; ++s.guest.record.assignment.epoch.value; }},
      {"ready in a storm",    "wait",              [](Shop& s) { s.storm(); s.seat(1, kSlow, 1s); s.learner(kVoting); s.guest.report->wants_swap = true; }},
      {"and it ends a pause", "promote",           [](Shop& s) { s.storm(); s.strain(1); s.seat(1, kDown); s.learner(kVoting); s.guest.report->wants_swap = true; }},
      {"the stall has lasted", "promote",          [](Shop& s) { s.seat(1, kSlow, 1s); s.learner(kVoting); s.history.stand_in = s.host(4); s.guest.report->wants_swap = true; }},
      {"over, but it drains", "wait",              [](Shop& s) { s.learner(kCatchingUp); s.history.stand_in = s.host(4); s.draining = {s.host(1)}; }},
      {"it is down",          "h5 for down h1",    [](Shop& s) { s.seat(1, kDown); s.learner(kDown); }},
      {"down, and no other",  "drop",              [](Shop& s) { s.seat(1, kDown); s.learner(kDown); s.kill_host(5); }},
      {"down, and no hurry",  "wait",              [](Shop& s) { s.draining = {s.host(1)}; s.learner(kDown, 400ms); }},
      {"down for long",       "h5 for planned h1", [](Shop& s) { s.draining = {s.host(1)}; s.learner(kDown, 401ms); }},
      {"stalled",             "h5 for down h1",    [](Shop& s) { s.seat(1, kDown); s.learner(kStalled); }},
      {"stalled, no other",   "wait",              [](Shop& s) { s.seat(1, kDown); s.learner(kStalled); s.kill_host(5); }},
      {"and the seat is back", "drop",             [](Shop& s) { s.vacate_h1(); s.learner(kStalled); s.kill_host(5); }},
      {"stalled in a storm",  "wait",              [](Shop& s) { s.storm(); s.seat(1, kSlow, 1s); s.learner(kStalled); }},
      {"stalled, not needed", "drop",              [](Shop& s) { s.learner(kStalled); }},
      {"its host drains",     "h5 for down h1",    [](Shop& s) { s.seat(1, kDown); s.learner(kCatchingUp); s.draining = {s.host(4)}; }},
      {"another is worse",    "retarget to h2",    [](Shop& s) { s.seat(1, kSlow, 1s); s.seat(2, kDown); s.learner(kCatchingUp); }},
      {"ready, and needed more", "retarget to h2", [](Shop& s) { s.seat(2, kDown); s.learner(kVoting); s.guest.report->wants_swap = true; }},
      {"ready, and another is slow", "retarget to h2", [](Shop& s) { s.seat(2, kSlow, 50ms); s.learner(kVoting); s.history.stand_in = s.host(4); s.guest.report->wants_swap = true; }},
      {"ready, and both need it", "promote",       [](Shop& s) { s.seat(1, kSlow, 1s); s.seat(2, kDown); s.learner(kVoting); s.guest.report->wants_swap = true; }},
      {"it has the last copy", "drop",             [](Shop& s) { s.vacate_h1(); s.learner(kCatchingUp); s.seat(1, kDown); s.seat(2, kCatchingUp); s.seat(3, kCatchingUp); }},
      {"a recovery waits",    "drop",              [](Shop& s) { s.vacate_h1(); s.learner(kCatchingUp); s.guest.report->state = GuestState::kRecovering; }},
  });
}

TEST(ReplacementPolicy, ADrainKeepsItsLearnerOnAStarvedMachine) {
  expect({
      {"another has recovered", "retarget to h2",  [](Shop& s) { s.drain(2); s.learner(kCatchingUp); s.history.stand_in = s.host(4); }},
      {"slow to answer",      "wait",              [](Shop& s) { s.drain(1); s.learner(kDown, 1s); s.kill_host(5); }},
      {"in a storm",          "wait",              [](Shop& s) { s.drain(1); s.storm(); s.learner(kDown, 1s); }},
      {"ready in a storm",    "promote",           [](Shop& s) { s.drain(1); s.storm(); s.seat(1, kSlow, 1s); s.learner(kVoting); s.guest.report->wants_swap = true; }},
      {"it never answers",    "drop",              [](Shop& s) { s.drain(1); s.history.learner_added_at = s.now - 15s; s.learner(kDown, 1s); s.kill_host(5); }},
      {"its host is dead",    "drop",              [](Shop& s) { s.drain(1); s.learner(kDown, 1s); s.kill_host(4); s.kill_host(5); }},
  });
}

TEST(ReplacementPolicy, CallsAReadyStandbyForASeatThatIsBeingRebuiltInPlace) {
  expect({
      {"inputs wait",         "h5 for stuck h1",   [](Shop& s) { s.add_standby(s.guest, 5); s.seat(1, kCatchingUp, 100ms); s.guest.report->state = GuestState::kPaused; }},
      {"for a moment",        "wait",              [](Shop& s) { s.add_standby(s.guest, 5); s.seat(1, kCatchingUp, 99ms); s.guest.report->state = GuestState::kPaused; }},
      {"a new epoch",         "wait",              [](Shop& s) { s.add_standby(s.guest, 5); s.guest.replicas.erase(s.host(1)); s.guest.report->state = GuestState::kPaused; }},
      {"it is not ready",     "wait",              [](Shop& s) { s.add_standby(s.guest, 5); s.guest.standby.state = kCatchingUp; s.seat(1, kCatchingUp, 100ms); s.guest.report->state = GuestState::kPaused; }},
  });
}

TEST(ReplacementPolicy, GivesAFreshSeatThatDoesNotStartToAnotherHost) {
  expect({
      {"all have started",    "finish start",      [](Shop& s) { s.guest.record.assignment.fresh = true; s.guest.report->state = GuestState::kStarted; }},
      {"one is loading",      "wait",              [](Shop& s) { s.guest.record.assignment.fresh = true; s.seat(2, kCatchingUp, 1min); }},
      {"one is not yet reached", "wait",           [](Shop& s) { s.guest.record.assignment.fresh = true; s.seat(2, kDown, 399ms); }},
      {"one is down",         "h2 to h4",          [](Shop& s) { s.guest.record.assignment.fresh = true; s.seat(2, kDown, 400ms); }},
      {"and no host is free", "room for stuck h2", [](Shop& s) { s.guest.record.assignment.fresh = true; s.seat(2, kDown, 400ms); s.kill_host(4); s.kill_host(5); }},
      {"one is stalled",      "h2 to h4",          [](Shop& s) { s.guest.record.assignment.fresh = true; s.seat(2, kStalled); }},
  });
}

// clang-format on

TEST(ReplacementPolicy, MovesNoOtherGuestForTheShortStallsOfATenantThatAloneAccusesManyHosts) {
  Shop shop;
  for (const int spare : {4, 5}) shop.kill_host(spare);
  for (const int full : {10, 13}) shop.set_host(full, 0);
  const auto makes_room = [&](ReplicaState state, Duration lasted) {
    shop.seat(1, state, lasted);
    const Observation seen = shop.observe();
    return room_to_make(seen, shop.guest, neediest_seat(seen, shop.guest)).has_value();
  };
  EXPECT_TRUE(makes_room(kSlow, 1s));
  for (const int n : {10, 13}) shop.report(shop.add_guest({n, n + 1, n + 2}), n, kSlow);
  EXPECT_FALSE(makes_room(kSlow, 2999ms));
  EXPECT_TRUE(makes_room(kSlow, 3s));
  EXPECT_TRUE(makes_room(kDown, 0s));
}

TEST(HostRanking, SuspicionWeighsMostAndThenTheLeaversMachineAndThenBuilds) {
  PaperCluster cluster(3);
  Guest& guest = cluster.add_guest({1, 2, 3});
  const auto accuse = [&](int number, Duration ago) {
    cluster.health.hear_of_failed_build(guest, cluster.host(number), cluster.now - ago);
  };
  const auto best = [&](bool urgent) -> std::string {
    const Observation seen = cluster.observe();
    const auto place = find_host(seen, guest, seen.replacing(guest, {"h1"}), urgent);
    return place ? cluster.fleet.host(*place).id.value : "none";
  };
  // Each host that is added is better than those before it.
  cluster.set_host(4, 4);
  accuse(4, 0s);
  EXPECT_EQ(best(false), "none");
  EXPECT_EQ(best(true), "h4");
  cluster.set_host(5, 4);
  accuse(5, 10s);
  EXPECT_EQ(best(true), "h5");
  cluster.set_host(6, 1, "h1");
  EXPECT_EQ(best(true), "h6");
  cluster.set_host(7, 4);
  for (const int n : {20, 30}) cluster.add_learner(cluster.add_guest({n, n + 1, n + 2}), 7, n);
  EXPECT_EQ(best(true), "h7");
  cluster.set_host(8, 4);
  for (const int n : {40, 50, 60}) cluster.add_guest({8, n, n + 1});
  EXPECT_EQ(best(true), "h8");
}

// Every host has one slot. Each of the holder's guests has a learner on one of the spare hosts.
TEST(Preemption, TakesASlotOnlyFromAWeakerClaimOrFromATenantWithMoreThanItsShare) {
  struct Contest {
    Tenant holder;
    int learners;
    ReplicaState state;
    bool its_host_is_dead;
    bool shops_host_is_dead;
    bool makes_way;
  };
  int number = 0;
  for (const Contest& row : {Contest{"other", 1, kCatchingUp, false, false, false},
                             Contest{"other", 2, kCatchingUp, false, false, true},
                             Contest{"other", 1, kCatchingUp, false, true, true},
                             Contest{"other", 2, kCatchingUp, true, true, false},
                             Contest{"other", 1, kStalled, true, false, true},
                             Contest{"acme", 2, kStalled, false, true, false}}) {
    ++number;
    PaperCluster cluster(3 + 4 * row.learners, 1);
    const Guest& shop = cluster.add_guest({1, 2, 3});
    if (row.shops_host_is_dead) cluster.kill_host(1);
    std::map<GuestId, ReplacementHistory> histories;
    for (int first = 4; first < 4 + 4 * row.learners; first += 4) {
      Guest& holder = cluster.add_guest({first, first + 1, first + 2}, row.holder);
      cluster.add_learner(holder, first + 3, first, row.state);
      if (row.its_host_is_dead) cluster.kill_host(first);
      histories[holder.id()];
    }
    const Observation seen = cluster.observe();
    const auto chosen = Preemption(seen, histories).choose(seen, shop, {}, {{"h1"}, Need::kDown});
    EXPECT_EQ(chosen.has_value(), row.makes_way) << "row " << number;
  }
}

// The learner is on the shop's own h2, and so makes a partner of h4, the one host with room.
TEST(Preemption, AlsoFreesAPairOfHosts) {
  PaperCluster cluster(6, 1);
  for (const int number : {2, 4}) cluster.set_host(number, 2);
  const Guest& shop = cluster.add_guest({1, 2, 3});
  Guest& holder = cluster.add_guest({4, 5, 6}, "other");
  cluster.add_learner(holder, 2, 5, kStalled);
  const Observation seen = cluster.observe();
  ASSERT_FALSE(choose_learner(seen.fleet, seen.replacing(shop, {"h1"})));
  EXPECT_EQ(Preemption(seen, {{holder.id(), {}}}).choose(seen, shop, {}, {{"h1"}, Need::kSlow}),
            holder.id());
}

}  // namespace
}  // namespace tercet::controller
