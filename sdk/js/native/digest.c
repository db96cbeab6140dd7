// SHA-256 and SHA-1, by FIPS 180-4. Signatures and tokens need them on every request, and in
// JavaScript one block would cost more than all the rest of that.
#include <math.h>

#include "runtime.h"

enum { kBlockSize = 64, kMostWords = 8, kRounds = 64 };

typedef struct {
  uint32_t words[kMostWords];
} State;

typedef void Compress(State* state, const char* block);

static inline uint32_t rotate_right(uint32_t word, int bits) {
  return __builtin_rotateright32(word, bits);
}

static inline uint32_t word_at(const char* block, int index) {
  uint32_t word;
  memcpy(&word, block + 4 * index, sizeof word);
  return __builtin_bswap32(word);
}

// The standard defines these as the fractions of the square and cube roots of the first primes.
static State sha256_start;
static uint32_t sha256_constants[kRounds];

static uint32_t fraction_of(double root) { return (uint32_t)ldexp(root - floor(root), 32); }

static void derive_constants(void) {
  for (int count = 0, number = 2; count < kRounds; ++number) {
    int divisor = 2;
    while (number % divisor != 0) ++divisor;
    if (divisor < number) continue;
    if (count < kMostWords) sha256_start.words[count] = fraction_of(sqrt(number));
    sha256_constants[count++] = fraction_of(cbrt(number));
  }
}

static void compress_sha256(State* state, const char* block) {
  uint32_t w[kRounds];
  uint32_t* const s = state->words;
  uint32_t a = s[0], b = s[1], c = s[2], d = s[3], e = s[4], f = s[5], g = s[6], h = s[7];
  for (int t = 0; t < kRounds; ++t) {
    w[t] = t < 16
               ? word_at(block, t)
               : (rotate_right(w[t - 2], 17) ^ rotate_right(w[t - 2], 19) ^ w[t - 2] >> 10) +
                     w[t - 7] +
                     (rotate_right(w[t - 15], 7) ^ rotate_right(w[t - 15], 18) ^ w[t - 15] >> 3) +
                     w[t - 16];
    const uint32_t first = h + (rotate_right(e, 6) ^ rotate_right(e, 11) ^ rotate_right(e, 25)) +
                           ((e & f) ^ (~e & g)) + sha256_constants[t] + w[t];
    const uint32_t second = (rotate_right(a, 2) ^ rotate_right(a, 13) ^ rotate_right(a, 22)) +
                            ((a & b) ^ (a & c) ^ (b & c));
    h = g, g = f, f = e, e = d + first, d = c, c = b, b = a, a = first + second;
  }
  s[0] += a, s[1] += b, s[2] += c, s[3] += d, s[4] += e, s[5] += f, s[6] += g, s[7] += h;
}

static void compress_sha1(State* state, const char* block) {
  uint32_t w[80];
  uint32_t* const s = state->words;
  uint32_t a = s[0], b = s[1], c = s[2], d = s[3], e = s[4];
  for (int t = 0; t < 80; ++t) {
    w[t] =
        t < 16 ? word_at(block, t) : rotate_right(w[t - 3] ^ w[t - 8] ^ w[t - 14] ^ w[t - 16], 31);
    const uint32_t mixed = t < 20   ? ((b & c) ^ (~b & d)) + 0x5a827999
                           : t < 40 ? (b ^ c ^ d) + 0x6ed9eba1
                           : t < 60 ? ((b & c) ^ (b & d) ^ (c & d)) + 0x8f1bbcdc
                                    : (b ^ c ^ d) + 0xca62c1d6;
    const uint32_t next = rotate_right(a, 27) + mixed + e + w[t];
    e = d, d = c, c = rotate_right(b, 2), b = a, a = next;
  }
  s[0] += a, s[1] += b, s[2] += c, s[3] += d, s[4] += e;
}

static JSValue digest(JSContext* js, JSValueConst buffer, State state, Compress* compress,
                      size_t size) {
  BORROWED message = borrow_bytes(js, buffer);
  if (!message.text.data) return JS_EXCEPTION;
  const size_t rest = message.text.size % kBlockSize, whole = message.text.size - rest;
  for (size_t at = 0; at < whole; at += kBlockSize) compress(&state, message.text.data + at);

  char last[2 * kBlockSize] = {0};
  const uint64_t bits = __builtin_bswap64(message.text.size * UINT64_C(8));
  const size_t end = rest + 1 + sizeof bits <= kBlockSize ? kBlockSize : sizeof last;
  memcpy(last, message.text.data + whole, rest);
  last[rest] = 0x80;
  memcpy(last + end - sizeof bits, &bits, sizeof bits);
  for (size_t at = 0; at < end; at += kBlockSize) compress(&state, last + at);

  for (int i = 0; i < kMostWords; ++i) state.words[i] = __builtin_bswap32(state.words[i]);
  return new_buffer(js, tercet_text_of((const char*)state.words, size));
}

NATIVE(sha256) {
  if (!sha256_constants[0]) derive_constants();
  return digest(js, argv[0], sha256_start, compress_sha256, 32);
}

NATIVE(sha1) {
  const State start = {{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0}};
  return digest(js, argv[0], start, compress_sha1, 20);
}

void define_digest_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {JS_CFUNC_DEF("sha256", 1, sha256),
                                                   JS_CFUNC_DEF("sha1", 1, sha1)};
  DEFINE_NATIVES(js, native, functions);
}
