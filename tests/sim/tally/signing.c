// As direct.c, but that each reply goes through the host's cryptography. A refusal is a crash, and
// any difference between replicas, or after a replay, changes the clock and so all later replies.
#include <tercet_crypto.h>

#include "transport.h"

const size_t kOwnVariablesSize = 0;

bool next_event(tercet_event* event, int64_t timeout) {
  return next_of_tercets_events(event, timeout);
}

static tercet_signature sign_and_verify(tercet_text secret, tercet_text message) {
  static tercet_key key, public_key;
  const bool is_ecdsa = secret.data[0] % 4 != 0;
  const tercet_scheme scheme = is_ecdsa ? TERCET_ECDSA : TERCET_ED25519;
  tercet_signature signature;
  if (tercet_make_key(&key, is_ecdsa ? TERCET_P256_PRIVATE : TERCET_ED25519_PRIVATE, &secret, 1) ||
      tercet_public_key(&public_key, &key) ||
      tercet_sign(&key, scheme, TERCET_SHA256, message, &signature) ||
      !tercet_verify(&public_key, scheme, TERCET_SHA256, message, TERCET_BYTES(signature))) {
    abort();
  }
  return signature;
}

void send_reply(uint64_t request, const void* body, size_t size) {
  const tercet_text reply = tercet_text_of(body, size), nonce = TERCET_TEXT("twelve bytes");
  const tercet_digest secret = tercet_hmac(TERCET_SHA256, TERCET_TEXT("tally"), reply);
  char sealed[32 + TERCET_TAG_SIZE];
  memcpy(sealed, secret.data, 32);
  // Only now and then, since the stories expect a guest with time to spare.
  if (secret.data[1] % 16 == 0) {
    const tercet_signature signature = sign_and_verify(TERCET_BYTES(secret), reply);
    memcpy(sealed, signature.data + 32, 32);
  }
  if (tercet_encrypt(TERCET_BYTES(secret), nonce, reply, tercet_text_of(sealed, 32), sealed) < 0) {
    abort();
  }
  for (volatile int left = sealed[32]; left > 0;) left = left - 1;
  tercet_reply(request, 200, TERCET_TEXT(""), reply);
}
