#include "fuzz/module_mutator.h"

#include <wabt/binary-reader-nop.h>

#include <algorithm>

#include "common/base/codec.h"
#include "fuzz/module_seeds.h"

namespace tercet::fuzz {
namespace {

constexpr size_t kHeaderSize = 8;

// A section or a function's body, and the number before it that says how long it is.
struct Frame {
  size_t size_at;
  size_t begin;
  size_t end;
};

// Where things are, as far as the module can be read.
struct Outline final : wabt::BinaryReaderNop {
  explicit Outline(ByteView module) : module(module) {
    wabt::ReadBinaryOptions options;
    options.fail_on_custom_section_error = false;
    wabt::ReadBinary(module.data(), module.size(), this, options);
  }

  bool OnError(const wabt::Error&) override { return true; }
  wabt::Result BeginSection(wabt::Index, wabt::BinarySection, wabt::Offset size) override {
    return add(sections, size);
  }
  wabt::Result BeginFunctionBody(wabt::Index, wabt::Offset size) override {
    return add(bodies, size);
  }
  wabt::Result OnOpcode(wabt::Opcode opcode) override {
    instructions.push_back(state->offset -
                           (opcode.HasPrefix() ? 1 + encode(opcode.GetCode()).size() : 1));
    return wabt::Result::Ok;
  }

  // A size that is padded, as linkers write them, takes five bytes.
  wabt::Result add(std::vector<Frame>& frames, size_t size) {
    const size_t begin = state->offset;
    if (begin + size > module.size()) return wabt::Result::Error;
    const size_t shortest = encode(size).size();
    const bool is_padded = module.substr(begin - shortest, shortest) != encode(size);
    frames.push_back({begin - (is_padded ? 5 : shortest), begin, begin + size});
    return wabt::Result::Ok;
  }

  ByteView module;
  std::vector<Frame> sections;
  std::vector<Frame> bodies;
  std::vector<size_t> instructions;
};

// Puts `text` in place of `count` bytes.
struct Edit {
  size_t at;
  size_t count;
  Bytes text;
};

// Widens the edit to the whole of the frame that it is in, with a size that is right afterwards.
Edit widen(Edit edit, const std::vector<Frame>& frames, ByteView module) {
  for (const auto& [size_at, begin, end] : frames) {
    if (edit.at < begin || edit.at >= end) continue;
    Bytes contents(module.substr(begin, end - begin));
    contents.replace(edit.at - begin, edit.count, edit.text);
    return {size_at, end - size_at, encode(ByteView(contents))};
  }
  return edit;
}

Bytes nested_blocks(Random& random) {
  const size_t depth = size_t{1} << random() % (random() % 32 ? 4 : 14);
  Bytes blocks;
  for (size_t i = 0; i < depth; ++i) blocks += random() % 2 ? "\x02\x40" : "\x03\x40";
  return blocks + random_statement(random) + Bytes(depth, '\x0b');
}

Edit edit_instructions(const Outline& outline, Random& random) {
  const std::vector<size_t>& starts = outline.instructions;
  const size_t chosen = random() % starts.size();
  const size_t at = starts[chosen];
  const size_t length = chosen + 1 < starts.size() ? starts[chosen + 1] - at : 1;
  if (outline.module[at] == '\x41' && random() % 2) return {at, length, random_i32(random)};
  switch (random() % 8) {
    case 0:
      return {at, 0, random_instruction(random)};
    case 1:
      return {at, length, random_instruction(random)};
    case 2:
      return {at, length, ""};
    case 3:
      return {at, 0, Bytes(outline.module.substr(one_of(starts, random), 1 + random() % 12))};
    case 4:
      return {at, 0, nested_blocks(random)};
    default:
      return {at, 0, random_statement(random)};
  }
}

Edit edit_byte(const Outline& outline, Random& random) {
  const Frame& section = one_of(outline.sections, random);
  const size_t at = section.begin + random() % std::max<size_t>(section.end - section.begin, 1);
  const Bytes choices[] = {"", Bytes(1, random_type(random)), Bytes(1, random() % 8),
                           Bytes(1, random()),
                           encode(static_cast<uint32_t>(random()) >> random() % 32)};
  return {at, random() % 4 != 0, one_of(choices, random)};
}

// Deletes a section, or puts one of a proposal's where it belongs.
Edit edit_section(const Outline& outline, Random& random) {
  const auto whole = [](const Frame& section) {
    return Edit{section.size_at - 1, section.end - section.size_at + 1};
  };
  if (random() % 4 == 0) return whole(one_of(outline.sections, random));
  const auto& [id, contents] = one_of(seed_sections(), random);
  const Bytes text = id + encode(ByteView(contents));
  for (const Frame& section : outline.sections) {
    const Edit other = whole(section);
    const char other_id = outline.module[other.at];
    if (other_id >= id) return {other.at, other_id == id ? other.count : 0, text};
  }
  return {outline.module.size(), 0, text};
}

}  // namespace

Bytes mutate_module(Bytes module, Random& random) {
  if (module.size() <= kHeaderSize || random() % 64 == 0) module = one_of(seed_modules(), random);
  const Outline outline(module);
  if (outline.sections.empty()) return one_of(seed_modules(), random);

  const uint64_t kind = random() % 16;
  Edit edit;
  if (kind == 0) {
    edit = edit_section(outline, random);
  } else {
    edit = kind < 4 || outline.instructions.empty() ? edit_byte(outline, random)
                                                    : edit_instructions(outline, random);
    edit = widen(widen(edit, outline.bodies, module), outline.sections, module);
  }
  return module.replace(edit.at, edit.count, edit.text);
}

}  // namespace tercet::fuzz
