// The WASI functions that move a file's bytes, or change how many it has.
#include <algorithm>

#include "guest/process/socket_calls.h"

namespace tercet::guest {
namespace {

using files::OpenFile;
using files::Outcome;
using files::refuse;

// No single call may take long. Callers carry on after a short read or write.
constexpr size_t kMaxTransfer = 1 << 20;
constexpr size_t kMaxLogWrite = 16 << 10;
constexpr uint64_t kMaxOffset = INT64_MAX;
constexpr uint16_t kAppend = 1;

// A descriptor of a regular file.
Outcome<OpenFile*> file_of(ProcessContext& context, uint64_t number) {
  auto open = context.state.descriptors.get(number);
  TERCET_TRY(open);
  if (!(*open)->node) return refuse(files::kNotSeekable);
  if (context.files->nodes().type_of(*(*open)->node) != files::NodeType::kFile) {
    return refuse(files::kBadFile);
  }
  return open;
}

uint64_t size_of(ProcessContext& context, const OpenFile& file) {
  return context.files->nodes().get(*file.node).size;
}

Outcome<uint32_t> read_at(ProcessContext& context, Arguments arguments, const OpenFile& file,
                          uint64_t offset) {
  if (!file.readable) return refuse(files::kBadFile);
  const uint64_t left = std::max(size_of(context, file), offset) - offset;
  const auto buffers = load_buffers(context, arguments, std::min<uint64_t>(left, kMaxTransfer));
  TERCET_TRY(buffers);
  for (const auto& [address, size] : buffers->vectors) {
    context.files->nodes().read(*file.node, offset, {context.writable(address, size), size});
    offset += size;
  }
  return buffers->size;
}

Outcome<uint32_t> write_at(ProcessContext& context, Arguments arguments, const OpenFile& file,
                           uint64_t offset) {
  if (!file.writable) return refuse(files::kBadFile);
  if (offset > kMaxOffset) return refuse(files::kInvalid);
  const auto buffers = load_buffers(context, arguments, kMaxTransfer);
  TERCET_TRY(buffers);
  if (buffers->size == 0) return 0;
  files::NodeTable& nodes = context.files->nodes();
  TERCET_TRY(nodes.resize(*file.node, std::max(size_of(context, file), offset + buffers->size),
                          context.calendar_time()));
  for (const auto& [address, size] : buffers->vectors) {
    context.instance.charge(cost::of_bytes(size));
    context.instance.charge_for_access(address, size);
    nodes.write(*file.node, offset, context.memory.read(address, size));
    offset += size;
  }
  return buffers->size;
}

Outcome<> write_log(ProcessContext& context, Arguments arguments) {
  const auto buffers = load_buffers(context, arguments, kMaxLogWrite);
  TERCET_TRY(buffers);
  Bytes text;
  for (const auto& [address, size] : buffers->vectors) text += context.memory.read(address, size);
  context.store<uint32_t>(arguments[3], text.size());
  if (text.empty()) return {};
  const Bytes admitted = context.state.log_limiter.admit(text, context.now());
  if (!admitted.empty()) context.outside.log(admitted);
  context.instance.charge(cost::of_bytes(text.size()));
  return {};
}

Outcome<> fd_read(ProcessContext& context, Arguments arguments) {
  const auto open = context.state.descriptors.get(arguments[0]);
  if (!open || !(*open)->readable) return refuse(files::kBadFile);
  if (context.is_socket(**open)) return read_socket(context, arguments);
  if ((*open)->device()) return read_device(context, arguments);
  if (!(*open)->node) {
    context.store<uint32_t>(arguments[3], 0);
    return {};
  }
  TERCET_TRY(file_of(context, arguments[0]));
  return read_at(context, arguments, **open, (*open)->offset).map([&](uint32_t count) {
    (*open)->offset += count;
    context.store(arguments[3], count);
  });
}

Outcome<> fd_write(ProcessContext& context, Arguments arguments) {
  const auto open = context.state.descriptors.get(arguments[0]);
  if (!open || !(*open)->writable) return refuse(files::kBadFile);
  OpenFile& file = **open;
  if (context.is_socket(file)) return write_socket(context, arguments);
  if (!file.node) return write_log(context, arguments);
  TERCET_TRY(file_of(context, arguments[0]));
  const uint64_t offset = file.flags & kAppend ? size_of(context, file) : file.offset;
  return write_at(context, arguments, file, offset).map([&](uint32_t count) {
    file.offset = offset + count;
    context.store(arguments[3], count);
  });
}

template <auto transfer>
Outcome<> at_offset(ProcessContext& context, Arguments arguments) {
  const auto file = file_of(context, arguments[0]);
  TERCET_TRY(file);
  return transfer(context, arguments, **file, arguments[3]).map([&](uint32_t count) {
    context.store(arguments[4], count);
  });
}

Outcome<> fd_seek(ProcessContext& context, Arguments arguments) {
  const auto file = file_of(context, arguments[0]);
  TERCET_TRY(file);
  const uint64_t origins[] = {0, (*file)->offset, size_of(context, **file)};
  if (arguments[2] >= std::size(origins)) return refuse(files::kInvalid);
  const uint64_t offset = origins[arguments[2]] + arguments[1];
  if (offset > kMaxOffset) return refuse(files::kInvalid);
  (*file)->offset = offset;
  context.store(arguments[3], offset);
  return {};
}

Outcome<> fd_tell(ProcessContext& context, Arguments arguments) {
  return file_of(context, arguments[0]).map([&](const OpenFile* file) {
    context.store(arguments[1], file->offset);
  });
}

Outcome<> fd_advise(ProcessContext& context, Arguments arguments) {
  constexpr uint64_t kLastAdvice = 5;
  TERCET_TRY(file_of(context, arguments[0]));
  return arguments[3] <= kLastAdvice ? Outcome<>() : refuse(files::kInvalid);
}

Outcome<> fd_allocate(ProcessContext& context, Arguments arguments) {
  const auto file = file_of(context, arguments[0]);
  TERCET_TRY(file);
  if (!(*file)->writable) return refuse(files::kBadFile);
  if (arguments[1] > kMaxOffset || arguments[2] > kMaxOffset) return refuse(files::kInvalid);
  const uint64_t size = arguments[1] + arguments[2];
  if (size <= size_of(context, **file)) return {};
  return context.files->nodes().resize(*(*file)->node, size, context.calendar_time());
}

Outcome<> fd_filestat_set_size(ProcessContext& context, Arguments arguments) {
  const auto file = file_of(context, arguments[0]);
  TERCET_TRY(file);
  if (!(*file)->writable || arguments[1] > kMaxOffset) return refuse(files::kInvalid);
  return context.files->nodes().resize(*(*file)->node, arguments[1], context.calendar_time());
}

constexpr HostFunction kIoFunctions[] = {
    {"fd_advise", "iIIi", "i", file_call<fd_advise>},
    {"fd_allocate", "iII", "i", file_call<fd_allocate>},
    {"fd_filestat_set_size", "iI", "i", file_call<fd_filestat_set_size>},
    {"fd_pread", "iiiIi", "i", file_call<at_offset<read_at>>},
    {"fd_pwrite", "iiiIi", "i", file_call<at_offset<write_at>>},
    {"fd_read", "iiii", "i", file_call<fd_read>},
    {"fd_seek", "iIii", "i", file_call<fd_seek>},
    {"fd_tell", "ii", "i", file_call<fd_tell>},
    {"fd_write", "iiii", "i", file_call<fd_write>},
};

}  // namespace

std::span<const HostFunction> wasi_io_functions() { return kIoFunctions; }

}  // namespace tercet::guest
