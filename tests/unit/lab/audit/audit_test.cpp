#include <gtest/gtest.h>

#include "unit/lab/audit/story.h"

namespace tercet::audit {
namespace {

constexpr Index kBatch = 25;
constexpr EntryId kId{kBatch, Story::kEpoch};
constexpr EntryId kPrevious{kBatch - 1, Story::kEpoch};
const Duration kStart = Story::sealing(kBatch);
const VirtualTime kAnchor = Story::anchor(kBatch);

AuditReport expect_clean(Story& story) {
  const AuditReport report = story.audit();
  EXPECT_EQ(report.violated(), 0) << describe(report);
  return report;
}

void expect_broken(Story& story, Promise promise, AuditOptions options = {}) {
  const AuditReport report = story.audit(options);
  EXPECT_GT(report.of(promise).violated, 0) << describe(report);
}

// The seats propose 0, 2 and 4 ms after the anchor, and all deliver at what is decided.
Story spread_and_decided_at(Duration lateness) {
  Story story;
  story.doctor<Proposed>("b", kBatch, [](auto& event, auto&) { event.time += 2ms; });
  story.doctor<Proposed>("c", kBatch, [](auto& event, auto&) { event.time += 4ms; });
  story.doctor<Decided>("g", kBatch, [&](auto& event, auto&) {
    event.proposals = {{{"a"}, kAnchor}, {{"b"}, kAnchor + 2ms}, {{"c"}, kAnchor + 4ms}};
    event.time += lateness;
  });
  story.doctor<Delivered>("abc", kBatch, [&](auto& event, auto&) { event.time += lateness; });
  return story;
}

TEST(Audit, ChecksEveryPromiseOfAFaultlessRunUnderEachRule) {
  for (const TimingRule rule : {TimingRule::kAnchored, TimingRule::kPaper, TimingRule::kNone}) {
    Story story({.rule = rule, .release = ReleaseRule::kAtOnce});
    for (const Finding& finding : expect_clean(story).findings) {
      EXPECT_GE(finding.checked, Story::kBatches) << finding.promise;
      EXPECT_TRUE(finding.unchecked.empty()) << finding.promise;
    }
  }
}

TEST(Audit, CatchesAReplicaThatDeliversAtAnotherTime) {
  Story story;
  story.doctor<Delivered>("c", kBatch, [](auto& event, auto&) { event.time += 2ms; });
  expect_broken(story, Promise::kSameDelivery);
}

TEST(Audit, CatchesAReplicaThatDeliversOtherInputs) {
  Story story;
  story.doctor<Delivered>("b", kBatch, [](auto& event, auto&) { ++event.inputs_checksum; });
  expect_broken(story, Promise::kSameDelivery);
}

TEST(Audit, AcceptsTheMedianButNotTheMinimumOrTheMaximum) {
  Story median = spread_and_decided_at(2ms);
  EXPECT_EQ(expect_clean(median).late_medians, 1);
  for (const Duration lateness : {0ms, 4ms}) {
    Story story = spread_and_decided_at(lateness);
    expect_broken(story, Promise::kMedian);
  }
}

TEST(Audit, CatchesADecisionFromTwoDifferentProposals) {
  Story story = spread_and_decided_at(2ms);
  story.doctor<Decided>("g", kBatch, [](auto& event, auto&) { event.proposals.pop_back(); });
  expect_broken(story, Promise::kMedian);
}

TEST(Audit, CatchesADecisionWhileASeatIsDown) {
  Story story;
  story.add("g", kStart - 1ms, Voting{{"c"}, false});
  expect_broken(story, Promise::kMedian);
}

TEST(Audit, CatchesAProposalThatItsHostNeverMade) {
  Story story;
  story.doctor<Proposed>("b", kBatch, [](auto& event, auto&) { event.time += 2ms; });
  expect_broken(story, Promise::kMedian);
}

// The batch is decided at its sealing, a second after the one before, on offers of a and b.
Story with_offer_of_b(Duration when, Offered offer, Timing timing = Story::kTiming) {
  Story story(timing);
  story.doctor<Decided>("g", kBatch, [](auto& event, auto&) { event.ahead = true; });
  story.add("a", kStart - 900ms, Offered{kPrevious});
  story.add("b", when, offer);
  return story;
}

TEST(Audit, AcceptsAnOfferThatStoodWhileTheGuestWasIdle) {
  Story story = with_offer_of_b(kStart - 900ms, {kPrevious, kAnchor});
  expect_clean(story);
}

TEST(Audit, CatchesAnOfferThatCameTooLateOrWasForLaterAnchors) {
  Story too_late = with_offer_of_b(kStart + 3ms, {kPrevious});
  expect_broken(too_late, Promise::kMedian);
  Story for_later = with_offer_of_b(kStart - 900ms, {kPrevious, kAnchor + 1ns});
  expect_broken(for_later, Promise::kMedian);
}

TEST(Audit, CatchesAnOfferThatOutlastsTheGrace) {
  const Offered of_one_behind{{kBatch - 2, Story::kEpoch}};
  Timing timing = Story::kTiming;
  timing.grace = 1s;
  Story just_standing = with_offer_of_b(kStart - 1ms, of_one_behind, timing);
  expect_clean(just_standing);
  timing.grace -= 1ns;
  Story just_lapsed = with_offer_of_b(kStart - 1ms, of_one_behind, timing);
  expect_broken(just_lapsed, Promise::kMedian);
}

TEST(Audit, CatchesABatchThatCountsAsSavedOnOneLog) {
  Story story;
  story.add("a", kStart + 100us, Logged{kId});
  story.add("g", kStart + 200us, Saved{kId});
  expect_broken(story, Promise::kSavedBeforeAcknowledged);
}

TEST(Audit, CatchesReplicasThatAllIgnoreTheDecision) {
  Story story;
  story.doctor<Delivered>("abc", kBatch, [](auto& event, auto&) { event.time += 2ms; });
  expect_broken(story, Promise::kMedian);
}

TEST(Audit, CatchesAnAcknowledgementBeforeTheSecondLog) {
  Story story;
  story.doctor<Proposed>("bc", kBatch, [](auto&, auto& at) { at += 2ms; });
  expect_broken(story, Promise::kSavedBeforeAcknowledged);
}

TEST(Audit, CatchesASavedInputThatIsSkippedOrDoubledOrReplaced) {
  Story skipped;
  skipped.erase<Delivered>("abc", kBatch);
  expect_broken(skipped, Promise::kExactlyOnce);

  Story doubled;
  doubled.add("a", kStart + 5ms, Delivered{kId, kAnchor, kBatch, {kBatch + 1, kId.epoch}});
  expect_broken(doubled, Promise::kExactlyOnce);

  Story replaced;
  replaced.doctor<Delivered>("abc", kBatch, [](auto& event, auto&) { event.batch.epoch = {2}; });
  expect_broken(replaced, Promise::kExactlyOnce);
}

TEST(Audit, CatchesAnOutputThatLeavesWithoutTwoIdenticalCopies) {
  Story one_host;
  one_host.doctor<CopyArrived>("g", kBatch, [](auto& event, auto&) { event.host = {"a"}; });
  expect_broken(one_host, Promise::kTwoCopies);

  Story unlike;
  unlike.doctor<CopyArrived>("g", kBatch, [](auto& event, auto&) {
    event.copy.payload_checksum += event.host.value == "b";
  });
  expect_broken(unlike, Promise::kTwoCopies);

  Story invented;
  invented.erase<Produced>("b", kBatch);
  expect_broken(invented, Promise::kTwoCopies);
}

TEST(Audit, CatchesAnOutputThatWaitsForMoreThanItsSecondCopy) {
  Story story;
  story.doctor<Released>("g", kBatch, [](auto&, auto& at) { at += 1s; });
  expect_broken(story, Promise::kReleaseTime);
}

TEST(Audit, CatchesAnOutputThatLeavesBeforeItsSchedule) {
  Story story({.release = ReleaseRule::kScheduled, .deadline = 15ms});
  expect_clean(story);
  story.doctor<Released>("g", kBatch, [](auto&, auto& at) { at -= 8ms; });
  expect_broken(story, Promise::kReleaseTime);
}

TEST(Audit, HoldsAGuestToTheDeadlineThatItHasTakenUp) {
  Story story({.release = ReleaseRule::kScheduled});
  for (Index batch = kBatch; batch <= Story::kBatches; ++batch) {
    story.doctor<Sealed>("g", batch, [](auto& event, auto&) { event.deadline = 17ms; });
  }
  expect_broken(story, Promise::kReleaseTime);
  for (Index batch = kBatch + 1; batch <= Story::kBatches; ++batch) {
    story.doctor<Released>("g", batch, [](auto&, auto& at) { at += 5ms; });
  }
  expect_clean(story);
}

TEST(Audit, KnowsTheScheduleOfAGatewayThatAlwaysSealsLate) {
  Story story({.release = ReleaseRule::kScheduled, .deadline = 15ms});
  const auto seal_late = [&](Duration admitted) {
    for (Index batch = 1; batch <= Story::kBatches; ++batch) {
      story.doctor<Sealed>("g", batch, [&](auto& event, auto&) { event.after_tick = admitted; });
    }
  };
  story.doctor<Released>("g", kBatch, [](auto&, auto& at) { at -= 4ms; });
  expect_broken(story, Promise::kReleaseTime);
  seal_late(4ms);
  expect_clean(story);
  story.doctor<Released>("g", kBatch, [](auto&, auto& at) { at -= 4ms; });
  expect_broken(story, Promise::kReleaseTime);
}

TEST(Audit, AWrongReplicaMustBeRebuilt) {
  Story story;
  story.doctor<Produced>("c", kBatch, [](auto& event, auto&) { ++event.payload_checksum; });
  expect_broken(story, Promise::kDivergenceRebuilt);

  story.add("g", kStart + 7ms, Diverged{{"c"}});
  story.add("c", kStart + 8ms, Restarted{kBatch});
  story.add("c", kStart + 9ms, Delivered{kId, kAnchor, kBatch, {kBatch + 1, kId.epoch}});
  EXPECT_EQ(expect_clean(story).divergences, 1);
}

TEST(Audit, CatchesALongPauseWhenGivenTheLimit) {
  Story story;
  story.doctor<Decided>("g", Story::kBatches, [](auto&, auto& at) { at += 3s; });
  EXPECT_GT(expect_clean(story).longest_pause, 3s);
  expect_broken(story, Promise::kBoundedPause, {.max_pause = 2s});
}

TEST(Audit, CountsWhatALostRecordLeavesUnchecked) {
  Story story;
  story.record_only("a", kStart + 2ms, 100s);
  story.record_only("b", 0s, 10s);
  const AuditReport report = expect_clean(story);
  EXPECT_FALSE(report.of(Promise::kSavedBeforeAcknowledged).unchecked.empty());
  EXPECT_FALSE(report.of(Promise::kTwoCopies).unchecked.empty());
}

TEST(Audit, ExcusesADeliveryOnlyIfItsDecisionWasNeverSaved) {
  constexpr Index kNext = Story::kBatches + 1;
  const auto lone_decision = [&] {
    Story story;
    const Delivered stood{
        {kNext, Story::kEpoch}, Story::anchor(kNext), 0, {kNext + 1, Story::kEpoch}};
    Delivered lone = stood;
    lone.time += 2ms;
    story.add("a", 50s, lone);
    for (const char* host : {"b", "c"}) story.add(host, 52s, stood);
    return story;
  };
  Story unexplained = lone_decision();
  expect_broken(unexplained, Promise::kSameDelivery);

  Story truncated = lone_decision();
  truncated.add("a", 51s, Truncated{kNext});
  expect_clean(truncated);

  Story deposed = lone_decision();
  deposed.add("b", 53s, Proposed{{kNext + 2, Epoch{2}}, Story::anchor(60)});
  expect_clean(deposed);
}

// "d" is to take the seat of "a". A batch that only `hosts` delivered is lost with its gateway.
Story lost_beside_a_learner(std::string_view hosts, Duration joint_from) {
  constexpr EntryId kLost{Story::kBatches + 1, Story::kEpoch};
  constexpr EntryId kStood{kLost.index, Epoch{2}};
  const std::vector<HostId> seats = {{"a"}, {"b"}, {"c"}};
  Story story;
  story.add("g", 45s, Seated{Story::kEpoch, Story::kTiming, seats, HostId{"d"}});
  story.add("g", joint_from,
            Seated{Story::kEpoch, Story::kTiming, seats, HostId{"d"}, {{"d"}, {"b"}, {"c"}}});
  story.add("g", 50s, Sealed{kLost, Story::anchor(50), 1, 0});
  Decided decided{kLost, Story::anchor(50), Story::anchor(50), {}, /*ahead=*/true};
  for (const char* host : {"b", "c"}) {
    story.add(host, 50s - 4ms, Offered{{kLost.index - 1, kLost.epoch}});
    decided.proposals.push_back({{host}, Story::anchor(50)});
  }
  story.add("g", 50s + 1ms, decided);
  for (const char host : hosts) {
    story.add({host}, 51s, Delivered{kLost, Story::anchor(50), 0, kLost});
  }
  story.add("c", 60s, Delivered{kStood, Story::anchor(60), 0, kStood});
  return story;
}

constexpr Duration kBeforeDeciding = 49s, kAfterDeciding = 52s;

TEST(Audit, LetsOnlyALaterGatewayParkABatchAndOnlyIfItsDecisionWasNotSaved) {
  constexpr Epoch kNext{Story::kEpoch.value + 1};
  const auto parked = [](Index batch, Epoch epoch) {
    Story story;
    story.doctor<Delivered>("abc", batch, [&](auto& event, auto&) {
      event.time = Delivered::kParked;
      event.decided_in = {event.batch.index + 1, epoch};
    });
    return story;
  };
  Story by_the_next = parked(Story::kBatches, kNext);
  expect_clean(by_the_next);
  Story by_the_same = parked(Story::kBatches, Story::kEpoch);
  expect_broken(by_the_same, Promise::kMedian);
  Story though_it_was_saved = parked(10, kNext);
  expect_broken(though_it_was_saved, Promise::kMedian);

  // The next batch is sealed at the very moment of the decision, and so carries it.
  Story saved_by_the_last = parked(Story::kBatches - 1, kNext);
  saved_by_the_last.doctor<Delivered>("abc", Story::kBatches - 1,
                                      [](auto& event, auto&) { ++event.decided_in.index; });
  saved_by_the_last.doctor<Decided>("g", Story::kBatches - 1,
                                    [](auto&, auto& at) { at = Story::sealing(Story::kBatches); });
  expect_broken(saved_by_the_last, Promise::kMedian);

  Story in_a_saved_place = parked(Story::kBatches - 1, kNext);
  in_a_saved_place.doctor<Decided>("g", Story::kBatches - 1, [](auto&, auto& at) {
    at = Story::sealing(Story::kBatches) + 1ms;
  });
  expect_broken(in_a_saved_place, Promise::kMedian);
}

TEST(Audit, ExcusesALostBatchOnlyIfThoseWhoHadItWereNeverAQuorum) {
  for (const char* hosts : {"ad", "bd", "ab"}) {
    Story too_few = lost_beside_a_learner(hosts, kBeforeDeciding);
    expect_clean(too_few);
  }
  Story both_majorities = lost_beside_a_learner("abd", kBeforeDeciding);
  expect_broken(both_majorities, Promise::kSameDelivery);
  Story old_majority = lost_beside_a_learner("ab", kAfterDeciding);
  expect_broken(old_majority, Promise::kSameDelivery);
  Story the_two_that_stay = lost_beside_a_learner("bc", kBeforeDeciding);
  expect_broken(the_two_that_stay, Promise::kSameDelivery);
}

TEST(Audit, ExcusesALostBatchOnlyIfTheNextGatewayCouldHaveMissedIt) {
  const auto recovered_from = [](std::vector<HostId> seats, std::string_view hosts) {
    Story story = lost_beside_a_learner(hosts, kBeforeDeciding);
    story.add("g", 55s, Seated{Epoch{2}, Story::kTiming, std::move(seats)});
    return story;
  };
  Story not_swapped = recovered_from({{"a"}, {"b"}, {"c"}}, "ab");
  expect_broken(not_swapped, Promise::kSameDelivery);
  Story swapped = recovered_from({{"d"}, {"b"}, {"c"}}, "bd");
  expect_broken(swapped, Promise::kSameDelivery);
  Story left_with_the_leaver = recovered_from({{"d"}, {"b"}, {"c"}}, "ab");
  expect_clean(left_with_the_leaver);
}

TEST(Audit, ExcusesALostBatchOnlyIfItWasNeverAcknowledged) {
  Story story = lost_beside_a_learner("bd", kBeforeDeciding);
  story.add("g", 52s, Acknowledged{{Story::kBatches + 1, Story::kEpoch}});
  expect_broken(story, Promise::kExactlyOnce);
}

TEST(Audit, TakesTwoProposalsAsASaveUnlessTheirSeatsShareAZone) {
  const auto proposed_by_a_and_b = [](std::vector<HostId> mates) {
    Story story = lost_beside_a_learner("bd", kBeforeDeciding);
    story.add("g", kBeforeDeciding + 1ms, ZoneMates{std::move(mates), {}});
    story.add("g", kBeforeDeciding + 1ms,
              Seated{Story::kEpoch, Story::kTiming, {{"a"}, {"b"}, {"c"}, {"d"}}});
    story.doctor<Decided>("g", 50, [](auto& event, auto&) {
      event.ahead = false;
      event.proposals[1].host = {"a"};
    });
    for (const char* host : {"a", "b"})
      story.add(host, 50s, Proposed{{Story::kBatches + 1, Story::kEpoch}, Story::anchor(50)});
    return story;
  };
  Story in_one_zone = proposed_by_a_and_b({{"a"}, {"b"}});
  expect_clean(in_one_zone);
  Story in_two_zones = proposed_by_a_and_b({{"b"}, {"c"}});
  expect_broken(in_two_zones, Promise::kExactlyOnce);
}

TEST(Audit, ExcusesALostBatchOnlyIfItWasDeliveredOnceAndAsDecided) {
  // Nothing takes its place, so only what is doctored can be wrong.
  const auto lost = [] {
    Story story = lost_beside_a_learner("bd", kBeforeDeciding);
    story.erase<Delivered>("c", 60);
    story.add("g", 55s, Seated{Epoch{2}, Story::kTiming, {{"a"}, {"b"}, {"c"}}});
    return story;
  };
  Story faithful = lost();
  expect_clean(faithful);
  Story other_inputs = lost();
  other_inputs.doctor<Delivered>("d", 51, [](auto& event, auto&) { ++event.inputs_checksum; });
  expect_broken(other_inputs, Promise::kExactlyOnce);
  Story not_as_sealed = lost();
  not_as_sealed.doctor<Delivered>("bd", 51, [](auto& event, auto&) { ++event.inputs_checksum; });
  expect_broken(not_as_sealed, Promise::kExactlyOnce);
  Story not_as_decided = lost();
  not_as_decided.doctor<Delivered>("bd", 51, [](auto& event, auto&) { event.time += 5ms; });
  expect_broken(not_as_decided, Promise::kMedian);
  Story twice = lost();
  constexpr EntryId kLost{Story::kBatches + 1, Story::kEpoch};
  twice.add("d", 52s, Delivered{kLost, Story::anchor(50), 0, kLost});
  expect_broken(twice, Promise::kExactlyOnce);
}

// One replica goes wrong in its last delivery, and the gateway changes much later.
TEST(Audit, ExcusesALoneDeliveryOnlyIfItWasAsDecided) {
  Story story;
  story.doctor<Delivered>("c", Story::kBatches, [](auto& event, auto&) { event.time += 2ms; });
  story.add("g", 55s, Seated{Epoch{2}, Story::kTiming, {{"a"}, {"b"}, {"c"}}});
  expect_broken(story, Promise::kSameDelivery);
}

TEST(Audit, CountsALearnerOnlyOnceItHasASeat) {
  Story story;
  story.add("d", kStart + 1ms, Proposed{kId, kAnchor});
  story.doctor<Decided>("g", kBatch, [](auto& event, auto&) { event.proposals[1].host = {"d"}; });
  expect_broken(story, Promise::kMedian);

  story.add("g", kStart - 1ms, Seated{Story::kEpoch, Story::kTiming, {{"a"}, {"b"}, {"d"}}});
  story.add("g", kStart - 1ms, Voting{{"d"}, true});
  expect_clean(story);
}

}  // namespace
}  // namespace tercet::audit
