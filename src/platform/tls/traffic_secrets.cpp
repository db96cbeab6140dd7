#include "platform/tls/traffic_secrets.h"

#include <absl/strings/escaping.h>
#include <openssl/ssl.h>

namespace tercet::net {
namespace {

int slot_in_session() {
  static const int slot = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return slot;
}

bool suits_record_layer(const SSL* session) {
  const uint8_t asked = SSL_SESSION_get_max_fragment_length(SSL_get_session(session));
  const bool wants_short_records =
      asked >= TLSEXT_max_fragment_length_512 && asked <= TLSEXT_max_fragment_length_4096;
  return SSL_CIPHER_get_id(SSL_get_current_cipher(session)) == TLS1_3_CK_AES_128_GCM_SHA256 &&
         !wants_short_records;
}

}  // namespace

void TrafficSecrets::ask_of(SSL_CTX* context) {
  if (!AesGcm::can_be_fast()) return;
  SSL_CTX_set_keylog_callback(context, note);
  // Or OpenSSL could have taken in the first records when the handshake ends.
  SSL_CTX_set_read_ahead(context, 0);
}

TrafficSecrets::TrafficSecrets(SSL* session) : session_(session) {
  SSL_set_ex_data(session, slot_in_session(), this);
}

// A line is the secret's name, the client's random number, and the secret in hex.
void TrafficSecrets::note(const SSL* session, const char* line) {
  auto& self = *static_cast<TrafficSecrets*>(SSL_get_ex_data(session, slot_in_session()));
  const ByteView words = line;
  Bytes* const secret = words.starts_with("CLIENT_TRAFFIC_SECRET_0 ")   ? &self.of_client_
                        : words.starts_with("SERVER_TRAFFIC_SECRET_0 ") ? &self.of_server_
                                                                        : nullptr;
  if (secret) *secret = absl::HexStringToBytes(line + words.rfind(' ') + 1);
}

std::unique_ptr<RecordLayer> TrafficSecrets::take_over_records() {
  if (of_client_.empty() || of_server_.empty() || !suits_record_layer(session_)) {
    wipe();
    return nullptr;
  }
  auto records = SSL_is_server(session_) ? std::make_unique<RecordLayer>(of_server_, of_client_)
                                         : std::make_unique<RecordLayer>(of_client_, of_server_);
  wipe();
  SSL_free_buffers(session_);
  return records;
}

void TrafficSecrets::wipe() {
  for (Bytes* secret : {&of_client_, &of_server_}) {
    OPENSSL_cleanse(secret->data(), secret->size());
    secret->clear();
  }
}

}  // namespace tercet::net
