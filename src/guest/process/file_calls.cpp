#include "guest/process/file_calls.h"

#include <sodium.h>

#include "common/base/format_rules.h"

namespace tercet::guest {

using files::NodeId;
using files::Outcome;
using files::refuse;

Outcome<IoBuffers> load_buffers(ProcessContext& context, Arguments arguments, size_t most) {
  using Vector = IoBuffers::Vector;
  constexpr size_t kMaxVectors = 1024;
  constexpr uint64_t kVectorCost = 20;
  if (arguments[2] > kMaxVectors) return refuse(files::kInvalid);
  IoBuffers buffers;
  for (uint64_t i = 0; i < arguments[2]; ++i) {
    context.instance.charge(kVectorCost);
    auto vector = context.load<Vector>(arguments[1] + i * sizeof(Vector));
    vector.size =
        std::min<size_t>(context.view(vector.address, vector.size).size(), most - buffers.size);
    buffers.size += vector.size;
    buffers.vectors.push_back(vector);
  }
  return buffers;
}

Outcome<NodeId> directory_of(ProcessContext& context, uint64_t descriptor) {
  const auto open = context.state.descriptors.get(descriptor);
  TERCET_TRY(open);
  const std::optional<NodeId> node = (*open)->node;
  if (!node || context.files->nodes().get(*node).type != files::NodeType::kDirectory) {
    return refuse(files::kNotDirectory);
  }
  return *node;
}

void store_attributes(ProcessContext& context, NodeId node, uint64_t address) {
  constexpr uint64_t kDevice = 1;
  const files::Inode attributes = context.files->nodes().get(node);
  const uint64_t names = node == files::kRoot ? 1 : context.files->nodes().references(node).names;
  context.store(address, std::array<uint64_t, 8>{kDevice, node + uint64_t{1},
                                                 static_cast<uint64_t>(attributes.type), names,
                                                 attributes.size, attributes.accessed,
                                                 attributes.modified, attributes.changed});
}

Outcome<> set_times(ProcessContext& context, NodeId node, Arguments arguments) {
  constexpr uint64_t kGiven = 1, kNow = 2;  // Two bits of the flags are for each time.
  files::Inode attributes = context.files->nodes().get(node);
  attributes.changed = context.calendar_time();
  const auto set = [&](files::Timestamp& time, uint64_t given, uint64_t flags) {
    if (flags == kGiven) time = given;
    if (flags == kNow) time = attributes.changed;
    return flags <= kNow;
  };
  if (!set(attributes.accessed, arguments[0], arguments[2] & 3) ||
      !set(attributes.modified, arguments[1], arguments[2] >> 2)) {
    return refuse(files::kInvalid);
  }
  context.files->nodes().put(node, attributes);
  return {};
}

namespace {

constexpr std::string_view kDevicePaths[] = {"/dev/urandom", "/dev/random"};

}  // namespace

uint32_t count_random_devices(Format format) {
  return format_rules::has_random_devices(format) ? std::size(kDevicePaths) : 0;
}

void preopen_random_devices(files::DescriptorTable& descriptors, Format format) {
  for (uint64_t device = 1; device <= count_random_devices(format); ++device) {
    files::OpenFile open = files::OpenFile::of_device(device, 0);
    open.is_preopened = true;
    descriptors.put(descriptors.size(), open);
  }
}

uint64_t device_at(ProcessContext& context, uint64_t descriptor) {
  const auto open = context.state.descriptors.get(descriptor);
  return open ? (*open)->device() : 0;
}

std::string_view path_of_device(uint64_t device) {
  return device - 1 < std::size(kDevicePaths) ? kDevicePaths[device - 1] : "";
}

Outcome<> check_device_path(ByteView path) {
  return path == "." ? Outcome<>() : refuse(files::kNoEntry);
}

void draw_random(ProcessContext& context, uint64_t address, uint64_t size) {
  context.instance.charge(cost::of_random(size, context.format));
  const Draw draw = context.outside.draw();
  char* const out = context.writable(address, size);
  crypto_stream_chacha20(reinterpret_cast<unsigned char*>(out), size,
                         reinterpret_cast<const unsigned char*>(&draw.nonce), draw.key.data());
}

Outcome<> read_device(ProcessContext& context, Arguments arguments) {
  return load_buffers(context, arguments, kMaxRandom).map([&](const IoBuffers& buffers) {
    for (const auto& [address, size] : buffers.vectors) draw_random(context, address, size);
    context.store(arguments[3], buffers.size);
  });
}

}  // namespace tercet::guest
