#include "protocol/core/text_code.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "common/base/codec.h"

namespace tercet::text_code {
namespace {

// Coded text is this, the text's size, and a word for each byte, with the highest bit first.
constexpr uint8_t kCodeVersion = 1;
constexpr unsigned kLongestWord = 14;
constexpr size_t kByteValues = 256;

// The bytes of each kind. The last kind has all the others.
constexpr std::array<ByteView, 14> kKinds = {"0123456789",
                                             "abcdef",
                                             "ghijklmnopqrstuvwxyz",
                                             "ABCDEF",
                                             "GHIJKLMNOPQRSTUVWXYZ",
                                             "\"",
                                             ":",
                                             ",",
                                             " ",
                                             "\r\n",
                                             "-./_",
                                             "{}[]=&",
                                             "!#$%'()*+;<>?@\\^`|~",
                                             ""};
constexpr uint8_t kOtherKind = kKinds.size() - 1;

// A byte's bits, with a row for the kind of the byte before, and a column for its own. They are the
// best for a mixture of requests with JSON, forms and bearer tokens.
constexpr uint8_t kWordBits[kKinds.size()][kKinds.size()] = {
    {4, 5, 10, 9, 10, 7, 7, 6, 7, 7, 6, 10, 13, 14},
    {6, 4, 6, 10, 11, 5, 7, 8, 7, 9, 6, 9, 14, 14},
    {9, 5, 5, 9, 10, 5, 6, 9, 5, 9, 7, 10, 12, 14},
    {6, 5, 6, 6, 7, 5, 12, 12, 8, 11, 9, 10, 12, 12},
    {7, 6, 6, 7, 6, 5, 11, 12, 8, 11, 7, 10, 12, 11},
    {9, 5, 6, 8, 9, 13, 2, 3, 7, 13, 13, 8, 14, 14},
    {6, 9, 9, 13, 12, 2, 13, 12, 1, 11, 13, 8, 13, 14},
    {11, 14, 12, 12, 12, 1, 11, 11, 2, 12, 12, 5, 12, 12},
    {6, 5, 6, 10, 8, 3, 13, 13, 5, 10, 11, 8, 9, 12},
    {10, 7, 8, 5, 8, 11, 11, 10, 10, 2, 10, 10, 11, 11},
    {5, 5, 6, 7, 8, 13, 14, 14, 10, 14, 10, 13, 9, 13},
    {7, 6, 7, 8, 9, 2, 10, 3, 8, 7, 11, 7, 11, 10},
    {7, 6, 7, 9, 10, 9, 9, 9, 5, 4, 5, 10, 9, 9},
    {9, 9, 8, 9, 8, 9, 8, 9, 6, 9, 7, 7, 8, 8},
};

struct Word {
  uint16_t value = 0;
  uint16_t bits = 0;
};

struct CodeBook {
  std::array<uint8_t, kByteValues> kinds{};
  std::array<std::array<Word, kByteValues>, kKinds.size()> words{};  // By the kind before.
};

// Words are numbered by their length, and then by their byte.
constexpr CodeBook make_code_book() {
  CodeBook book;
  book.kinds.fill(kOtherKind);
  for (uint8_t kind = 0; kind < kOtherKind; ++kind) {
    for (const char byte : kKinds[kind]) book.kinds[static_cast<uint8_t>(byte)] = kind;
  }
  for (size_t before = 0; before < kKinds.size(); ++before) {
    uint16_t next = 0;
    for (uint16_t bits = 1; bits <= kLongestWord; ++bits) {
      next *= 2;
      for (size_t byte = 0; byte < kByteValues; ++byte) {
        if (kWordBits[before][book.kinds[byte]] == bits) book.words[before][byte] = {next++, bits};
      }
    }
  }
  return book;
}

constexpr CodeBook kCodeBook = make_code_book();

static_assert(std::ranges::all_of(kCodeBook.words,
                                  [](const auto& row) {
                                    return std::ranges::all_of(row, [](Word word) {
                                      return word.value < 1 << word.bits && word.bits > 0;
                                    });
                                  }),
              "every byte needs a word that begins no other");

// By the kind before and the next kLongestWord bits: the byte whose word they begin with.
std::vector<uint8_t> make_bytes_by_bits() {
  std::vector<uint8_t> bytes(kKinds.size() << kLongestWord);
  for (size_t before = 0; before < kKinds.size(); ++before) {
    for (size_t byte = 0; byte < kByteValues; ++byte) {
      const Word word = kCodeBook.words[before][byte];
      const unsigned spare = kLongestWord - word.bits;
      std::fill_n(&bytes[before << kLongestWord | word.value << spare], 1 << spare, byte);
    }
  }
  return bytes;
}

// Each flush stores eight bytes, of which only the first are final.
class WordWriter {
 public:
  static constexpr size_t kBytesBetweenFlushes = (64 - 7) / kLongestWord;

