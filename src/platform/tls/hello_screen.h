// Looks at the start of a client's TLS handshake before OpenSSL does.
//
// OpenSSL sets aside as much as a ClientHello claims, up to 128 KiB, and has no setting for that.
// Ten bytes would cost the server 224 KiB. Real hellos have under 3 KiB, and are in the clear.
#pragma once

#include "common/base/bytes.h"

namespace tercet::net {

class HelloScreen {
 public:
  static constexpr size_t kLongestHello = 16 << 10;

  // The client's next bytes. False if a hello is too long, or a record of the handshake is empty.
  bool pass(ByteView bytes);
  // The first hello is not whole yet, so OpenSSL has nothing to do.
  bool awaits_hello() const { return awaits_hello_; }

 private:
  bool pass_handshake(ByteView bytes);

  Bytes record_head_;
  size_t left_of_record_ = 0;
  Bytes message_head_;
  size_t left_of_message_ = 0;
  bool awaits_hello_ = true;
  bool is_done_ = false;  // No hello can follow.
};

}  // namespace tercet::net
