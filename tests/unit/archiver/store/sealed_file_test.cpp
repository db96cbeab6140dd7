#include "archiver/store/sealed_file.h"

#include <gmock/gmock.h>

namespace tercet::archive {
namespace {

const Secret kKey = derive_secret("the archive's key", "archive");
const std::vector<Bytes> kRecords = {"first", "", Bytes(70'000, 'x'), "other"};

class SealedRun : public testing::TestWithParam<Cipher> {
 protected:
  // The header, and then each record with its length.
  static std::vector<Bytes> sealed_parts() {
    std::vector<Bytes> parts(1);
    RecordCipher cipher = RecordCipher::begin(GetParam(), kKey, "name", parts[0]);
    for (size_t at = 0; at <= kRecords.size(); ++at) {
      const Bytes record = at < kRecords.size() ? kRecords[at] : "";
      const uint32_t length = record.size() + RecordCipher::kOverhead;
      parts.emplace_back(reinterpret_cast<const char*>(&length), sizeof length);
      const size_t start = parts.back().size();
      cipher.seal(parts.back().append(record), start, at == kRecords.size());
    }
    return parts;
  }

  static Result<std::vector<Bytes>> read(const std::vector<Bytes>& parts, const Secret& key = kKey,
                                         const std::string& name = "name") {
    Bytes content;
    for (const Bytes& part : parts) content += part;
    std::vector<Bytes> records;
    TERCET_TRY(
        read_sealed_bytes(content, key, name, [&](ByteView each) { records.emplace_back(each); }));
    return records;
  }
};

TEST_P(SealedRun, IsReadBackOnlyUnderItsOwnKeyAndName) {
  const std::vector<Bytes> parts = sealed_parts();
  EXPECT_TRUE(read(parts).value() == kRecords);
  EXPECT_THAT(parts[1], testing::Not(testing::HasSubstr("first")));
  EXPECT_FALSE(read(parts, derive_secret("another key", "archive")));
  EXPECT_FALSE(read(parts, kKey, "another name"));
}

TEST_P(SealedRun, IsRefusedIfAnyPartIsChangedLeftOutMovedOrOfAnotherRun) {
  const std::vector<Bytes> parts = sealed_parts(), others = sealed_parts();
  for (size_t at = 0; at < parts.size(); ++at) {
    for (size_t byte = 0; byte < std::min<size_t>(parts[at].size(), 64); ++byte) {
      std::vector<Bytes> changed = parts;
      changed[at][byte] ^= 1;
      EXPECT_FALSE(read(changed)) << at << " " << byte;
    }
    std::vector<Bytes> shorter = parts, mixed = parts, moved = parts;
    shorter.erase(shorter.begin() + static_cast<ptrdiff_t>(at));
    mixed[at] = others[at];
    std::swap(moved[at], moved[(at + 3) % parts.size()]);
    EXPECT_FALSE(read(shorter) || read(mixed) || read(moved)) << at;
  }
}

TEST_P(SealedRun, ABlockOfTheJournalOpensOnlyWhole) {
  const Bytes sealed = seal_block(kKey, "changes", GetParam());
  EXPECT_EQ(open_block(kKey, sealed), "changes");
  EXPECT_NE(seal_block(kKey, "changes", GetParam()), sealed);
  for (size_t at = 0; at < sealed.size(); ++at) {
    Bytes changed = sealed;
    changed[at] ^= 1;
    EXPECT_FALSE(open_block(kKey, changed) || open_block(kKey, sealed.substr(0, at))) << at;
  }
}

INSTANTIATE_TEST_SUITE_P(Ciphers, SealedRun,
                         testing::Values(Cipher::kSecretStream, Cipher::kAesGcm));

}  // namespace
}  // namespace tercet::archive
