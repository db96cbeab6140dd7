// The WASI functions that take a path.
#include <algorithm>

#include "guest/process/file_calls.h"

namespace tercet::guest {
namespace {

using files::FileSystem;
using files::NodeId;
using files::Outcome;
using files::Path;
using files::refuse;

constexpr uint64_t kFollowLink = 1;

// From two arguments: its address and its size.
ByteView text_at(ProcessContext& context, Arguments text) {
  const ByteView view = context.view(text[0], text[1]);
  context.instance.charge(std::min(view.size(), files::kMaxPath));
  return view;
}

Outcome<Path> path_at(ProcessContext& context, uint64_t descriptor, Arguments text) {
  return directory_of(context, descriptor).map([&](NodeId start) {
    return Path{start, text_at(context, text)};
  });
}

// From four arguments: a descriptor, the `lookupflags` and a path.
Outcome<NodeId> node_at(ProcessContext& context, Arguments arguments) {
  return path_at(context, arguments[0], arguments.subspan(2)).and_then([&](Path path) {
    return context.files->find(path, arguments[1] & kFollowLink);
  });
}

Outcome<uint32_t> number_to_open(ProcessContext& context, uint64_t flags) {
  constexpr uint64_t kAllFlags = 0x1f;
  if (flags > kAllFlags) return refuse(files::kInvalid);
  context.instance.charge(context.state.descriptors.size());
  return context.state.descriptors.free_number(context.limits.descriptors());
}

// With the arguments of path_open.
Outcome<> open_device(ProcessContext& context, Arguments arguments, uint64_t device,
                      FileSystem::OpenMode mode) {
  TERCET_TRY(check_device_path(text_at(context, arguments.subspan(2))));
  if (mode.directory) return refuse(files::kNotDirectory);
  if (mode.write || mode.create) return refuse(files::kNotPermitted);
  return number_to_open(context, arguments[7]).map([&](uint32_t number) {
    context.state.descriptors.put(number, files::OpenFile::of_device(device, arguments[7]));
    context.store(arguments[8], number);
  });
}

Outcome<> path_open(ProcessContext& context, Arguments arguments) {
  constexpr uint64_t kCreate = 1, kDirectory = 2, kExclusive = 4, kTruncate = 8;
  const uint64_t how = arguments[4], rights = arguments[5], flags = arguments[7];
  const FileSystem::OpenMode mode{.follow_link = (arguments[1] & kFollowLink) != 0,
                                  .create = (how & kCreate) != 0,
                                  .exclusive = (how & kExclusive) != 0,
                                  .directory = (how & kDirectory) != 0,
                                  .truncate = (how & kTruncate) != 0,
                                  .write = (rights & kRightToWrite) != 0};
  if (const uint64_t device = device_at(context, arguments[0])) {
    return open_device(context, arguments, device, mode);
  }
  const auto path = path_at(context, arguments[0], arguments.subspan(2));
  TERCET_TRY(path);
  const auto number = number_to_open(context, flags);
  TERCET_TRY(number);
  const auto node = context.files->open(*path, mode, context.calendar_time());
  TERCET_TRY(node);
  context.files->hold(*node);
  context.state.descriptors.put(*number, files::OpenFile{.node = *node,
                                                         .readable = (rights & kRightToRead) != 0,
                                                         .writable = mode.write,
                                                         .flags = static_cast<uint16_t>(flags)});
  context.store(arguments[8], *number);
  return {};
}

Outcome<> path_filestat_get(ProcessContext& context, Arguments arguments) {
  if (device_at(context, arguments[0])) {
    return check_device_path(text_at(context, arguments.subspan(2))).map([&] {
      context.store(arguments[4], std::array<uint64_t, 8>{0, 0, kCharacterDevice, 1});
    });
  }
  return node_at(context, arguments).map([&](NodeId node) {
    store_attributes(context, node, arguments[4]);
  });
}

Outcome<> path_filestat_set_times(ProcessContext& context, Arguments arguments) {
  return node_at(context, arguments).and_then([&](NodeId node) {
    return set_times(context, node, arguments.subspan(4));
  });
}

Outcome<> path_link(ProcessContext& context, Arguments arguments) {
  const auto node = node_at(context, arguments);
  TERCET_TRY(node);
  const auto path = path_at(context, arguments[4], arguments.subspan(5));
  TERCET_TRY(path);
  return context.files->link(*node, *path, context.calendar_time());
}

Outcome<> path_symlink(ProcessContext& context, Arguments arguments) {
  const auto path = path_at(context, arguments[2], arguments.subspan(3));
  TERCET_TRY(path);
  const ByteView target = text_at(context, arguments);
  return context.files->make_symbolic_link(*path, target, context.calendar_time());
}

Outcome<> path_readlink(ProcessContext& context, Arguments arguments) {
  const auto path = path_at(context, arguments[0], arguments.subspan(1));
  TERCET_TRY(path);
  const auto node = context.files->find(*path, false);
  TERCET_TRY(node);
  const files::NodeTable& nodes = context.files->nodes();
  if (nodes.type_of(*node) != files::NodeType::kSymbolicLink) return refuse(files::kInvalid);
  const Bytes target = files::target_of(nodes, *node);
  const uint32_t size = std::min<uint64_t>(target.size(), arguments[4]);
  target.copy(context.writable(arguments[3], size), size);
  context.store(arguments[5], size);
  return {};
}

Outcome<> path_rename(ProcessContext& context, Arguments arguments) {
  const auto from = path_at(context, arguments[0], arguments.subspan(1));
  TERCET_TRY(from);
  const auto to = path_at(context, arguments[3], arguments.subspan(4));
  TERCET_TRY(to);
  return context.files->rename(*from, *to, context.calendar_time());
}

template <Outcome<> (FileSystem::*change)(Path, files::Timestamp)>
Outcome<> at_path(ProcessContext& context, Arguments arguments) {
  const auto path = path_at(context, arguments[0], arguments.subspan(1));
  TERCET_TRY(path);
  return (*context.files.*change)(*path, context.calendar_time());
}

constexpr HostFunction kPathFunctions[] = {
    {"path_create_directory", "iii", "i", file_call<at_path<&FileSystem::make_directory>>},
    {"path_filestat_get", "iiiii", "i", file_call<path_filestat_get>},
    {"path_filestat_set_times", "iiiiIIi", "i", file_call<path_filestat_set_times>},
    {"path_link", "iiiiiii", "i", file_call<path_link>},
    {"path_open", "iiiiiIIii", "i", file_call<path_open>},
    {"path_readlink", "iiiiii", "i", file_call<path_readlink>},
    {"path_remove_directory", "iii", "i", file_call<at_path<&FileSystem::remove_directory>>},
    {"path_rename", "iiiiii", "i", file_call<path_rename>},
    {"path_symlink", "iiiii", "i", file_call<path_symlink>},
    {"path_unlink_file", "iii", "i", file_call<at_path<&FileSystem::unlink>>},
};

}  // namespace

std::span<const HostFunction> wasi_path_functions() { return kPathFunctions; }

}  // namespace tercet::guest
