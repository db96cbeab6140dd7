#include "host/storage/replica_key.h"

#include <gmock/gmock.h>

#include "host/storage/snapshot_file.h"
#include "sim/fakes/disk.h"

namespace tercet::storage {
namespace {

class ReplicaKeys : public testing::Test {
 protected:
  SharedKey make_key(uint64_t serial, char letter) {
    return std::make_shared<ReplicaKey>(disk, serial, guest,
                                        Bytes(ReplicaKey::kSecretSize, letter));
  }
  SharedKey key_on_disk() { return ReplicaKey::read_all(disk).value().keys[guest]; }
  bool is_in_the_clear() {
    return std::ranges::any_of(disk.image(), [](const auto& file) {
      return file.second.find(Bytes(64, 'p')) != Bytes::npos;
    });
  }
  Bytes stored_page() {
    return SnapshotFile::open(disk, guest, key_on_disk())
        .value()
        ->read()
        ->next()
        .value()
        .value()
        .data;
  }

  const GuestId guest{7};
  const Delta state{.core = "core", .pages = {3}, .data = Bytes(kPageSize, 'p')};
  sim::FakeDisk disk;
  const SharedKey key = make_key(1, 'k');
};

TEST_F(ReplicaKeys, ARecordOpensOnlyUnderItsOwn) {
  Bytes record = "card";
  key->encrypt_record(record, Bytes(ReplicaKey::kNonceSize, 'n'));
  EXPECT_EQ(key->decrypt_record(record), "card");
  EXPECT_FALSE(make_key(2, 'o')->decrypt_record(record));
  EXPECT_FALSE(key->decrypt_record("short"));
}

TEST_F(ReplicaKeys, ASnapshotCountsAsNoneOnceItsKeyIsDestroyed) {
  ASSERT_TRUE(SnapshotFile::open(disk, guest, key).value()->advance({2}, {&state, 1}));
  EXPECT_FALSE(is_in_the_clear());
  EXPECT_EQ(stored_page(), state.data);
  ASSERT_TRUE(key->destroy() && key->store());
  EXPECT_FALSE(key_on_disk());
  EXPECT_TRUE(SnapshotFile::open(disk, guest).value()->checkpoint().is_genesis());
}

TEST_F(ReplicaKeys, AnOlderSnapshotIsEncryptedWithAllThatWasStagedForIt) {
  ASSERT_TRUE(SnapshotFile::open(disk, guest).value()->advance({2}, {&state, 1}));
  const auto file = SnapshotFile::open(disk, guest, key).value();
  const Delta more{.pages = {4}, .data = state.data};
  ASSERT_TRUE(file->stage({&more, 1}) && is_in_the_clear());
  ASSERT_TRUE(file->encrypt(key) && file->advance({3}, {}));
  EXPECT_FALSE(is_in_the_clear());
  EXPECT_EQ(stored_page(), state.data + more.data);
}

TEST_F(ReplicaKeys, OneCopyIsEnoughAndAScrubMendsBoth) {
  ASSERT_TRUE(key->store());
  const std::string name = disk.image().begin()->first;
  disk.rot(name, 60, 1);
  EXPECT_TRUE(key_on_disk());
  EXPECT_EQ(key->scrub(), false);
  disk.rot(name, 0, 2 * kPageSize);
  EXPECT_EQ(key->scrub(), true);
  EXPECT_TRUE(key_on_disk());
}

TEST_F(ReplicaKeys, AnEarlierKeyOfTheSameGuestIsDestroyedAtTheStart) {
  ASSERT_TRUE(key->store() && make_key(2, 'o')->store());
  ASSERT_TRUE(key_on_disk());
  EXPECT_THAT(disk.list().value(), testing::ElementsAre("key-0000000000000002"));
}

}  // namespace
}  // namespace tercet::storage
