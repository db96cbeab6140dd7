#include "lab/bench/bodies.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/load/hex.h"

namespace tercet::bench {
namespace {

constexpr size_t kItems = 8192;
constexpr size_t kLongest = 48 << 10;
constexpr size_t kProse = 64 << 10;
constexpr size_t kLongestNote = 256;
constexpr ByteView kBeforeNote = R"(],"note":")";
constexpr ByteView kAfterNote = R"("})";

Bytes words(size_t length, load::Random& random) {
  Bytes text;
  while (text.size() < length) {
    text += random.chance(0.16) ? ' ' : static_cast<char>('a' + random.below(26));
  }
  return text;
}

}  // namespace

Bodies::Bodies(BodyProfile profile, uint64_t seed) : profile_(profile) {
  load::Random random(seed);
  prose_ = words(kProse, random);
  for (size_t item = 0; item < kItems; ++item) {
    starts_.push_back(items_.size());
    items_ +=
        fmt::format(R"({{"sku":"{:010X}","name":"{}{}","quantity":{},"price":{},"taxed":{}}},)",
                    random.bits() >> 24, words(8 + random.below(32), random),
                    random.chance(0.1) ? R"( \"café\")" : "", 1 + random.below(9),
                    random.log_uniform(10, 1e5), random.chance(0.8));
  }
}

size_t Bodies::draw_length(load::Random& random) const {
  if (profile_ == BodyProfile::kFixed) return 450 + random.below(101);
  if (profile_ == BodyProfile::kLarge) return random.log_uniform(2 << 10, 8 << 10);
  const double draw = random.fraction();
  if (draw < 0.9) return random.log_uniform(200, 1000);
  if (draw < 0.99) return random.log_uniform(1000, 4000);
  if (draw < 0.999) return random.log_uniform(4000, 16'000);
  return random.log_uniform(16'000, kLongest);
}

void Bodies::finish(Bytes& body, load::Random& random) const {
  if (profile_ == BodyProfile::kBare) {
    body.append(R"("currency":"EUR"})");
    return;
  }
  const size_t length = draw_length(random) - kBeforeNote.size() - kAfterNote.size();
  const auto room = [&] { return length - std::min(length, body.size()); };
  body.reserve(length + kBeforeNote.size() + kAfterNote.size());
  load::append_hex(body.append(R"("currency":"EUR","reference":")"), random.bits());
  body.append(R"(","items":[)");

  const auto first = starts_.begin() + static_cast<ptrdiff_t>(random.below(kItems / 2));
  const auto last = std::find_if(first, starts_.end(),
                                 [end = *first + room()](size_t start) { return start > end; }) -
                    1;
  if (last > first) body.append(items_, *first, *last - *first - 1);

  const size_t note = std::min(room(), kLongestNote);
  body.append(kBeforeNote).append(prose_, random.below(kProse - note), note).append(kAfterNote);
}

}  // namespace tercet::bench
