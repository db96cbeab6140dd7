// Encrypts a run of records, so that none can be changed, left out, moved or taken from another
// run. The run begins with a header that names its cipher, so a reader takes either.

#pragma once

#include <sodium/crypto_secretstream_xchacha20poly1305.h>

#include <memory>
#include <optional>
#include <variant>

#include "common/base/aes_gcm.h"
#include "common/model/secret.h"

namespace tercet::archive {

enum class Cipher {
  kSecretStream,  // libsodium's. A folder of format 5 may have no other.
  kAesGcm,        // Ten times as fast. Each run has a key of its own, from a salt in its header.
};

class RecordCipher {
 public:
  static constexpr size_t kHeaderSize = 32;
  static constexpr size_t kOverhead = 17;  // Of each record.

  // Appends the header of a new run, which is bound to `name`.
  static RecordCipher begin(Cipher cipher, const Secret& key, std::string name, Bytes& out);
  // Empty unless that is a header.
  static std::optional<RecordCipher> resume(const Secret& key, std::string name, ByteView header);

  // Encrypts the next record, which is all of `out` from `start` on.
  void seal(Bytes& out, size_t start, bool is_last);
  // Sets `record`, and returns whether it is the last. Empty if that is not the next record.
  std::optional<bool> open(ByteView sealed, Bytes& record);

 private:
  using SecretStream = crypto_secretstream_xchacha20poly1305_state;
  // A record is followed by a byte that says whether it is the last. Its number is its nonce.
  struct GcmRun {
    GcmRun(const Secret& key, ByteView header);
    AesGcm::Nonce next_nonce();

    std::unique_ptr<AesGcm> cipher;
    uint64_t records = 0;
  };

  RecordCipher(std::string name, std::variant<SecretStream, GcmRun> state)
      : name_(std::move(name)), state_(std::move(state)) {}

  std::string name_;
  std::variant<SecretStream, GcmRun> state_;
};

}  // namespace tercet::archive
