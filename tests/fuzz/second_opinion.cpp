#include "fuzz/second_opinion.h"

#include <wabt/binary-reader-ir.h>
#include <wabt/ir.h>
#include <wabt/validator.h>

#include "common/base/codec.h"
#include "guest/binary/screening.h"

namespace tercet::fuzz {
namespace {

// wabt would interpret some of them.
Bytes without_custom_sections(ByteView binary) {
  constexpr size_t kHeaderSize = 8;
  Bytes rest(binary.substr(0, kHeaderSize));
  for (Decoder sections(binary.substr(kHeaderSize)); sections.ok() && !sections.at_end();) {
    const auto kind = sections.take<uint8_t>();
    const auto contents = sections.take<ByteView>();
    if (kind != 0) encode_to(rest, kind, contents);
  }
  return rest;
}

Result<> ask_wabt(ByteView binary) {
  const Bytes bare = without_custom_sections(binary);
  const wabt::ReadBinaryOptions options = wasm::reading_options();
  wabt::Module module;
  wabt::Errors errors;
  if (Succeeded(wabt::ReadBinaryIr("", bare.data(), bare.size(), options, &errors, &module)) &&
      Succeeded(wabt::ValidateModule(&module, &errors, wabt::ValidateOptions(options.features)))) {
    return {};
  }
  return fail("{}", errors.empty() ? "" : errors.front().message);
}

}  // namespace

Result<> compare_with_wabt(ByteView binary, const Result<wasm::Module>& ours) {
  const auto says = [&](ByteView words) {
    return ours.error().message.find(words) != ByteView::npos;
  };
  // Only our validator names a function. What we refuse before it might crash wabt.
  if (!ours && !says(" of function ")) return {};
  // wabt overlooks a call through the wrong kind of table, and the type of an unreachable select.
  constexpr ByteView kTypedSelect = "\x1c\x01";
  if (!ours && (says("not a table of functions") || binary.find(kTypedSelect) != ByteView::npos)) {
    return {};
  }
  const Result<> theirs = ask_wabt(binary);
  if (ours && !theirs) return fail("only wabt refuses it: {}", theirs.error().message);
  if (!ours && theirs) return fail("only we refuse it: {}", ours.error().message);
  return {};
}

}  // namespace tercet::fuzz
