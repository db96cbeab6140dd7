#include "common/base/codec.h"

#include <gtest/gtest.h>

#include "common/model/assignment.h"
#include "common/model/trace.h"

namespace tercet {
namespace {

Assignment sample() {
  return {.version = 300,
          .epoch = Epoch{7},
          .gateway = GatewayId{"g1"},
          .seats = {{HostId{"h1"}, "a:1"}, {HostId{"h2"}, "b:2"}},
          .learner = Learner{{HostId{"h4"}, "d:4"}, HostId{"h2"}}};
}

TEST(Codec, NestedRecordsSurviveARoundTrip) {
  EXPECT_EQ(decode<Assignment>(encode(sample())), sample());
}

TEST(Codec, ExtremeNumbersSurviveARoundTrip) {
  for (const int64_t number : {INT64_MIN, int64_t{-1}, int64_t{0}, INT64_MAX}) {
    EXPECT_EQ(decode<int64_t>(encode(number)), number);
  }
  EXPECT_EQ(decode<uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
}

TEST(Codec, NumbersOfEveryLengthAreLeb128WhateverFollowsThem) {
  for (int bits = 0; bits < 64; ++bits) {
    for (const uint64_t number :
         {(uint64_t{1} << bits) - 1, uint64_t{1} << bits, 0xd3a9'5c71'e48b'f627 >> bits}) {
      Bytes expected;
      uint64_t rest = number;
      for (; rest >= 0x80; rest >>= 7) expected += static_cast<char>(rest | 0x80);
      expected += static_cast<char>(rest);
      ASSERT_EQ(encode(number), expected);
      for (size_t after = 0; after < 12; ++after) {
        const Bytes message = expected + Bytes(after, '\xff');
        Decoder decoder(message);
        ASSERT_EQ(decoder.take<uint64_t>(), number);
        ASSERT_EQ(decoder.rest().size(), after);
      }
    }
  }
}

TEST(Codec, EveryTruncationIsRejected) {
  const Bytes whole = encode(sample());
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(decode<Assignment>(ByteView(whole).substr(0, size))) << size;
  }
}

TEST(Codec, RejectsWhatDoesNotFitItsType) {
  EXPECT_FALSE(decode<uint8_t>(encode(256u)));
  EXPECT_FALSE(decode<trace::Event>(encode(99u)));
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(UINT64_MAX)));
}

struct Grown {
  Format format = Format::kFirst;
  Since<Format::kSecond, uint32_t> added;

  TERCET_FIELDS(format, added)
};

struct Holder {
  Format format = Format::kFirst;
  Grown held;
  Since<Format::kSecond, uint32_t> added;

  TERCET_FIELDS(format, held, added)
};

TEST(Codec, EachStructHasTheFieldsOfItsOwnFormat) {
  const Bytes old_in_new = encode(Holder{Format::kSecond, {Format::kFirst, {7}}, {9}});
  EXPECT_EQ(old_in_new, "\2\1\11");
  EXPECT_EQ(decode<Holder>(old_in_new)->held.added.value, 0);
  EXPECT_EQ(decode<Holder>(old_in_new)->added.value, 9);
  EXPECT_EQ(encode(Holder{Format::kFirst, {Format::kSecond, {7}}, {9}}), "\1\2\7");
}

TEST(Codec, RejectsAFormatOfALaterRelease) {
  EXPECT_FALSE(decode<Grown>(encode(known_formats().newest + 1U, 7U)));
}

TEST(Codec, SharedBytesAreSlicesOfTheirMessage) {
  const SharedBytes message(encode(Output{.payload = SharedBytes(Bytes("hello"))}));
  const auto output = decode<Output>(message);
  ASSERT_TRUE(output);
  EXPECT_EQ(output->payload.view().data(), &message.view()[message.view().find("hello")]);
}

TEST(Codec, RejectsItemsThatWouldTakeFarMoreMemoryThanTheirBytes) {
  const auto empty_texts = [](size_t count) { return encode(count) + Bytes(count, '\0'); };
  EXPECT_TRUE(decode_message<std::vector<Bytes>>(SharedBytes(empty_texts(1'000'000))));
  EXPECT_FALSE(decode_message<std::vector<Bytes>>(SharedBytes(empty_texts(4'000'000))).has_value());
  EXPECT_TRUE(decode<std::vector<Bytes>>(empty_texts(4'000'000)).has_value())
      << "stored data opens";
  Bytes nested = encode(4U);
  for (int i = 0; i < 4; ++i) nested += empty_texts(1'000'000);
  EXPECT_FALSE(decode_message<std::vector<std::vector<Bytes>>>(SharedBytes(nested)).has_value());
}

}  // namespace
}  // namespace tercet
