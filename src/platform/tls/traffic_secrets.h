// Takes a session's application traffic secrets from OpenSSL, which shows them only as a key log.
#pragma once

#include <memory>

#include "platform/tls/record_layer.h"

struct ssl_st;
struct ssl_ctx_st;

namespace tercet::net {

class TrafficSecrets {
 public:
  // Sessions of this context will give up their secrets. Any that it dials must be our own nodes.
  static void ask_of(ssl_ctx_st* context);

  // It must outlive the session's handshake.
  explicit TrafficSecrets(ssl_st* session);
  TrafficSecrets(const TrafficSecrets&) = delete;
  ~TrafficSecrets() { wipe(); }

  // Call it when the handshake is over. Null if the records must be left to OpenSSL.
  std::unique_ptr<RecordLayer> take_over_records();

 private:
  static void note(const ssl_st* session, const char* line);
  void wipe();

  ssl_st* const session_;
  Bytes of_client_;
  Bytes of_server_;
};

}  // namespace tercet::net
