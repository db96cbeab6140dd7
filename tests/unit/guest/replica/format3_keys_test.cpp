// Idempotency keys that a guest of format 3 recorded. That format mixed ordinary keys with UUIDv7s
// in its history, and compared callers by another rule.
//
// Release 0.3.0 wrote tests/golden/format3_keys.backup, from a guest that it ran in format 3 with
// the limits below. The guest has answered POST /count under the keys "0" to "199", each followed
// by a UUIDv7. Then it answered under "plain", with the headers `X-Api-Key: ann` and `Shop: 1`.
#include <filesystem>
#include <random>

#include "cluster/api/backup_file.h"
#include "common/base/files.h"
#include "common/model/caller_identity.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

class KeysOfFormat3 : public testing::Test {
 protected:
  static GuestSpec limited_spec() {
    GuestSpec limited = usual_spec();
    limited.key_limit = 2, limited.key_history = 400, limited.key_lifetime = 1h;
    return limited;
  }

  Driver restored(ByteView state) const { return {load_program(backup.wasm).value(), spec, state}; }

  Received pay(const std::string& key, const std::string& headers = "") {
    Bytes storage;
    return driver.ask({.target = "/count",
                       .key = key,
                       .headers = headers,
                       .caller = identify_caller(spec, headers, "", storage)});
  }

  const api::BackupFile backup =
      api::BackupFile::parse(
          read_file(std::filesystem::path(FORMAT2_BACKUP).replace_filename("format3_keys.backup"))
              .value())
          .value();
  const GuestSpec spec = limited_spec();
  Driver driver = restored(backup.state);
};

TEST_F(KeysOfFormat3, AreComparedByItsRule) {
  for (int restores = 0; restores < 2; ++restores) {
    driver.restore();
    EXPECT_TRUE(pay("plain", "X-Api-Key: ann\r\nShop: 1\r\n").replayed);
    EXPECT_EQ(pay("plain", "X-Api-Key: bob\r\nShop: 1\r\n").status, 422);
    driver = restored(driver.back_up());
  }
}

TEST_F(KeysOfFormat3, ThatItMixedWithUuidsLastTheirLifetime) {
  for (uint32_t key = 200; key < 2000; ++key) {
    if (key == 700) driver.restore();
    if (key == 1200) driver = restored(driver.back_up());
    driver.run_for(500ms);
    pay(uuid_at(driver.now(), key));
  }
  for (int key = 2000; key < 2400; ++key) ASSERT_EQ(pay(std::to_string(key)).status, 200) << key;
  for (int key = 0; key < 200; ++key) ASSERT_EQ(pay(std::to_string(key)).status, 410) << key;
  driver.run_for(1h);
  EXPECT_EQ(pay("0").status, 200);
}

TEST_F(KeysOfFormat3, AreCountedAlikeByAReplicaFromASnapshot) {
  std::vector<Digest> hashes;
  for (const bool restores : {false, true}) {
    driver = restored(backup.state);
    std::mt19937 random(1);
    for (uint32_t turn = 400; turn < 1200; ++turn) {
      if (restores && turn % 50 == 1) driver.restore();
      pay(random() % 3 > 0 ? std::to_string(turn) : uuid_at(driver.now(), turn));
      driver.run_for(6s);
    }
    hashes.push_back(driver.snapshot());
  }
  EXPECT_EQ(hashes[0], hashes[1]);
}

}  // namespace
}  // namespace tercet::replica
