#include "guest/binary/body_reader.h"

#include <wabt/leb128.h>

#include <cstring>
#include <utility>

#include "guest/binary/limits.h"
#include "guest/binary/opcodes.h"

namespace tercet::wasm {
namespace {

using enum wabt::Opcode::Enum;

constexpr uint8_t kContinues = 0x80;  // In a byte of LEB128.
constexpr uint8_t kNegative = 0x40;   // In its last byte.
constexpr uint8_t kEmptyType = 0x40;
constexpr uint32_t kNamesAMemory = 0x40;  // In an alignment.

}  // namespace

Result<> BodyReader::read(ByteView code, std::span<const ValueType> parameters, Body& body) {
  next_ = reinterpret_cast<const uint8_t*>(code.data());
  end_ = next_ + code.size();
  body.locals.assign(parameters.begin(), parameters.end());
  body.instructions.clear();
  body.targets.clear();
  open_.clear();
  read_locals(body);

  bool has_ended = false;
  while (next_ != end_ && !has_ended) {
    Instruction& instruction = body.instructions.emplace_back();
    instruction.opcode = read_opcode();
    has_ended = instruction.opcode == End && open_.empty();
    if (!has_ended) read_immediates(instruction, body);
  }
  if (!has_ended) malformed("a function lacks its end");
  if (next_ != end_) malformed("an instruction follows the function's end");
  if (!complaint_.empty()) return fail("{}", std::exchange(complaint_, {}));
  return {};
}

void BodyReader::read_locals(Body& body) {
  size_t declared = 0;
  for (uint32_t groups = take_u32(); groups > 0 && complaint_.empty(); --groups) {
    const uint32_t count = take_u32();
    if (declared += count; declared > limits::kLocals) {
      return complain(limits::exceeded(limits::kLocals, "locals in one function"));
    }
    body.locals.insert(body.locals.end(), count, take_type());
  }
}

wabt::Opcode::Enum BodyReader::read_opcode() {
  const OpcodeTables& tables = opcode_tables();
  const uint8_t first = take_byte();
  if (tables.plain[first] != Invalid) return tables.plain[first];

  const bool is_prefix = wabt::Opcode::IsPrefixByte(first);
  const uint32_t code = is_prefix ? take_u32() : first;
  if (first == kMiscellaneousPrefix && code < tables.miscellaneous.size()) {
    return tables.miscellaneous[code];
  }
  refuse(extension_of(is_prefix ? first : 0, code), "an opcode is unknown");
  return Nop;
}

void BodyReader::read_immediates(Instruction& instruction, Body& body) {
  auto& [opcode, index, value] = instruction;
  // clang-format off
  switch (opcode) {
    case LocalGet: case LocalSet: case LocalTee: case GlobalGet: case GlobalSet:
    case Br: case BrIf: case Call: case RefFunc: case DataDrop: case ElemDrop:
    case TableGet: case TableSet: case TableSize: case TableGrow: case TableFill:
      index = take_u32();
      return;
    case CallIndirect: case TableInit: case TableCopy:
      index = take_u32();
      value = take_u32();
      return;
    case I32Const: value = take_leb128(wabt::ReadS32Leb128); return;
    case I64Const: value = take_leb128(wabt::ReadS64Leb128); return;
    case F32Const: value = take_bits<uint32_t>(); return;
    case F64Const: value = take_bits<uint64_t>(); return;

    case Block: case Loop: case If:
      value = take_block_type();
      open_.push_back(body.instructions.size() - 1);
      if (open_.size() <= limits::kNesting) return;
      return complain(limits::exceeded(limits::kNesting, "nested blocks"));
    case Else:
      if (open_.empty() || body.instructions[open_.back()].opcode != If) {
        return malformed("an else has no if");
      }
      close_arm(body);
      return open_.push_back(body.instructions.size() - 1);
    case End:     return close_arm(body);
    case BrTable: return read_targets(instruction, body);

    case SelectT:
      if (take_u32() != 1) return malformed("a select must have one type");
      [[fallthrough]];
    case RefNull:
      value = static_cast<uint64_t>(take_type());
      return;

    case MemoryInit:
      index = take_u32();
      return take_memory();
    case MemoryCopy:
      take_memory();
      [[fallthrough]];
    case MemorySize: case MemoryGrow: case MemoryFill:
      return take_memory();
    default:
      if (traits_of(opcode).accessed_bytes > 0) read_access(instruction);
  }
  // clang-format on
}

void BodyReader::read_access(Instruction& instruction) {
  instruction.value = take_u32();
  if (instruction.value / kNamesAMemory == 1) refuse(Extension::kMultipleMemories, {});
  instruction.index = take_u32();
}

void BodyReader::read_targets(Instruction& table, Body& body) {
  table.index = body.targets.size();
  table.value = uint64_t{take_u32()} + 1;
  if (std::cmp_greater(table.value, end_ - next_)) return malformed("a br_table is cut short");
  for (size_t i = 0; i < table.value; ++i) body.targets.push_back(take_u32());
}

void BodyReader::close_arm(Body& body) {
  body.instructions[open_.back()].index = body.instructions.size() - 1 - open_.back();
  open_.pop_back();
}

uint8_t BodyReader::take_byte() { return take_bits<uint8_t>(); }

uint32_t BodyReader::take_u32() {
  if (next_ != end_ && *next_ < kContinues) return *next_++;
  return take_leb128(wabt::ReadU32Leb128);
}

template <class T>
T BodyReader::take_leb128(size_t (*decode)(const uint8_t*, const uint8_t*, T*)) {
  T number = 0;
  const size_t length = decode(next_, end_, &number);
  next_ += length;
  if (length == 0) malformed("a number is too large, or cut short");
  return number;
}

template <class T>
T BodyReader::take_bits() {
  T bits = 0;
  if (std::cmp_less(end_ - next_, sizeof(T))) {
    malformed("an instruction is cut short");
  } else {
    std::memcpy(&bits, std::exchange(next_, next_ + sizeof(T)), sizeof(T));
  }
  return bits;
}

ValueType BodyReader::take_type() {
  const uint8_t code = take_byte();
  // wabt numbers a type by what its byte means as a negative LEB128.
  if (const auto type = value_type_of(wabt::Type(code - kContinues))) return *type;
  refuse(extension_of_type(code), "a type is unknown");
  return {};
}

uint64_t BodyReader::take_block_type() {
  if (next_ == end_ || (*next_ & (kContinues | kNegative)) != kNegative) {
    const auto index = static_cast<int32_t>(take_leb128(wabt::ReadS32Leb128));
    if (index < 0) malformed("a block's type is unknown");
    return index;
  }
  if (*next_ != kEmptyType) return kBlockWithResult + static_cast<uint64_t>(take_type());
  ++next_;
  return kBlockWithoutResult;
}

void BodyReader::take_memory() {
  if (take_byte() != 0) malformed("an instruction names a memory other than the first");
}

void BodyReader::malformed(std::string_view how) {
  if (!complaint_.empty()) return;
  complain(fmt::format("the module is malformed at byte {}: {}",
                       reinterpret_cast<const char*>(next_) - file_.data(), how));
}

void BodyReader::refuse(std::optional<Extension> extension, std::string_view otherwise) {
  extension ? complain(refusal_of(*extension)) : malformed(otherwise);
}

void BodyReader::complain(std::string complaint) {
  if (complaint_.empty()) complaint_ = std::move(complaint);
  next_ = end_;
}

}  // namespace tercet::wasm
