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

// The standard streams claim to be terminals, so that C libraries flush each line.
constexpr uint64_t kCharacterDevice = 2;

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

// /dev/urandom and /dev/random, which give the same stream as random_get.
//
// The problem: a library that was written for Unix reads those, and may silently seed itself from
// the clock if it cannot. SQLite does, so two programs that started in one second drew the same
// keys, and the same nonces for their journals.
//
// WASI reaches a path only through a preopened descriptor whose name begins it. Each device is
// preopened under its whole path, and is then opened as ".". A folder /dev would hide the files of
// a guest with `--data-path /`: Go's library would even look for /devices.csv in it.

// How many descriptors the devices take in a program that starts under this format.
uint32_t count_random_devices(Format format);
// They follow the root, since libraries stop looking at the first descriptor that is not preopened.
void preopen_random_devices(files::DescriptorTable& descriptors, Format format);

// Zero unless the descriptor is that of a device.
uint64_t device_at(ProcessContext& context, uint64_t descriptor);
// Empty if there is no such device, as may be in a state that a tenant has crafted.
std::string_view path_of_device(uint64_t device);
// Refuses a path, from a device's own descriptor, that leads anywhere but to that device.
files::Outcome<> check_device_path(ByteView path);

// Fills the guest's memory with the next draw of its random stream.
void draw_random(ProcessContext& context, uint64_t address, uint64_t size);
// For fd_read, with its arguments.
files::Outcome<> read_device(ProcessContext& context, Arguments arguments);

// No single call may take long.
constexpr size_t kMaxRandom = 1 << 20;

}  // namespace tercet::guest