  explicit WordWriter(char* out) : out_(out) {}

  void add(uint8_t byte) {
    const Word word = kCodeBook.words[kind_][byte];
    kind_ = kCodeBook.kinds[byte];
    held_ = held_ << word.bits | word.value;
    held_bits_ += word.bits;
  }
  // Requires: a byte has been added since the last.
  void flush() {
    const uint64_t aligned = htobe64(held_ << (64 - held_bits_));
    std::memcpy(out_, &aligned, sizeof aligned);
    out_ += held_bits_ / 8;
    held_bits_ %= 8;
  }
  const char* position() const { return out_; }
  const char* end() const { return out_ + (held_bits_ > 0 ? 1 : 0); }

 private:
  char* out_;
  size_t kind_ = kOtherKind;
  uint64_t held_ = 0;
  unsigned held_bits_ = 0;
};

// The kLongestWord bits from that one on. Zeros follow the end.
size_t peek_bits(ByteView words, size_t bit) {
  uint32_t loaded = 0;
  if (const size_t at = bit / 8; at + sizeof loaded <= words.size()) [[likely]] {
    std::memcpy(&loaded, &words[at], sizeof loaded);
  } else if (at < words.size()) {
    std::memcpy(&loaded, &words[at], words.size() - at);
  }
  return be32toh(loaded) << bit % 8 >> (32 - kLongestWord);
}

std::optional<size_t> take_size(Decoder& decoder) {
  const auto version = decoder.take<uint8_t>();
  const auto size = decoder.take<size_t>();
  // No word is shorter than a bit.
  const bool is_sound =
      decoder.ok() && version == kCodeVersion && size / 8 <= decoder.rest().size();
  return is_sound ? std::optional(size) : std::nullopt;
}

}  // namespace

std::optional<Bytes> shorten(ByteView text) {
  constexpr size_t kStep = WordWriter::kBytesBetweenFlushes;
  Bytes coded = encode(kCodeVersion, text.size());
  const size_t head = coded.size();
  coded.resize(head + text.size() + 2 * sizeof(uint64_t));
  const char* const too_long = coded.data() + text.size();

  WordWriter writer(&coded[head]);
  for (; text.size() >= kStep && writer.position() < too_long; text.remove_prefix(kStep)) {
#pragma GCC unroll 4
    for (size_t place = 0; place < kStep; ++place) writer.add(text[place]);
    writer.flush();
  }
  for (; !text.empty() && writer.position() < too_long; text.remove_prefix(1)) {
    writer.add(text.front());
    writer.flush();
  }
  if (writer.end() >= too_long) return std::nullopt;
  coded.resize(writer.end() - coded.data());
  return coded;
}

std::optional<size_t> restored_size(ByteView coded) {
  Decoder decoder(coded);
  return take_size(decoder);
}

Result<Bytes> restore(ByteView coded) {
  static const std::vector<uint8_t> kBytesByBits = make_bytes_by_bits();
  Decoder decoder(coded);
  const std::optional<size_t> size = take_size(decoder);
  if (!size) return fail("it is in an unknown code");
  const ByteView words = decoder.rest();
  Bytes text(*size, '\0');
  size_t bit = 0;
  size_t kind = kOtherKind;
  for (char& each : text) {
    const uint8_t byte = kBytesByBits[kind << kLongestWord | peek_bits(words, bit)];
    bit += kCodeBook.words[kind][byte].bits;
    kind = kCodeBook.kinds[byte];
    each = static_cast<char>(byte);
  }
  if ((bit + 7) / 8 != words.size()) return fail("its code is damaged");
  return text;
}

}  // namespace tercet::text_code
