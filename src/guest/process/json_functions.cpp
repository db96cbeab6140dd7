// Joins the import of sdk/tercet_json.h to guest/json.
#include "guest/json/costs.h"
#include "guest/json/scanner.h"
#include "guest/process/host_functions.h"
#include "guest/process/process_context.h"

namespace tercet::guest {
namespace {

// The result is complete before any of it is written, so it may overlap the text.
wasm::Value json_scan(ProcessContext& context, Arguments arguments) {
  constexpr wasm::Value kDeclined = static_cast<uint32_t>(-1);
  const ByteView text = context.view(arguments[0], arguments[1]);
  if (text.size() > kMaxScannedJson) return kDeclined;
  context.instance.charge_for_access(arguments[0], text.size());
  thread_local JsonScan scan;
  if (!scan_json(text, scan)) {
    context.charge_at_default_speed(cost::of_declined_json(text.size()));
    return kDeclined;
  }
  context.charge_at_default_speed(cost::of_json_scan(text.size(), scan.tokens.size()));

  static_assert(std::has_unique_object_representations_v<JsonToken>);
  const size_t tokens_size = scan.tokens.size() * sizeof(JsonToken);
  const size_t size = tokens_size + scan.strings.size();
  if (size <= arguments[3]) {
    char* const out = context.writable(arguments[2], size);
    std::memcpy(out, scan.tokens.data(), tokens_size);
    scan.strings.copy(out + tokens_size, scan.strings.size());
  }
  return size;
}

constexpr HostFunction kJsonFunctions[] = {{"json_scan", "iiii", "i", json_scan, Format::kFourth}};

}  // namespace

std::span<const HostFunction> json_functions() { return kJsonFunctions; }

}  // namespace tercet::guest
