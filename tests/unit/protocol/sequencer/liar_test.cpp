// A whole sequencer, whose seat a says whatever a test likes. The other hosts are honest.
#include <gtest/gtest-spi.h>

#include "fixture.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::protocol {
namespace {

class Gateway final : public Sequencer::Effects {
 public:
  void send(const Member& to, Session session, const ToFollower& message) override {
    links.send(to, session, message);
    if (const auto* append = std::get_if<Append>(&message)) last_sent = append->entry.index;
  }
  InputId first_awaited() const override { return 0; }
  bool awaits(OutputKind, uint64_t) const override { return true; }
  void on_voted(Output) override {}
  void on_adopted(ByteView) override { ++adopted; }
  CalendarVote calendar_vote(const Assignment&) const override { return {}; }
  Digest draw_entropy() override { return {}; }

  RecordingTransport links;
  Index last_sent = 0;
  size_t adopted = 0;
};

// GCC 12 crashes if this is written out in a member's initializer.
GuestSpec some_guest() { return {.id = {1}}; }

class OneLiar : public testing::Test {
 protected:
  static constexpr Index kSaved = 20;
  static constexpr Duration kStep = 20ms;

  OneLiar() { poll(); }

  void poll() { sequencer.poll({now, WallTime()}); }
  void say(const std::string& host, ToSequencer message, std::optional<Session> session = {}) {
    sequencer.receive({host}, session.value_or(gateway.links.last_session(host)),
                      std::move(message), now);
  }
  // The first entries of the log that the last gateway sealed.
  static Fetched entries(Index last) {
    const LogAuthenticator authenticator("the log key", GuestId{1});
    Fetched fetched;
    for (Index index = 1; index <= last; ++index) {
      Entry entry{.index = index, .epoch = {1}, .anchor = at(index * 8ms)};
      authenticator.sign(entry, index == 1 ? Digest{} : fetched.entries.back().mac);
      fetched.entries.push_back(entry);
    }
    return fetched;
  }
  // Answers any Fetch in full.
  void give_log(const std::string& host) {
    poll();
    if (!gateway.links.take<Fetch>(host).empty()) say(host, entries(kSaved));
    poll();
  }
  void run_all(const std::string& host, std::vector<Proposal> proposals = {}) {
    const Index last = gateway.last_sent;
    say(host, Progress{.synced = last, .executed = last, .proposals = std::move(proposals)});
    poll();
  }
  void recover_with(std::initializer_list<std::string> voters) {
    for (const char* host : {"a", "b", "c"}) say(host, intact_log(kSaved));
    give_log("a");
    for (const std::string& host : voters) run_all(host);
    for (const std::string& host : voters) run_all(host);  // As each does when it is admitted.
  }
  Proposal seal_a_batch() {
    now += kStep;
    const Entry& entry = sequencer.seal({SharedBytes(Bytes("pay 100")), 1}, now);
    return {entry.index, entry.anchor};
  }
  // It ends its session, and follows again from the next.
  void lose_place(const std::string& host) {
    say(host, Lost{});
    now += 250ms;
    poll();
    say(host, intact_log(kSaved));
    poll();
  }
  // The host claims 200 MiB a second and all of a core, until it is called stalled.
  Duration claim_work(const std::string& host, Duration at_most) {
    const RealTime began = now;
    while (state_of(host) != ReplicaState::kStalled && now - began < at_most) {
      now += kStep;
      work_ = {work_.bytes_fetched + (4 << 20), work_.cpu_time + kStep};
      say(host, work_);
      poll();
    }
    return now - began;
  }
  ReplicaState state_of(const std::string& host) const {
    const std::vector<ReplicaReport> replicas = sequencer.report(now).replicas;
    return std::ranges::find(replicas, HostId{host}, &ReplicaReport::host)->state;
  }
  uint64_t convictions() const { return sequencer.report(now).counters.divergences; }

  RealTime now{100s};
  Gateway gateway;
  Assignment assignment{
      .version = 1, .epoch = {2}, .seats = {member("a"), member("b"), member("c")}, .fresh = false};
  Sequencer sequencer{some_guest(), assignment, "the log key", {}, gateway};

