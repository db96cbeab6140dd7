// From the bytes of one function to its Body. It checks the encoding, and no index or type.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "guest/binary/body.h"
#include "guest/binary/extensions.h"

namespace tercet::wasm {

class BodyReader {
 public:
  explicit BodyReader(ByteView file) : file_(file) {}

  // `code` is a part of the file. Whatever `body` held is replaced.
  Result<> read(ByteView code, std::span<const ValueType> parameters, Body& body);

 private:
  void read_locals(Body& body);
  wabt::Opcode::Enum read_opcode();
  void read_immediates(Instruction& instruction, Body& body);
  void read_access(Instruction& instruction);
  void read_targets(Instruction& table, Body& body);
  void close_arm(Body& body);

  uint8_t take_byte();
  uint32_t take_u32();
  template <class T>
  T take_leb128(size_t (*decode)(const uint8_t*, const uint8_t*, T*));
  template <class T>
  T take_bits();
  ValueType take_type();
  uint64_t take_block_type();
  void take_memory();

  // These keep the first complaint, and end the reading.
  void malformed(std::string_view how);
  void refuse(std::optional<Extension> extension, std::string_view otherwise);
  void complain(std::string complaint);

  ByteView file_;
  const uint8_t* next_ = nullptr;
  const uint8_t* end_ = nullptr;
  std::vector<uint32_t> open_;  // The instructions that began the open blocks, or their elses.
  std::string complaint_;
};

}  // namespace tercet::wasm
