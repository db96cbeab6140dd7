// The WASI functions that describe, list and close what is open.
#include <algorithm>

#include "guest/process/socket_calls.h"

namespace tercet::guest {
namespace {

using files::NodeId;
using files::NodeType;
using files::OpenFile;
using files::Outcome;
using files::refuse;

constexpr uint64_t kStreamSocket = 6;
constexpr uint64_t kAllFlags = 0x1f;

Outcome<OpenFile*> descriptor_of(ProcessContext& context, Arguments arguments) {
  return context.state.descriptors.get(arguments[0]);
}

void replace(ProcessContext& context, uint32_t number, std::optional<OpenFile> descriptor) {
  const auto closed = context.state.descriptors.put(number, descriptor);
  if (closed->node) context.files->release(*closed->node);
  if (context.is_socket(*closed)) close_socket(context, closed->socket());
}

Outcome<> fd_close(ProcessContext& context, Arguments arguments) {
  TERCET_TRY(descriptor_of(context, arguments));
  replace(context, arguments[0], std::nullopt);
  return {};
}

Outcome<> fd_renumber(ProcessContext& context, Arguments arguments) {
  TERCET_TRY(descriptor_of(context, arguments));
  TERCET_TRY(context.state.descriptors.get(arguments[1]));
  if (arguments[0] == arguments[1]) return {};
  replace(context, arguments[1], context.state.descriptors.put(arguments[0], std::nullopt));
  return {};
}

// Files are part of the state that the log makes durable, so there is nothing to wait for.
Outcome<> fd_sync(ProcessContext& context, Arguments arguments) {
  TERCET_TRY(descriptor_of(context, arguments));
  return {};
}

Outcome<> fd_fdstat_get(ProcessContext& context, Arguments arguments) {
  // C libraries ask a new file for no more than these. They restrict nothing.
  constexpr uint64_t kAllRights = (1 << 28) - 1;
  constexpr uint64_t kOfFiles = 0x8e001bd, kOfDirectories = 0x7b7fe98, kOfSockets = 0x38200008;
  const auto open = descriptor_of(context, arguments);
  TERCET_TRY(open);
  const OpenFile& descriptor = **open;
  uint64_t type = kCharacterDevice, inherited = 0;
  uint64_t rights =
      (descriptor.readable ? kRightToRead : 0) | (descriptor.writable ? kRightToWrite : 0);
  if (descriptor.node) {
    const NodeType node_type = context.files->nodes().get(*descriptor.node).type;
    type = static_cast<uint64_t>(node_type);
    rights = node_type == NodeType::kFile ? rights | kOfFiles : kOfDirectories;
    inherited = node_type == NodeType::kFile ? 0 : kAllRights;
  } else if (context.is_socket(descriptor)) {
    type = kStreamSocket;
    inherited = rights |= kOfSockets;
  } else if (descriptor.is_preopened) {
    inherited = kAllRights;
  }
  context.store(arguments[1], std::array<uint64_t, 3>{type | uint64_t{descriptor.flags} << 16,
                                                      rights, inherited});
  return {};
}

// A runtime that runs its own threads, as Go's does, begins by making stdin non-blocking. An accept
// that blocked would stop all of those threads, and servers seldom think of asking for more.
void unblock_listener(ProcessContext& context) {
  const auto listener = context.state.descriptors.get(listener_descriptor(context.format));
  if (listener && context.is_socket(**listener)) (*listener)->flags |= OpenFile::kNonBlocking;
}

Outcome<> fd_fdstat_set_flags(ProcessContext& context, Arguments arguments) {
  const auto open = descriptor_of(context, arguments);
  TERCET_TRY(open);
  if (arguments[1] > kAllFlags) return refuse(files::kInvalid);
  (*open)->flags = arguments[1];
  if (arguments[0] == 0 && !(*open)->blocks()) unblock_listener(context);
  return {};
}

Outcome<> fd_filestat_get(ProcessContext& context, Arguments arguments) {
  return descriptor_of(context, arguments).map([&](const OpenFile* open) {
    if (open->node) return store_attributes(context, *open->node, arguments[1]);
    const uint64_t type = context.is_socket(*open) ? kStreamSocket : kCharacterDevice;
    context.store(arguments[1], std::array<uint64_t, 8>{0, 0, type, 1});
  });
}

Outcome<> fd_filestat_set_times(ProcessContext& context, Arguments arguments) {
  const auto open = descriptor_of(context, arguments);
  if (!open || !(*open)->node) return refuse(files::kBadFile);
  return set_times(context, *(*open)->node, arguments.subspan(1));
}

Outcome<std::string_view> preopened_path(ProcessContext& context, Arguments arguments) {
  const auto open = descriptor_of(context, arguments);
  if (!open || !(*open)->is_preopened) return refuse(files::kBadFile);
  const uint64_t device = (*open)->device();
  return device ? path_of_device(device) : std::string_view(context.data_path);
}

Outcome<> fd_prestat_get(ProcessContext& context, Arguments arguments) {
  return preopened_path(context, arguments).map([&](std::string_view path) {
    context.store(arguments[1], uint64_t{path.size()} << 32);
  });
}

Outcome<> fd_prestat_dir_name(ProcessContext& context, Arguments arguments) {
  const auto path = preopened_path(context, arguments);
  TERCET_TRY(path);
  if (arguments[2] < path->size()) return refuse(files::kNameTooLong);
  path->copy(context.writable(arguments[1], path->size()), path->size());
  return {};
}

void append_entry(Bytes& listing, uint64_t next, NodeId node, NodeType type, ByteView name) {
  const std::array<uint64_t, 3> head{next, node + uint64_t{1},
                                     name.size() | static_cast<uint64_t>(type) << 32};
  listing.append(reinterpret_cast<const char*>(head.data()), sizeof head).append(name);
}

// A cookie is 0 for ".", 1 for "..", and then an entry's slot, so changes to others do not move it.
// Only the end of the directory may leave the buffer unfilled.
Outcome<> fd_readdir(ProcessContext& context, Arguments arguments) {
  constexpr uint64_t kFirstSlot = 2;
  const auto directory = directory_of(context, arguments[0]);
  TERCET_TRY(directory);
  const files::NodeTable& nodes = context.files->nodes();
  const uint64_t room = context.view(arguments[1], arguments[2]).size();
  uint64_t cookie = arguments[3];
  Bytes listing;
  if (cookie == 0) append_entry(listing, ++cookie, *directory, NodeType::kDirectory, ".");
  if (cookie == 1) {
    append_entry(listing, ++cookie, nodes.references(*directory).parent, NodeType::kDirectory,
                 "..");
  }
  while (listing.size() < room && cookie <= UINT32_MAX) {
    const auto entry = context.files->names().first_from(*directory, cookie - kFirstSlot);
    if (!entry) break;
    cookie = kFirstSlot + entry->slot + 1;
    append_entry(listing, cookie, entry->node, nodes.get(entry->node).type, entry->name);
  }
  const uint32_t size = std::min<uint64_t>(listing.size(), room);
  listing.copy(context.writable(arguments[1], size), size);
  context.store(arguments[4], size);
  return {};
}

Outcome<> fd_fdstat_set_rights(ProcessContext& context, Arguments arguments) {
  TERCET_TRY(descriptor_of(context, arguments));
  return refuse(files::kNotSupported);
}

constexpr HostFunction kDescriptorFunctions[] = {
    {"fd_close", "i", "i", file_call<fd_close>},
    {"fd_datasync", "i", "i", file_call<fd_sync>},
    {"fd_fdstat_get", "ii", "i", file_call<fd_fdstat_get>},
    {"fd_fdstat_set_flags", "ii", "i", file_call<fd_fdstat_set_flags>},
    {"fd_fdstat_set_rights", "iII", "i", file_call<fd_fdstat_set_rights>},
    {"fd_filestat_get", "ii", "i", file_call<fd_filestat_get>},
    {"fd_filestat_set_times", "iIIi", "i", file_call<fd_filestat_set_times>},
    {"fd_prestat_dir_name", "iii", "i", file_call<fd_prestat_dir_name>},
    {"fd_prestat_get", "ii", "i", file_call<fd_prestat_get>},
    {"fd_readdir", "iiiIi", "i", file_call<fd_readdir>},
    {"fd_renumber", "ii", "i", file_call<fd_renumber>},
    {"fd_sync", "i", "i", file_call<fd_sync>},
};

}  // namespace

std::span<const HostFunction> wasi_descriptor_functions() { return kDescriptorFunctions; }

}  // namespace tercet::guest
