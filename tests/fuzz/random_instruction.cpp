#include "fuzz/random_instruction.h"

#include <wabt/opcode.h>

#include <bit>

#include "common/base/codec.h"

namespace tercet::fuzz {
namespace {

using namespace std::string_literals;

constexpr uint8_t kGarbageCollection = 0xfb;
constexpr uint8_t kMiscellaneous = 0xfc;
constexpr uint8_t kSimd = 0xfd;
constexpr uint8_t kThreads = 0xfe;

constexpr int64_t kEdges[] = {0,       1,      -1,        31,       32,      63,
                              64,      0xffff, 0x10000,   0x1fffc,  0x20000, 1 << 20,
                              1 << 30, -8,     INT32_MAX, INT32_MIN};

Bytes signed_leb(int64_t number) {
  Bytes bytes;
  for (; number < -64 || number > 63; number >>= 7)
    bytes.push_back(static_cast<char>(number | 0x80));
  return bytes + static_cast<char>(number & 0x7f);
}

int32_t random_number(Random& random) {
  return static_cast<int32_t>(random() % 3 ? one_of(kEdges, random) : random() >> random() % 64);
}

Bytes random_bytes(size_t count, Random& random) {
  Bytes bytes;
  while (bytes.size() < count) bytes.push_back(static_cast<char>(random() % 2 ? 0xff : random()));
  return bytes;
}

// Mostly small, so that it names something.
Bytes index(Random& random) {
  return encode(static_cast<uint32_t>(random() % 16 ? random() % 4 : random_number(random)));
}

Bytes memory_argument(uint64_t alignment, Random& random) {
  const Bytes offset = encode(static_cast<uint32_t>(random() % 4 ? 0 : random_number(random)));
  constexpr uint64_t kNamesMemory = 0x40;
  if (random() % 16 == 0) return encode(alignment | kNamesMemory) + index(random) + offset;
  return encode(alignment) + offset;
}

Bytes constant(wabt::Type type, Random& random) {
  switch (type) {
    case wabt::Type::I32:
      return random_i32(random);
    case wabt::Type::I64:
      return '\x42' + signed_leb(random() % 2 ? random_number(random) : random());
    case wabt::Type::F32:
      return '\x43' + random_bytes(4, random);
    case wabt::Type::F64:
      return '\x44' + random_bytes(8, random);
    case wabt::Type::V128:
      return "\xfd\x0c" + random_bytes(16, random);
    default:
      return {};
  }
}

bool between(uint32_t code, uint32_t first, uint32_t last) { return code >= first && code <= last; }

Bytes plain_immediates(uint32_t code, Random& random) {
  if (between(code, 0x02, 0x04) || code == 0x06 || code == 0xd0) return {random_type(random)};
  if (code == 0x0e) return '\2' + index(random) + index(random) + index(random);
  if (code == 0x11 || code == 0x13) return index(random) + index(random);
  if (code == 0x1c) return {'\1', random_type(random)};
  if (code == 0x1f) return random_type(random) + "\1\2"s + index(random);
  if (between(code, 0x3f, 0x40)) return {'\0'};
  if (between(code, 0x41, 0x42)) return signed_leb(random_number(random));
  if (between(code, 0x43, 0x44)) return random_bytes(code == 0x43 ? 4 : 8, random);
  const bool has_index = between(code, 0x07, 0x09) || between(code, 0x0c, 0x18) ||
                         between(code, 0x20, 0x26) || code == 0xd2 || between(code, 0xd5, 0xe6);
  return has_index && code != 0x0f ? index(random) : "";
}

Bytes immediates(uint8_t prefix, uint32_t code, Random& random) {
  const uint64_t size = wabt::Opcode::FromCode(prefix, code).GetMemorySize();
  const Bytes memory = size ? memory_argument(std::countr_zero(size), random) : "";
  switch (prefix) {
    case kGarbageCollection:
      return random() % 2 ? index(random) : index(random) + index(random);
    case kMiscellaneous:
      if (!between(code, 8, 17)) return {};
      return code <= 14 && code % 2 == 0 ? index(random) + '\0' : index(random);
    case kSimd:
      if (between(code, 0x0c, 0x0d)) return random_bytes(16, random);
      return between(code, 0x15, 0x22) || between(code, 0x54, 0x5b) ? memory + index(random)
                                                                    : memory;
    case kThreads:
      return code == 3 ? Bytes{'\0'} : memory;
    default:
      return memory + plain_immediates(code, random);
  }
}

Bytes instruction(uint8_t prefix, uint32_t code, Random& random) {
  const Bytes opcode = prefix ? static_cast<char>(prefix) + encode(code) : Bytes(1, code);
  return opcode + immediates(prefix, code, random);
}

}  // namespace

char random_type(Random& random) {
  constexpr char kUsual[] = {0x7f, 0x7e, 0x7d, 0x7c, 0x70, 0x6f, 0x40, 0x40, 0, 1};
  return random() % 4 ? one_of(kUsual, random) : static_cast<char>(0x4e + random() % 0x32);
}

Bytes random_i32(Random& random) { return '\x41' + signed_leb(random_number(random)); }

Bytes random_instruction(Random& random) {
  // How many codes to draw from, a few more than are defined. Control and variables come first
  // among the plain ones, and matter most.
  constexpr std::pair<uint8_t, uint32_t> kRanges[] = {
      {0, 0x27},      {0, 0x27},        {0, 0x27},
      {0, 0xfb},      {0, 0xfb},        {kGarbageCollection, 0x22},
      {kSimd, 0x118}, {kThreads, 0x74}, {kMiscellaneous, 0x18}};
  const auto [prefix, count] = one_of(kRanges, random);
  return instruction(prefix, random() % count, random);
}

Bytes random_statement(Random& random) {
  // Half are of those before SIMD, or too few would ever run.
  const uint32_t count = random() % 2 ? wabt::Opcode::Invalid : wabt::Opcode::V128Load;
  const wabt::Opcode opcode = static_cast<wabt::Opcode::Enum>(random() % count);
  Bytes statement;
  for (const int operand : {1, 2, 3}) statement += constant(opcode.GetParamType(operand), random);
  statement += instruction(opcode.GetPrefix(), opcode.GetCode(), random);
  return opcode.GetResultType() == wabt::Type::Void ? statement : statement + '\x1a';
}

}  // namespace tercet::fuzz
