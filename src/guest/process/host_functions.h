// The functions that a guest may import.
#pragma once

#include <span>
#include <string_view>

#include "common/base/format.h"
#include "guest/binary/types.h"

namespace tercet::guest {

struct ProcessContext;
struct GuestEvent;

using Arguments = std::span<const wasm::Value>;

struct HostFunction {
  std::string_view name;
  // One letter for each value: 'i' is i32 and 'I' is i64.
  std::string_view parameters;
  std::string_view results;
  wasm::Value (*call)(ProcessContext&, Arguments);
  Format since = kOldestLabel;  // Hosts of an earlier release cannot load a module that imports it.
};

// Of the module "tercet": see sdk/tercet.h.
std::span<const HostFunction> tercet_functions();
// What `wait` returns for this event: the size of the buffer that `read` needs.
uint32_t buffer_size_for(const GuestEvent& event);

// Of the same module: see sdk/tercet_store.h and sdk/tercet_timers.h.
std::span<const HostFunction> store_functions();

// Of the same module: see sdk/tercet_crypto.h.
std::span<const HostFunction> crypto_functions();

// Of the same module: see sdk/tercet_json.h.
std::span<const HostFunction> json_functions();

// Of the module "wasi_snapshot_preview1": all of it.
std::span<const HostFunction> wasi_functions();

}  // namespace tercet::guest
