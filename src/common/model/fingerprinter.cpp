#include "common/model/fingerprinter.h"

#include <sodium.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace tercet {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kPairSize = 2 * sizeof(uint64_t);

// SipHash of any number of words. libsodium's takes its input in one piece, so each full buffer is
// replaced by its own hash. The first word tells a buffer that began so from one that did not.
class WordHash {
 public:
  explicit WordHash(const unsigned char* key) : key_(key) { words_[0] = 0; }

  void add(uint64_t word) {
    if (size_ == words_.size()) [[unlikely]] {
      words_[1] = result();
      words_[0] = 1;
      size_ = 2;
    }
    words_[size_++] = word;
  }

  uint64_t result() const {
    uint64_t hash;
    crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&hash),
                               reinterpret_cast<const unsigned char*>(words_.data()),
                               size_ * sizeof(uint64_t), key_);
    return hash;
  }

 private:
  const unsigned char* key_;
  std::array<uint64_t, 128> words_;
  size_t size_ = 1;
};

// Of up to eight bytes.
uint64_t padded_word(ByteView bytes) {
  uint64_t word = 0;
  for (size_t at = 0; at < bytes.size(); ++at)
    word |= uint64_t{static_cast<uint8_t>(bytes[at])} << 8 * at;
  return word;
}

__uint128_t product(const char* pair, const uint64_t* key) {
  uint64_t words[2];
  std::memcpy(words, pair, sizeof words);
  return __uint128_t{words[0] + key[0]} * (words[1] + key[1]);
}

}  // namespace

Fingerprinter::Fingerprinter(const Secret& secret) {
  static_assert(sizeof secret == randombytes_SEEDBYTES);
  static_assert(sizeof keys_.siphash == crypto_shorthash_siphash24_KEYBYTES);
  randombytes_buf_deterministic(&keys_, sizeof keys_, secret.data());
}

inline __uint128_t Fingerprinter::compress(ByteView block) const {
  __uint128_t sum = 0;
  const uint64_t* key = keys_.nh.data();
  const size_t pairs = block.size() / kPairSize;
#pragma GCC unroll 4
  for (size_t pair = 0; pair < pairs; ++pair)
    sum += product(&block[pair * kPairSize], key + 2 * pair);
  block.remove_prefix(pairs * kPairSize);
  if (block.empty()) return sum;
  // In registers: a copy of unknown length, read back as words, stalls for as long as all the rest.
  const ByteView first = take_prefix(block, sizeof(uint64_t));
  key += 2 * pairs;
  return sum + __uint128_t{padded_word(first) + key[0]} * (padded_word(block) + key[1]);
}

uint64_t Fingerprinter::operator()(std::initializer_list<ByteView> texts) const {
  WordHash hash(keys_.siphash.data());
  for (const ByteView text : texts) {
    hash.add(text.size());
    for (size_t at = 0; at < text.size(); at += kBlockSize) {
      const __uint128_t sum = compress(text.substr(at, kBlockSize));
      hash.add(static_cast<uint64_t>(sum));
      hash.add(static_cast<uint64_t>(sum >> 64));
    }
  }
  return hash.result();
}

}  // namespace tercet
