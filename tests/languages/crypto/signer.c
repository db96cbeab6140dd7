// For test_crypto.py: it runs the operation in a request's path on the lines of its body, which are
// hexadecimal.
#include <stdio.h>
#include <tercet_crypto.h>

static void decode_lines(tercet_text body, tercet_text* lines) {
  char* out = (char*)body.data;
  *lines = tercet_text_of(out, 0);
  for (const char* in = body.data; in < body.data + body.size; ++in) {
    if (*in == '\n') {
      *++lines = tercet_text_of(out, 0);
      continue;
    }
    *out++ = (char)strtol((char[]){in[0], in[1], 0}, NULL, 16);
    ++lines->size;
    ++in;
  }
}

static char result[1 << 20];

static int give(tercet_text text) {
  memcpy(result, text.data, text.size);
  return (int)text.size;
}

static int run_with_key(const char* target, const tercet_text* given) {
  const tercet_scheme scheme = strstr(target, "RS256")   ? TERCET_RSA_PKCS1
                               : strstr(target, "PS256") ? TERCET_RSA_PSS
                               : strstr(target, "ES256") ? TERCET_ECDSA
                                                         : TERCET_ED25519;
  tercet_key key;
  const int error = strstr(target, "/verify-point")
                        ? tercet_make_key(&key, TERCET_P256_PUBLIC, given++, 2)
                        : tercet_read_key(&key, TERCET_PEM, given[0]);
  if (error) return error;
  if (strstr(target, "/verify"))
    return tercet_verify(&key, scheme, TERCET_SHA256, given[1], given[2]) ? 0 : -1;
  tercet_signature signature;
  return tercet_sign(&key, scheme, TERCET_SHA256, given[1], &signature)
             ? -1
             : give(TERCET_BYTES(signature));
}

// The size of the result, or less than 0.
static int run(tercet_text target, const tercet_text* given) {
  if (tercet_equals(target, "/hash")) {
    const size_t size = 100000 * given[0].size;
    for (size_t at = 0; at < size; ++at) result[at] = given[0].data[at % given[0].size];
    const tercet_digest digest = tercet_hash(TERCET_SHA384, tercet_text_of(result, size));
    return give(TERCET_BYTES(digest));
  }
  if (tercet_equals(target, "/hmac")) {
    const tercet_digest digest = tercet_hmac(TERCET_SHA512, given[0], given[1]);
    return give(TERCET_BYTES(digest));
  }
  if (tercet_equals(target, "/verify-hmac"))
    return tercet_verify_hmac(TERCET_SHA512, given[0], given[1], given[2]) ? 0 : -1;
  if (tercet_equals(target, "/encrypt"))
    return tercet_encrypt(given[0], given[1], given[2], given[3], result);
  if (tercet_equals(target, "/decrypt"))
    return tercet_decrypt(given[0], given[1], given[2], given[3], result);
  return run_with_key(target.data, given);
}

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    tercet_text given[4] = {0};
    decode_lines(event.body, given);
    const int size = run(event.target, given);
    tercet_reply(event.id, size < 0 ? 400 : 200, TERCET_TEXT(""),
                 tercet_text_of(result, size < 0 ? 0 : size));
  }
}
