// SHA-256's compression function (FIPS 180-4) over 2 MiB, with random numbers for its constants.
#include "kernel.h"

enum { kRounds = 64, kBlockWords = 16, kMessageWords = 1 << 14, kPasses = 32 };

static uint32_t constants[kRounds];
static uint32_t message[kMessageWords];

static uint32_t rotate(uint32_t word, int bits) { return word >> bits | word << (32 - bits); }

static void compress(uint32_t state[8], const uint32_t* block) {
  uint32_t w[kRounds];
  for (int i = 0; i < kBlockWords; ++i) w[i] = block[i];
  for (int i = kBlockWords; i < kRounds; ++i) {
    w[i] = w[i - 16] + (rotate(w[i - 15], 7) ^ rotate(w[i - 15], 18) ^ w[i - 15] >> 3) + w[i - 7] +
           (rotate(w[i - 2], 17) ^ rotate(w[i - 2], 19) ^ w[i - 2] >> 10);
  }

  uint32_t a = state[0], b = state[1], c = state[2], d = state[3];
  uint32_t e = state[4], f = state[5], g = state[6], h = state[7];
  for (int i = 0; i < kRounds; ++i) {
    const uint32_t first = h + (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) +
                           ((e & f) ^ (~e & g)) + constants[i] + w[i];
    const uint32_t second =
        (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
    h = g, g = f, f = e, e = d + first;
    d = c, c = b, b = a, a = first + second;
  }
  state[0] += a, state[1] += b, state[2] += c, state[3] += d;
  state[4] += e, state[5] += f, state[6] += g, state[7] += h;
}

KERNEL {
  for (int i = 0; i < kRounds; ++i) constants[i] = next_random();
  for (int i = 0; i < kMessageWords; ++i) message[i] = next_random();

  uint32_t state[8] = {1, 2, 3, 4, 5, 6, 7, 8};
  for (int pass = 0; pass < kPasses; ++pass) {
    for (int at = 0; at < kMessageWords; at += kBlockWords) compress(state, message + at);
  }
  return (uint64_t)state[0] << 32 | state[7];
}
