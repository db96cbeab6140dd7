#include "wasm_kit/text.h"

#include <fmt/core.h>
#include <wabt/binary-writer.h>
#include <wabt/stream.h>
#include <wabt/wast-parser.h>

#include "common/base/check.h"

namespace tercet::wasm::kit {

Bytes assemble(std::string_view text) {
  wabt::Errors errors;
  const auto lexer = wabt::WastLexer::CreateBufferLexer("", text.data(), text.size(), &errors);
  std::unique_ptr<wabt::Module> module;
  wabt::WastParseOptions options{wabt::Features()};
  const wabt::Result parsed = wabt::ParseWatModule(lexer.get(), &module, &errors, &options);
  for (const wabt::Error& error : errors)
    fmt::print("line {}: {}\n", error.loc.line, error.message);
  TERCET_CHECK(wabt::Succeeded(parsed));
  return to_binary(*module);
}

Bytes to_binary(const wabt::Module& module) {
  wabt::MemoryStream stream;
  TERCET_CHECK(wabt::Succeeded(wabt::WriteBinaryModule(&stream, &module, {})));
  return {stream.output_buffer().data.begin(), stream.output_buffer().data.end()};
}

}  // namespace tercet::wasm::kit
