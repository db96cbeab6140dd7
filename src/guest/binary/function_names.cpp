#include "guest/binary/function_names.h"

#include <fmt/format.h>

#include "common/base/codec.h"

namespace tercet::wasm {
namespace {

constexpr size_t kPreambleSize = 8;
constexpr uint8_t kCustomSection = 0;
constexpr uint8_t kFunctionsSubsection = 1;
constexpr size_t kLongestName = 120;

// WebAssembly frames its sections as our codec does: a number, a length, and that many bytes.
ByteView find_function_names(ByteView binary) {
  for (Decoder sections(binary.substr(std::min(binary.size(), kPreambleSize)));
       !sections.at_end();) {
    const auto kind = sections.take<uint8_t>();
    Decoder section(sections.take<ByteView>());
    if (kind != kCustomSection || section.take<ByteView>() != "name") continue;
    while (!section.at_end()) {
      const auto subsection = section.take<uint8_t>();
      const auto content = section.take<ByteView>();
      if (subsection == kFunctionsSubsection) return content;
    }
  }
  return {};
}

}  // namespace

FunctionNames::FunctionNames(ByteView binary, size_t functions) {
  Decoder names(find_function_names(binary));
  for (auto left = names.take<uint32_t>(); left > 0 && names.ok(); --left) {
    const auto function = names.take<uint32_t>();
    const ByteView name = names.take<ByteView>().substr(0, kLongestName);
    spans_.resize(functions);
    if (function >= functions || spans_[function].size > 0) continue;
    spans_[function] = {static_cast<uint32_t>(text_.size()), static_cast<uint32_t>(name.size())};
    for (const char letter : name) text_ += letter >= ' ' && letter <= '~' ? letter : '?';
  }
}

std::string FunctionNames::of(uint32_t function) const {
  if (function >= spans_.size() || spans_[function].size == 0) {
    return fmt::format("function {}", function);
  }
  return text_.substr(spans_[function].offset, spans_[function].size);
}

}  // namespace tercet::wasm
