#include "controller/state/register_choice.h"

#include <gmock/gmock.h>

#include "cluster/records/keys.h"
#include "cluster/records/past_page.h"
#include "cluster/records/register_records.h"
#include "cluster/records/withdrawn_record.h"
#include "common/base/codec.h"
#include "protocol/archive/register_origins.h"

namespace tercet::controller {
namespace {

using archive::RegisterCopy;
using testing::ElementsAre;

archive::RegisterEntry token(const std::string& tenant, const std::string& hash) {
  return {cluster::keys::kTenants + tenant, SharedBytes(print_record(cluster::TenantRecord{hash}))};
}

RegisterCopy copy_of(const std::string& origin, archive::RegisterMark mark,
                     std::vector<archive::RegisterEntry> entries) {
  return {mark, "main", {origin}, std::move(entries)};
}

std::vector<std::string> hashes_in(const RegisterCopy& copy) {
  std::vector<std::string> hashes;
  for (const auto& [key, value] : copy.entries)
    hashes.push_back(
        cluster::parse_record<cluster::TenantRecord>(value->view()).value().token_hash);
  return hashes;
}

archive::RegisterEntry own_key(uint64_t id) {
  return {cluster::keys::succession({id}), SharedBytes(print_record(cluster::SuccessionRecord{}))};
}

archive::RegisterEntry page(const std::string& key, const std::vector<uint64_t>& ids) {
  std::vector<cluster::PastEntry> entries;
  entries.reserve(ids.size());
  for (const uint64_t id : ids) entries.push_back(cluster::pack_succession({id}, {}));
  return {key, SharedBytes(cluster::print_page(entries))};
}

auto is(const archive::RegisterEntry& entry) { return testing::FieldsAre(entry.key, entry.value); }

TEST(RegisterChoice, AnOldEtcdKeepsNothingThatTheNewestCopyLacks) {
  const RegisterCopy old = copy_of("one", {1, 900}, {token("ann", "stolen"), token("bob", "gone")});
  const RegisterCopy newest = copy_of("one", {2, 5}, {token("ann", "fresh")});
  EXPECT_THAT(hashes_in(choose_register({old, {old, newest}})), ElementsAre("fresh"));
}

TEST(RegisterChoice, TwoRegistersKeepTheWithdrawalsOfBothFromOneName) {
  const auto withdrawal = [](uint64_t value) -> archive::RegisterEntry {
    const cluster::WithdrawnRecord record{.settings = {{value, true, {1, value}}}};
    return {cluster::keys::kWithdrawn + "ann/till", SharedBytes(encode(record))};
  };
  const RegisterCopy chosen = choose_register(
      {copy_of("new", {1, 1}, {withdrawal(2)}), {copy_of("lost", {1, 1}, {withdrawal(1)})}});
  const auto record = decode<cluster::WithdrawnRecord>(chosen.entries.at(0).value->view()).value();
  EXPECT_TRUE(record.has_withdrawn({1, 1}));
  EXPECT_TRUE(record.has_withdrawn({1, 2}));
}

// The register that a leader makes from a copy that may be behind.
RegisterCopy going_on_from(RegisterCopy copy, archive::RegisterMark mark) {
  copy.origins.push_back(archive::cut_after(copy, "random"));
  copy.mark = mark;
  return copy;
}

archive::RegisterEntry succession(uint64_t id, uint64_t generation,
                                  cluster::SuccessionRecord::Stage stage) {
  const cluster::SuccessionRecord record{
      .tenant = "ann", .guest = {id}, .generation = generation, .stage = stage};
  return {cluster::keys::succession({id}), SharedBytes(print_record(record))};
}

TEST(RegisterChoice, ACopyThatWentPastTheOneThatWasClaimedIsMergedOnce) {
  using enum cluster::SuccessionRecord::Stage;
  const RegisterCopy from_s3 =
      copy_of("one", {4, 90}, {succession(1, 0, kLive), succession(2, 0, kLive)});
  const RegisterCopy survivor =
      copy_of("one", {4, 97},
              {succession(1, 0, kEnded), succession(2, 0, kEnded), succession(3, 0, kLive)});
  RegisterCopy own = going_on_from(from_s3, {5, 10});
  own.entries.at(1) = succession(2, 1, kLive);
  EXPECT_FALSE(archive::need_merging(own, from_s3));
  EXPECT_TRUE(archive::need_merging(own, survivor));

  const RegisterCopy chosen = choose_register({own, {own, survivor}});
  EXPECT_THAT(chosen.entries, ElementsAre(is(succession(1, 0, kEnded)), is(succession(2, 1, kLive)),
                                          is(succession(3, 0, kLive))));
  for (const RegisterCopy& copy : {from_s3, survivor, own})
    EXPECT_FALSE(archive::need_merging(chosen, copy));
}

TEST(RegisterChoice, AMergeUndoesNoStop) {
  using enum cluster::SuccessionRecord::Stage;
  const RegisterCopy own =
      going_on_from(copy_of("one", {4, 90}, {succession(1, 1, kEnded)}), {5, 10});
  EXPECT_THAT(choose_register({own, {copy_of("one", {4, 97}, {succession(1, 2, kLive)})}}).entries,
              ElementsAre(is(succession(1, 1, kEnded))));
}

TEST(RegisterChoice, ALaterCopyOfAMergedRegisterIsMergedTooAndVoidsItsTokens) {
  const RegisterCopy early = copy_of("lost", {2, 5}, {token("ann", "stolen")});
  const RegisterCopy late = copy_of("lost", {2, 6}, {token("ann", ""), token("bob", "unsure")});
  RegisterCopy own = choose_register({copy_of("new", {1, 1}, {}), {early}});
  own.mark = {3, 1};
  EXPECT_THAT(hashes_in(choose_register({own, {early}})), ElementsAre("stolen"));
  EXPECT_THAT(hashes_in(choose_register({own, {late}})), ElementsAre("", ""));
}

TEST(RegisterChoice, AnyTwoLinesOfOneRegisterNeedNoSecondMerge) {
  const RegisterCopy root = copy_of("one", {1, 5}, {});
  const RegisterCopy first = going_on_from(root, {2, 5});
  const RegisterCopy later = copy_of("one", {3, 1}, {});
  const std::vector<RegisterCopy> all{{},
                                      root,
                                      first,
                                      later,
                                      going_on_from(first, {3, 2}),
                                      going_on_from(later, {4, 1}),
                                      copy_of("other", {2, 9}, {}),
                                      choose_register({copy_of("other", {2, 9}, {}), {root}})};
  for (const RegisterCopy& own : all) {
    for (const RegisterCopy& one : all) {
      for (const RegisterCopy& other : all) {
        RegisterCopy chosen = choose_register({own, {one, other}});
        if (!chosen.exists()) continue;
        chosen.mark = {9, 1};
        for (const RegisterCopy& copy : {own, one, other})
          EXPECT_FALSE(archive::need_merging(chosen, copy)) << testing::PrintToString(copy.origins);
      }
    }
  }
}

TEST(RegisterChoice, PagesOfOneKeyKeepTheRecordsOfBoth) {
  const std::string key = cluster::keys::kPastStops + "ann/1";
  const RegisterCopy own = going_on_from(copy_of("one", {1, 1}, {page(key, {1, 2})}), {2, 1});
  EXPECT_THAT(choose_register({own, {copy_of("one", {1, 2}, {page(key, {1, 3})})}}).entries,
              ElementsAre(is(page(key, {1, 2, 3}))));
}

TEST(RegisterChoice, PackedWithdrawalsFromOneNameAreUnitedInWhicheverPageIsRead) {
  const auto packed = [](uint64_t value) -> archive::RegisterEntry {
    const cluster::WithdrawnRecord record{.settings = {{value, true, {1, value}}}};
    return {cluster::keys::kPastWithdrawals + "ann/" + std::to_string(value),
            SharedBytes(cluster::print_page({{cluster::past_key_of("till"), encode(record)}}))};
  };
  const RegisterCopy chosen = choose_register(
      {copy_of("new", {1, 1}, {packed(2)}), {copy_of("lost", {1, 1}, {packed(1)})}});
  ASSERT_EQ(chosen.entries.size(), 2);
  for (const auto& [key, value] : chosen.entries) {
    const Bytes entry = cluster::parse_page(value->view()).value().at(0).value;
    const auto record = decode<cluster::WithdrawnRecord>(ByteView(entry)).value();
    EXPECT_TRUE(record.has_withdrawn({1, 1}) && record.has_withdrawn({1, 2})) << key;
  }
}

TEST(RegisterChoice, AnEtcdThatIsAheadStands) {
  const RegisterCopy stored = copy_of("one", {2, 5}, {token("ann", "stolen")});
  const RegisterCopy ahead = copy_of("one", {2, 6}, {token("ann", "fresh")});
  EXPECT_THAT(hashes_in(choose_register({ahead, {stored, {}}})), ElementsAre("fresh"));
}

TEST(RegisterChoice, ARecordThatIsDamagedOrMissingInEtcdIsRepaired) {
  const RegisterCopy stored = copy_of("one", {2, 5}, {token("ann", "a"), token("bob", "b")});
  const RegisterCopy damaged =
      copy_of("one", {2, 5}, {{cluster::keys::kTenants + "ann", SharedBytes("?")}});
  EXPECT_THAT(hashes_in(choose_register({damaged, {stored}})), ElementsAre("a", "b"));
}

TEST(RegisterChoice, AnEtcdWithoutARegisterAddsOnlyWhatTheArchiversLack) {
  const RegisterCopy own{.entries = {token("ann", "stolen"), token("bob", "b")}};
  const RegisterCopy stored = copy_of("one", {2, 5}, {token("ann", "fresh")});
  EXPECT_THAT(hashes_in(choose_register({own, {stored}})), ElementsAre("fresh", "b"));
}

TEST(RegisterChoice, AnEtcdWithoutARegisterAddsNoKeyOfASuccessionThatWasPacked) {
  const auto files = page(cluster::keys::kPastFiles + "ann/1", {7});
  const auto stops = page(cluster::keys::kPastStops + "ann/1", {8});
  const RegisterCopy own{.entries = {own_key(7), own_key(8), own_key(9)}};
  EXPECT_THAT(choose_register({own, {copy_of("one", {2, 5}, {files, stops})}}).entries,
              ElementsAre(is(files), is(stops), is(own_key(9))));
}

TEST(RegisterChoice, AnEtcdWithoutARegisterAddsOfItsPagesOnlyWhatTheArchiversLack) {
  const std::string stops = cluster::keys::kPastStops + "ann/";
  const auto files = page(cluster::keys::kPastFiles + "ann/1", {6, 7});
  const RegisterCopy own{.entries = {page(stops + "1", {6}), page(stops + "2", {7, 8, 9})}};
  EXPECT_THAT(choose_register({own, {copy_of("one", {2, 5}, {files, own_key(8)})}}).entries,
              ElementsAre(is(files), is(page(stops + "2", {9})), is(own_key(8))));
}

TEST(RegisterChoice, AnotherSitesRegisterIsMergedFromItsNewestCopyWhateverItsMark) {
  const RegisterCopy own = copy_of("one", {1, 5}, {token("ann", "ours")});
  const RegisterCopy stale = copy_of("two", {8, 1}, {token("bob", "stolen"), token("cy", "gone")});
  const RegisterCopy theirs = copy_of("two", {9, 1}, {token("ann", "theirs"), token("bob", "b")});
  const RegisterCopy chosen = choose_register({own, {stale, theirs}});
  EXPECT_THAT(hashes_in(chosen), ElementsAre("ours", "b"));
  EXPECT_THAT(chosen.origins, ElementsAre("two", archive::cut_after(theirs, {}), "one"));
}

TEST(RegisterChoice, ARegisterThatMayBeBehindGrantsNoTokenAndNoContinuation) {
  const cluster::SuccessionRecord stopped{.stage = cluster::SuccessionRecord::Stage::kEnded,
                                          .final_backup = cluster::FinalBackup{"state"}};
  RegisterCopy copy = copy_of(
      "one", {1, 5},
      {token("ann", "a"), {cluster::keys::succession({7}), SharedBytes(print_record(stopped))}});
  void_grants(copy);
  EXPECT_EQ(copy.entries[0].value, token("ann", "").value);
  const auto file =
      cluster::parse_record<cluster::SuccessionRecord>(copy.entries[1].value->view())->final_backup;
  EXPECT_EQ(file->state, "");
  EXPECT_TRUE(file->has_moved);
}

}  // namespace
}  // namespace tercet::controller