 private:
  Work work_;
};

// It is chosen for a long log, has itself fenced again, and then claims and gives a short one.
TEST_F(OneLiar, CannotRollItsGuestBackByANewSession) {
  say("a", intact_log(1 << 30));
  say("b", intact_log(kSaved));
  say("c", intact_log(kSaved));
  poll();
  ASSERT_EQ(gateway.links.take<Fetch>("a").size(), 1u);
  say("a", Lost{Lost::Cause::kRebuilt});
  say("a", intact_log(1));
  say("a", entries(1));
  now += 1s;
  give_log("b");
  EXPECT_EQ(gateway.adopted, kSaved);
}

TEST_F(OneLiar, CannotHoldUpARecoveryByANewSessionWheneverItIsAsked) {
  say("a", intact_log(1 << 30));
  say("b", intact_log(kSaved));
  say("c", intact_log(kSaved));
  for (int round = 0; round < 100 && gateway.adopted == 0; ++round) {
    now += kStep;
    give_log("b");
    say("a", Lost{Lost::Cause::kRebuilt});
    say("a", intact_log(1 << 30));
  }
  EXPECT_EQ(gateway.adopted, kSaved);
}

TEST_F(OneLiar, IsNotHeardBetweenTwoSessions) {
  recover_with({"a", "b", "c"});
  say("a", Lost{});
  say("a", Lost{Lost::Cause::kDiverged}, Session{assignment.epoch, 0});
  EXPECT_EQ(convictions(), 0u);
}

// With c's proposals, the second batch would be due before the first.
TEST_F(OneLiar, IsConvictedOfProposingForTwoBatchesInTheWrongOrder) {
  recover_with({"a", "b", "c"});
  const Proposal first = seal_a_batch(), second = seal_a_batch();
  const VirtualTime late = second.time + 320ms;
  run_all("c", {first, second});
  run_all("a", {second, {first.batch, late}});
  run_all("b", {{first.batch, late}, {second.batch, late}});
  EXPECT_EQ(convictions(), 1u);
}

TEST_F(OneLiar, IsConvictedOfProposingAgainForAnEarlierBatch) {
  recover_with({"a", "b", "c"});
  const Proposal first = seal_a_batch(), second = seal_a_batch();
  const VirtualTime late = second.time + 320ms;
  run_all("a", {first, second, {first.batch, late}});
  run_all("b", {{first.batch, late}, {second.batch, late}});
  run_all("c", {first, second});
  EXPECT_EQ(convictions(), 1u);
}

TEST_F(OneLiar, CannotFillTheGatewayWithOutputsThatNobodySeconds) {
  recover_with({"a", "b", "c"});
  const SharedBytes line(Bytes(1 << 20, 'x'));
  Progress progress{.synced = gateway.last_sent, .executed = gateway.last_sent};
  for (uint64_t id = 1; id <= 300; ++id)
    progress.outputs.push_back({OutputKind::kLog, id, {}, line});
  say("a", progress);
  EXPECT_EQ(state_of("a"), ReplicaState::kDown);
}

// The time of the next entry would overflow, which the undefined-behaviour sanitizer reports.
TEST_F(OneLiar, CannotKeepEntriesFromItsGuestByAnAbsurdTime) {
  recover_with({"a", "b", "c"});
  const Index last = gateway.last_sent;
  say("a",
      Progress{.synced = last, .executed = last, .demand = {.next_activity = VirtualTime::min()}});
  now += kStep;
  sequencer.seal_if_needed(now);
  EXPECT_GT(gateway.last_sent, last);
}

TEST_F(OneLiar, IsConvictedOfAStatusWhoseRunsAreOutOfOrder) {
  LogStatus status = intact_log(kSaved);
  status.runs = {{9, {1}}, {1, {1}}};
  say("a", status);
  EXPECT_EQ(convictions(), 1u);
}

TEST_F(OneLiar, CannotPauseItsGuestByClaimingToCatchUp) {
  recover_with({"a", "b", "c"});
  lose_place("a");
  EXPECT_LT(claim_work("a", 1min), 1s);
}

TEST_F(OneLiar, CannotPauseItsGuestUnderANewGatewayEither) {
  recover_with({"b", "c"});
  EXPECT_LT(claim_work("a", 1min), 1500ms);
}

TEST_F(OneLiar, GainsNoTimeByVotingForAnInstant) {
  recover_with({"a", "b", "c"});
  for (int round = 0; round < 3 && state_of("a") != ReplicaState::kStalled; ++round) {
    run_all("a");
    ASSERT_EQ(state_of("a"), ReplicaState::kVoting);
    lose_place("a");
    claim_work("a", 300ms);
  }
  EXPECT_EQ(state_of("a"), ReplicaState::kStalled);
}

TEST_F(OneLiar, IsCalledLateIfItKeepsDivergingHoweverSoonItIsBack) {
  recover_with({"a", "b", "c"});
  for (int relapse = 1; relapse <= 3; ++relapse) {
    now += 10s;
    say("a", Lost{Lost::Cause::kDiverged});
    poll();
    now += kStep;
    poll();
    say("a", intact_log(kSaved));
    poll();
    run_all("a");
    EXPECT_EQ(sequencer.report(now).replicas[0].late, relapse == 3);
  }
  EXPECT_FALSE(sequencer.report(now + 3min).replicas[0].late);
}

TEST_F(OneLiar, IsNotBlamedForWhatBefallsTheOthersToo) {
  recover_with({"a", "b", "c"});
  for (int relapse = 1; relapse <= 5; ++relapse) {
    say("a", Lost{});
    poll();
    lose_place("b");
    say("a", intact_log(kSaved));
    poll();
    run_all("b");
    run_all("a");
    ASSERT_EQ(state_of("a"), ReplicaState::kVoting);
  }
  EXPECT_FALSE(sequencer.report(now).replicas[0].late);
}

TEST_F(OneLiar, CannotPauseItsGuestByKeepingBackTheProposalThatAMedianNeeds) {
  recover_with({"a", "b", "c"});
  const Proposal batch = seal_a_batch();
  run_all("a");
  run_all("b", {batch});
  run_all("c", {{batch.batch, batch.time + 64ms}});
  EXPECT_LT(claim_work("a", 1min), 1s);
}

TEST_F(OneLiar, CannotPauseAGuestByAResetButIsDownOnceItRefusesANewLink) {
  recover_with({"a", "b", "c"});
  sequencer.on_link_lost(member("a"), now, /*was_reset=*/true);
  poll();
  EXPECT_EQ(sequencer.state(), GuestState::kServing);
  sequencer.on_link_lost(member("a"), now);
  EXPECT_EQ(sequencer.state(), GuestState::kPaused);
  EXPECT_EQ(state_of("a"), ReplicaState::kDown);
}

TEST_F(OneLiar, LeavesNoInputsTimingToTwoWhileItHasNoLink) {
  recover_with({"a", "b", "c"});
  sequencer.on_link_lost(member("a"), now, /*was_reset=*/true);
  const auto batch = seal_a_batch();
  for (const char* host : {"b", "c"}) run_all(host, {batch});
  poll();
  EXPECT_TRUE(sequencer.recent_decisions().empty());
  EXPECT_TRUE(sequencer.holds_tick_until(round_up(now, Timing{}.tick)));
  now += 101ms;
  poll();
  EXPECT_EQ(state_of("a"), ReplicaState::kDown);
  EXPECT_FALSE(sequencer.holds_tick_until(round_up(now, Timing{}.tick)));
}

TEST_F(OneLiar, GainsNoTimeByResetsOnceItHasFallenSilent) {
  recover_with({"a", "b", "c"});
  seal_a_batch();
  for (const char* host : {"b", "c"}) run_all(host);
  const RealTime silent_since = now;
  for (now += 1s; sequencer.state() == GuestState::kServing && now < silent_since + 10s;) {
    sequencer.on_link_lost(member("a"), now += kStep, /*was_reset=*/true);
    poll();
  }
  EXPECT_LE(now - silent_since, kMaxGap + kStep);
}

// If one was given up before it, it may well be honest, and the work long.
TEST_F(OneLiar, CannotPauseAGuestForEverAsItsSecondLearner) {
  recover_with({"a", "b", "c"});
  sequencer.on_link_lost(member("a"), now);
  assignment.learner = {member("e"), {"a"}, ++assignment.version};
  sequencer.reassign(assignment, now);
  assignment.learner = {member("d"), {"a"}, ++assignment.version};
  sequencer.reassign(assignment, now);
  poll();
  say("d", intact_log(0));
  const Duration borne = claim_work("d", 10min);
  EXPECT_GT(borne, 10s);
  EXPECT_LT(borne, 20s);
}

TEST_F(OneLiar, CannotPauseAGuestForLongAsItsLearner) {
  constexpr Duration kLongestPause = 2s;
  recover_with({"a", "b", "c"});
  sequencer.on_link_lost(member("a"), now);
  assignment.learner = {member("d"), {"a"}, ++assignment.version};
  sequencer.reassign(assignment, now);
  poll();
  say("d", intact_log(0));
  const Duration pause = claim_work("d", 10min);
  ASSERT_EQ(state_of("d"), ReplicaState::kStalled);
  EXPECT_LT(pause, kLongestPause);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(OneLiar, OpenBugPausesALargerGuestForLongerThanPromisedAsItsLearner) {
  constexpr Duration kLongestPause = 2s;
  recover_with({"a", "b", "c"});
  const Index last = gateway.last_sent;
  for (const char* host : {"b", "c"}) {
    say(host, Progress{.synced = last, .executed = last, .stored_mib = 40});
  }
  sequencer.on_link_lost(member("a"), now);
  assignment.learner = {member("d"), {"a"}, ++assignment.version};
  sequencer.reassign(assignment, now);
  poll();
  say("d", intact_log(0));
  const Duration pause = claim_work("d", 10min);
  ASSERT_LT(pause, 7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(pause, kLongestPause), "kLongestPause");
}

// Where there is room, the controller has a reserve race it long before.
TEST_F(OneLiar, CannotTakeTheTimeOfAWholeBuildAsAStandbyThatWasReady) {
  recover_with({"a", "b", "c"});
  const Index last = gateway.last_sent;
  for (const char* host : {"b", "c"}) {
    say(host, Progress{.synced = last, .executed = last, .stored_mib = 500});
  }
  assignment.standby = {member("d"), {}, ++assignment.version};
  sequencer.reassign(assignment, now);
  poll();
  say("d", intact_log(kSaved));
  poll();
  run_all("d");
  ASSERT_EQ(sequencer.report(now).standby, ReplicaState::kVoting);

  sequencer.on_link_lost(member("a"), now);
  assignment.learner = {member("d"), {"a"}, assignment.version++};
  assignment.standby.reset();
  sequencer.reassign(assignment, now);
  now += kStep;
  poll();
  say("d", intact_log(0));
  const Duration pause = claim_work("d", 10min);
  EXPECT_GT(pause, 3s);
  EXPECT_LT(pause, 4s);
}

TEST_F(OneLiar, CannotAloneHaveAStandbyBuiltForItsGuestsWork) {
  recover_with({"a", "b", "c"});
  sequencer.order_snapshot(0);  // No first one is put off while the replay is long.
  seal_a_batch();
  poll();
  const auto say_busy = [&](const std::string& host, uint32_t mib) {
    const GuestDemand demand{.replay_is_long = true,
                             .snapshot_pages = static_cast<uint32_t>((mib << 20) / kPageSize)};
    say(host,
        Progress{.synced = gateway.last_sent, .executed = gateway.last_sent, .demand = demand});
    return sequencer.report(now).is_slow_to_repeat.value;
  };
  EXPECT_FALSE(say_busy("a", 4));
  EXPECT_FALSE(say_busy("b", 4));
  EXPECT_FALSE(say_busy("c", 60));
  EXPECT_TRUE(say_busy("b", 60));
  EXPECT_TRUE(sequencer.report(now + 4min).is_slow_to_repeat.value);
  EXPECT_FALSE(sequencer.report(now + 6min).is_slow_to_repeat.value);
}

TEST_F(OneLiar, CannotStayUnreadyAsAStandby) {
  recover_with({"a", "b", "c"});
  assignment.standby = {member("d"), {}, ++assignment.version};
  sequencer.reassign(assignment, now);
  poll();
  say("d", intact_log(0));
  const RealTime began = now;
  for (Work work; sequencer.report(now).standby != ReplicaState::kStalled; poll()) {
    ASSERT_LT(now - began, 2min);
    now += kStep;
    work = {work.bytes_fetched + (4 << 20), work.cpu_time + kStep};
    say("d", work);
  }
  EXPECT_GT(now - began, 30s);
}

}  // namespace
}  // namespace tercet::protocol
