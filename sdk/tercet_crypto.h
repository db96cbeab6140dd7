// Cryptography that the host does for a guest, for C and C++. See docs/partners.md.
//
//   tercet_key key;
//   if (tercet_read_key(&key, TERCET_PEM, tercet_string(getenv("ISSUER_KEY"))) != 0) ...
//   if (tercet_verify(&key, TERCET_ECDSA, TERCET_SHA256, message, signature)) ...
#ifndef TERCET_CRYPTO_H
#define TERCET_CRYPTO_H

#include <wasi/api.h>

#include "tercet.h"

#ifdef __cplusplus
extern "C" {
#endif

#define TERCET_MAX_KEY_SIZE 2560
#define TERCET_MAX_SIGNATURE_SIZE 512
#define TERCET_TAG_SIZE 16
#define TERCET_ANY_SALT_SIZE (-1)

// A function that returns one of these has written nothing.
typedef enum {
  TERCET_CRYPTO_MISMATCH = -1,      // The signature or the tag is wrong.
  TERCET_CRYPTO_BAD_KEY = -2,       // Malformed, of an unsupported size, or for another scheme.
  TERCET_CRYPTO_BAD_ARGUMENT = -3,  // An unknown algorithm, or a size that it does not allow.
  TERCET_CRYPTO_TOO_LARGE = -4,     // An input is over its limit, or a buffer is too small.
} tercet_crypto_error;

typedef enum {
  TERCET_SHA1 = 1,
  TERCET_SHA224 = 224,
  TERCET_SHA256 = 256,
  TERCET_SHA384 = 384,
  TERCET_SHA512 = 512,
} tercet_hash_kind;

typedef enum {
  TERCET_RSA_PKCS1 = 1,
  TERCET_RSA_PSS = 2,  // Its mask uses the same hash as its message.
  TERCET_ECDSA = 3,    // On P-256. A signature is r and s in 32 bytes each, as in a JWT.
  TERCET_ED25519 = 4,  // It ignores the hash that is named.
} tercet_scheme;

typedef enum {
  TERCET_PEM = 0,    // The first key in the text: SPKI, PKCS #8, PKCS #1 or SEC 1. Not encrypted.
  TERCET_SPKI = 1,   // A public key, in DER.
  TERCET_PKCS8 = 2,  // A private key, in DER.
} tercet_key_format;

// The host takes a key as one byte of its kind, and then these members of its JWK. Each is two
// bytes of size, big-endian, and then its bytes.
typedef enum {
  TERCET_RSA_PUBLIC = 1,       // n, e
  TERCET_RSA_PRIVATE = 2,      // n, e, d, p, q, dp, dq, qi. The host ignores d.
  TERCET_P256_PUBLIC = 3,      // x, y
  TERCET_P256_PRIVATE = 4,     // d
  TERCET_ED25519_PUBLIC = 5,   // x
  TERCET_ED25519_PRIVATE = 6,  // d
} tercet_key_kind;

typedef struct {
  uint64_t done;  // How many bytes have been hashed. It must start as 0.
  char data[64];  // The hash's state, and in the end the digest.
} tercet_hash_progress;

// The host's functions, which every SDK uses. Each returns the size of what it wrote, or a
// tercet_crypto_error. An output may overlap an input.

#define TERCET_IMPORT(name) __attribute__((import_module("tercet"), import_name(#name)))

// These two take 256 KiB at a time. While they return 0, call again with the same arguments.
TERCET_IMPORT(hash)
int tercet_host_hash(int hash, tercet_hash_progress* progress, const char* data, size_t size);
TERCET_IMPORT(hmac)
int tercet_host_hmac(int hash, tercet_hash_progress* progress, const char* data, size_t size,
                     const char* key, size_t key_size);

// The compression function, for a library that does its own padding. `state` is the hash's five or
// eight words, and `blocks` are whole and 256 KiB at most.
TERCET_IMPORT(hash_blocks)
int tercet_host_hash_blocks(int hash, void* state, const char* blocks, size_t size);

// A sealed text ends with its tag. `out` must have room for `text`, with or without that.
TERCET_IMPORT(aes_gcm_seal)
int tercet_host_aes_gcm_seal(const char* key, size_t key_size, const char* nonce, size_t nonce_size,
                             const char* associated, size_t associated_size, const char* text,
                             size_t text_size, size_t tag_size, char* out);
TERCET_IMPORT(aes_gcm_open)
int tercet_host_aes_gcm_open(const char* key, size_t key_size, const char* nonce, size_t nonce_size,
                             const char* associated, size_t associated_size, const char* text,
                             size_t text_size, size_t tag_size, char* out);

// Checks a key in a tercet_key_format, and converts it to the host's form.
TERCET_IMPORT(read_key)
int tercet_host_read_key(int format, const char* text, size_t size, char* out, size_t capacity);

// Checks a key in the host's form, and gives its public part.
TERCET_IMPORT(public_key)
int tercet_host_public_key(const char* key, size_t key_size, char* out, size_t capacity);

// `input` is the message's digest, or for Ed25519 the message. Only PSS has a salt.
TERCET_IMPORT(sign)
int tercet_host_sign(int scheme, int hash, const char* key, size_t key_size, const char* input,
                     size_t input_size, const char* salt, size_t salt_size, char* out,
                     size_t capacity);
TERCET_IMPORT(verify)
int tercet_host_verify(int scheme, int hash, const char* key, size_t key_size, const char* input,
                       size_t input_size, const char* signature, size_t signature_size,
                       int salt_size);

#undef TERCET_IMPORT

typedef struct {
  size_t size;
  char data[64];
} tercet_digest;

typedef struct {
  size_t size;
  char data[TERCET_MAX_KEY_SIZE];
} tercet_key;

typedef struct {
  size_t size;
  char data[TERCET_MAX_SIGNATURE_SIZE];
} tercet_signature;

// The bytes of any of those three.
#define TERCET_BYTES(value) tercet_text_of((value).data, (value).size)

static inline int tercet_keep_size(int result, size_t* size) {
  *size = result < 0 ? 0 : (size_t)result;
  return result < 0 ? result : 0;
}

static inline tercet_digest tercet_digest_of(tercet_hash_kind hash, const tercet_text* key,
                                             tercet_text text) {
  tercet_hash_progress progress = {0, {0}};
  int size = 0;
  while (size == 0) {
    size = key ? tercet_host_hmac(hash, &progress, text.data, text.size, key->data, key->size)
               : tercet_host_hash(hash, &progress, text.data, text.size);
  }
  if (size < 0) abort();
  tercet_digest digest = {(size_t)size, {0}};
  memcpy(digest.data, progress.data, digest.size);
  return digest;
}

// Of a message of any size. An unknown hash is a crash, and so is a key over 256 KiB.
static inline tercet_digest tercet_hash(tercet_hash_kind hash, tercet_text message) {
  return tercet_digest_of(hash, NULL, message);
}
static inline tercet_digest tercet_hmac(tercet_hash_kind hash, tercet_text key,
                                        tercet_text message) {
  return tercet_digest_of(hash, &key, message);
}

// Takes the same time wherever `tag` is wrong.
static inline bool tercet_verify_hmac(tercet_hash_kind hash, tercet_text key, tercet_text message,
                                      tercet_text tag) {
  const tercet_digest right = tercet_hmac(hash, key, message);
  if (tag.size != right.size) return false;
  volatile int difference = 0;
  for (size_t at = 0; at < tag.size; ++at)
    difference = difference | (right.data[at] ^ tag.data[at]);
  return difference == 0;
}

// AES-GCM, with a key of 16, 24 or 32 bytes. Never use a nonce twice with one key: take 12 bytes
// from getentropy(). It writes TERCET_TAG_SIZE more than `plain` has, and returns that size or a
// tercet_crypto_error.
static inline int tercet_encrypt(tercet_text key, tercet_text nonce, tercet_text associated,
                                 tercet_text plain, char* sealed) {
  return tercet_host_aes_gcm_seal(key.data, key.size, nonce.data, nonce.size, associated.data,
                                  associated.size, plain.data, plain.size, TERCET_TAG_SIZE, sealed);
}
static inline int tercet_decrypt(tercet_text key, tercet_text nonce, tercet_text associated,
                                 tercet_text sealed, char* plain) {
  return tercet_host_aes_gcm_open(key.data, key.size, nonce.data, nonce.size, associated.data,
                                  associated.size, sealed.data, sealed.size, TERCET_TAG_SIZE,
                                  plain);
}

// This and the next three return 0 or a tercet_crypto_error.
static inline int tercet_read_key(tercet_key* key, tercet_key_format format, tercet_text text) {
  return tercet_keep_size(
      tercet_host_read_key(format, text.data, text.size, key->data, sizeof key->data), &key->size);
}

static inline int tercet_public_key(tercet_key* public_key, const tercet_key* key) {
  return tercet_keep_size(
      tercet_host_public_key(key->data, key->size, public_key->data, sizeof public_key->data),
      &public_key->size);
}

// From the decoded members of a JWK, in the order that tercet_key_kind gives.
static inline int tercet_make_key(tercet_key* key, tercet_key_kind kind, const tercet_text* members,
                                  size_t count) {
  key->data[0] = (char)kind;
  key->size = 1;
  for (const tercet_text* member = members; member < members + count; ++member) {
    if (key->size + 2 + member->size > sizeof key->data) return TERCET_CRYPTO_BAD_KEY;
    key->data[key->size++] = (char)(member->size >> 8);
    key->data[key->size++] = (char)member->size;
    memcpy(key->data + key->size, member->data, member->size);
    key->size += member->size;
  }
  tercet_key unused;
  return tercet_public_key(&unused, key);
}

// PSS gets a random salt of the digest's size.
static inline int tercet_sign(const tercet_key* key, tercet_scheme scheme, tercet_hash_kind hash,
                              tercet_text message, tercet_signature* signature) {
  tercet_digest digest = {0, {0}}, salt = {0, {0}};
  if (scheme != TERCET_ED25519) {
    digest = tercet_hash(hash, message);
    message = TERCET_BYTES(digest);
  }
  if (scheme == TERCET_RSA_PSS) {
    salt.size = digest.size;
    if (__wasi_random_get((uint8_t*)salt.data, salt.size) != 0) abort();
  }
  return tercet_keep_size(
      tercet_host_sign(scheme, hash, key->data, key->size, message.data, message.size, salt.data,
                       salt.size, signature->data, sizeof signature->data),
      &signature->size);
}

// `key` must be a public one. PSS may have a salt of any size.
static inline bool tercet_verify(const tercet_key* key, tercet_scheme scheme, tercet_hash_kind hash,
                                 tercet_text message, tercet_text signature) {
  tercet_digest digest;
  if (scheme != TERCET_ED25519) {
    digest = tercet_hash(hash, message);
    message = TERCET_BYTES(digest);
  }
  return tercet_host_verify(scheme, hash, key->data, key->size, message.data, message.size,
                            signature.data, signature.size, TERCET_ANY_SALT_SIZE) == 0;
}

#ifdef __cplusplus
}
#endif

#endif  // TERCET_CRYPTO_H
