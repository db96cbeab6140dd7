// Any text that a guest has its host parse. What is not declined must be what a second parser makes
// of it, and simdjson's code for each kind of processor must accept the same texts.
#include <simdjson.h>

#include <array>

#include "common/base/check.h"
#include "support/json_scan_check.h"

namespace tercet::guest {
namespace {

// simdjson is not instrumented, so the fuzzer would be slow to find these by itself.
constexpr auto kJsonPieces =
    std::to_array<ByteView>({"[",          "]",       "{\"",     "}",       "\":",
                             "\"",         ",",       ",\"",     "true",    "false",
                             "null",       "-",       "0",       "1",       "9",
                             ".",          "e",       "E-",      "e308",    "922337203685477580",
                             "0000000000", "\\u",     "\\ud83d", "\\ude00", "\\n",
                             "\\\"",       "\\\\",    "é",       "😀",       " ",
                             "\n",         "abcdefgh"});

// The parsed text printed again, or nothing.
std::string parsed_by(const simdjson::implementation* implementation, ByteView text) {
  const simdjson::implementation* const usual = simdjson::get_active_implementation();
  simdjson::get_active_implementation() = implementation;
  simdjson::dom::parser parser;
  simdjson::dom::element root;
  const simdjson::padded_string padded(text);
  const bool is_parsed = parser.parse(padded).get(root) == simdjson::SUCCESS;
  simdjson::get_active_implementation() = usual;
  return is_parsed ? simdjson::minify(root) : "";
}

void try_text(ByteView text) {
  static JsonScan scan;
  if (scan_json(text, scan)) TERCET_CHECK(is_right_scan(text, scan));
  const std::string usual = parsed_by(simdjson::get_active_implementation(), text);
  for (const simdjson::implementation* each : simdjson::get_available_implementations()) {
    if (each->supported_by_runtime_system()) TERCET_CHECK(parsed_by(each, text) == usual);
  }
}

}  // namespace
}  // namespace tercet::guest

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tercet::guest;
  // The check parses each level of a nest again.
  const tercet::Bytes bytes(data, data + std::min<size_t>(size, 1024));
  tercet::Bytes pieces;
  for (const uint8_t byte : bytes) pieces += kJsonPieces[byte % kJsonPieces.size()];
  try_text(bytes);
  try_text('"' + bytes + '"');
  try_text(pieces);
  try_text('[' + pieces + ']');
  return 0;
}
