// The key under which one replica's log records and snapshots lie on this host's disk.
//
// The log is shared by all guests, its segments are reused, and a deleted file's blocks stay on the
// disk. So a replica's data cannot be wiped when its guest stops. Its key can, which is in one
// small file beside the data. Each host draws its own keys, and none leaves it. So a disk is all
// that a rebuild needs, and the key hides nothing from somebody who has the disk while the replica
// lives.
//
// Invariant: store() has returned before anything under the key is synced.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "common/base/aes_gcm.h"
#include "common/base/ids.h"
#include "common/runtime/disk.h"

namespace tercet::storage {

class ReplicaKey;
using SharedKey = std::shared_ptr<ReplicaKey>;  // Null for a replica that is not encrypted.

// Any thread may call.
class ReplicaKey {
 public:
  static constexpr size_t kSecretSize = 32;
  static constexpr size_t kNonceSize = 12;

  struct OnDisk {
    std::map<GuestId, SharedKey> keys;
    uint64_t last_serial = 0;
  };
  // Blocks. It destroys any key that a later one of the same guest has superseded.
  static Result<OnDisk> read_all(Disk& disk);

  // `serial` names its file, and must be higher than any other on the disk.
  ReplicaKey(Disk& disk, uint64_t serial, GuestId guest, ByteView secret);
  ~ReplicaKey();

  // These three block. After destroy(), the others do nothing.
  Result<> store();
  // True if the file was damaged or gone, and has been written again.
  Result<bool> scrub();
  Result<> destroy();

  // Encrypts `buffer` from `start` on, in place, by AES-128-GCM, and appends its tag and `nonce`,
  // which must never be used again.
  void encrypt_record(Bytes& buffer, ByteView nonce, size_t start = 0) const;
  // Empty if it was encrypted under another key.
  std::optional<Bytes> decrypt_record(ByteView encrypted) const;

  // AES-256-XTS, with each page's number as its tweak. Only whole pages may be written.
  std::unique_ptr<File> encrypt_pages_of(std::unique_ptr<File> file) const;

 private:
  enum class State { kInMemory, kStored, kDestroyed };

  Bytes file_content() const;

  std::optional<AesGcm> record_cipher_;
  Disk& disk_;
  const std::string file_name_;
  const GuestId guest_;
  Bytes secret_;
  std::array<uint8_t, 64> page_key_{};
  std::mutex file_mutex_;
  State state_ = State::kInMemory;
};

}  // namespace tercet::storage
