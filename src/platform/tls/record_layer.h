// The records of a TLS 1.3 session under AES-128-GCM, once its handshake is over (RFC 8446, 5).
//
// A link carries one small frame a tick, and a client one small request in a record. OpenSSL's way
// through its own layers then costs several times what the cipher does. So OpenSSL shakes hands and
// hands the keys over, as it does to a kernel that offloads TLS. The peer cannot tell the
// difference.
//
// It knows all that a client may send: data, alerts and new keys. A server must send no ticket and
// ask for no certificate, so a client keeps OpenSSL's records unless it calls one of our own nodes.
// Nothing that the peer sends makes it write: a new key that is asked for goes with the next data.
#pragma once

#include <optional>

#include "common/base/aes_gcm.h"

namespace tercet::net {

class RecordLayer {
 public:
  // A link can last for years, and a key is safe for 2^24 records (RFC 8446, 5.5). Far fewer cost
  // nothing, and make the change of key an everyday path.
  static constexpr uint64_t kRecordsPerKey = 1 << 16;
  // Empty records and new keys take the loop's time, and lead to nothing. So many in a row are
  // allowed, as OpenSSL does for the former.
  static constexpr unsigned kMostRecordsWithoutData = 32;

  // The application traffic secrets, of the two directions. No record may have used them yet.
  RecordLayer(ByteView own_secret, ByteView peers_secret)
      : sending_(own_secret), receiving_(peers_secret) {}

  // Both append whole records to `out`.
  void seal(ByteView head, ByteView body, Bytes& out);
  void seal_farewell(Bytes& out);

  struct Opened {
    ByteView plaintext;  // In `room`. It is sound even if what followed it was not.
    bool ended = false;  // The peer has said farewell.
    ByteView failure;    // If not empty, nothing more may be opened.
  };
  // Opens the records that `bytes` complete, and keeps the rest. `room` only ever grows.
  Opened open(ByteView bytes, Bytes& room);
  bool has_part_of_a_record() const { return !partial_.empty(); }

 private:
  enum class Content : char { kAlert = 21, kHandshake = 22, kData = 23 };

  class Direction {
   public:
    explicit Direction(ByteView secret);
    ~Direction();

    // Goes on to the next key, and forgets this one (RFC 8446, 7.2).
    void renew();
    bool is_worn() const { return sequence_ >= kRecordsPerKey; }
    AesGcm::Nonce next_nonce();
    const AesGcm& cipher() const { return *cipher_; }

   private:
    using Secret = std::array<char, 32>;

    void derive_key();

    Secret secret_{};
    AesGcm::Nonce iv_;
    uint64_t sequence_ = 0;
    std::optional<AesGcm> cipher_;
  };

  void seal_record(Content content, ByteView head, ByteView body, Bytes& out);
  // Takes one whole record from `partial_` and `bytes`. Empty if there is none yet.
  std::optional<ByteView> take_record(ByteView& bytes);
  // Appends its data to the plaintext, which `into` must follow.
  void open_record(ByteView record, char* into, Opened& opened);
  // These two return a failure, or nothing.
  ByteView take_handshake(ByteView part);
  ByteView take_alert(ByteView alert, Opened& opened);

  Direction sending_;
  Direction receiving_;
  Bytes partial_;
  Bytes handshake_;  // The start of a message that has come in pieces.
  unsigned records_without_data_ = 0;
  bool owes_new_key_ = false;
  bool has_canceled_ = false;
};

}  // namespace tercet::net
