// What the WASI functions for descriptors and those for paths have in common.
#pragma once

#include "guest/files/file_system.h"
#include "guest/process/host_functions.h"
#include "guest/process/process_context.h"

namespace tercet::guest {

// Parts of wasi_functions().
std::span<const HostFunction> wasi_descriptor_functions();
std::span<const HostFunction> wasi_io_functions();
std::span<const HostFunction> wasi_path_functions();
std::span<const HostFunction> wasi_poll_function();
std::span<const HostFunction> wasi_socket_functions();

// Of WASI's rights only two mean anything: they say how a file is to be opened.
constexpr uint64_t kRightToRead = 1 << 1;
constexpr uint64_t kRightToWrite = 1 << 6;

// Makes a host function of `call`, which charges for the file system's work however it ends.
template <files::Outcome<> (*call)(ProcessContext&, Arguments)>
wasm::Value file_call(ProcessContext& context, Arguments arguments) {
  struct Bill {
    ProcessContext& context;
    ~Bill() { context.instance.charge(context.files.take_cost()); }
  } const bill{context};
  const files::Outcome<> outcome = call(context, arguments);
  return outcome ? files::kSuccess : outcome.error();
}

struct IoBuffers {
  struct Vector {
    uint32_t address;
    uint32_t size;
  };
  std::vector<Vector> vectors;
  uint32_t size = 0;
};
// The first `most` bytes of the buffers that the second and third arguments list.
files::Outcome<IoBuffers> load_buffers(ProcessContext& context, Arguments arguments, size_t most);

// The node of a descriptor, which must be a directory.
files::Outcome<files::NodeId> directory_of(ProcessContext& context, uint64_t descriptor);
// Writes a node's `filestat`.
void store_attributes(ProcessContext& context, files::NodeId node, uint64_t address);
// The arguments are the time of access, that of modification, and the `fstflags`.
files::Outcome<> set_times(ProcessContext& context, files::NodeId node, Arguments arguments);

}  // namespace tercet::guest
