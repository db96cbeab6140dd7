#include "guest/process/file_copier.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/exchange/problems.h"
#include "guest/files/store_pages.h"
#include "guest/process/costs.h"

namespace tercet::guest {
namespace {

using files::FileSystem;
using files::kRoot;
using files::NodeId;
using files::NodeType;
using files::Outcome;
using files::refuse;

bool is_the_store(const files::Location& place) {
  return place.directory == kRoot && place.name == files::StorePages::kFileName;
}

// Only a name is ever changed, and never a file's bytes. So no link leads a copy into the store.
Outcome<files::Location> locate_to_change(FileSystem& files, ByteView path) {
  auto place = locate(files.nodes(), files.names(), {kRoot, path}, files::LastLink::kKeep);
  if (place && is_the_store(*place)) return refuse(files::kNotPermitted);
  return place;
}

Outcome<files::Location> locate_target(FileSystem& files, ByteView path) {
  auto place = locate_to_change(files, path);
  if (place && (place->type == NodeType::kDirectory || place->ends_in_slash))
    return refuse(files::kIsDirectory);
  return place;
}

Outcome<> give_name(FileSystem& files, NodeId node, ByteView path, files::Timestamp now) {
  const auto place = locate_target(files, path);
  TERCET_TRY(place);
  const files::Path name{place->directory, place->name};
  files.nodes().touch(node, now);
  if (!place->node) return files.link(node, name, now);
  TERCET_TRY(files.unlink(name, now));
  TERCET_CHECK(files.link(node, name, now).has_value());  // It has the old name's room.
  return {};
}

Outcome<> remove_path(FileSystem& files, ByteView path, files::Timestamp now) {
  const auto place = locate_to_change(files, path);
  TERCET_TRY(place);
  return place->type == NodeType::kDirectory ? files.remove_directory({kRoot, path}, now)
                                             : files.unlink({kRoot, path}, now);
}

ListedFile describe_file(FileSystem& files, ByteView name, NodeId id) {
  const files::Inode node = files.nodes().get(id);
  if (node.type == NodeType::kDirectory) return {Bytes(name), "folder"};
  return {Bytes(name), node.type == NodeType::kFile ? "file" : "link", node.size};
}

Outcome<FileAnswer> list_path(FileSystem& files, const FileOrder& order) {
  constexpr size_t kMostListed = 1000;
  const Outcome<NodeId> node = files.find({kRoot, order.path}, /*follow_link=*/false);
  TERCET_TRY(node);
  if (files.nodes().type_of(*node) != NodeType::kDirectory)
    return FileAnswer{.files = {describe_file(files, order.path, *node)}};
  FileAnswer answer;
  auto entry = files.names().first_from(*node, order.offset);
  for (; entry && answer.files.size() < kMostListed;
       entry = files.names().first_from(*node, entry->slot + 1)) {
    answer.files.push_back(describe_file(files, entry->name, entry->node));
  }
  answer.next = entry ? entry->slot : 0;
  return answer;
}

Outcome<FileAnswer> read_path(FileSystem& files, const FileOrder& order) {
  static_assert(FileAnswer::kSummedBlock == files::kBlockSize);
  const Outcome<NodeId> node = files.find({kRoot, order.path}, /*follow_link=*/true);
  TERCET_TRY(node);
  const files::NodeTable& nodes = files.nodes();
  if (nodes.type_of(*node) != NodeType::kFile) return refuse(files::kIsDirectory);
  FileAnswer answer{.size = nodes.get(*node).size};
  if (order.kind == FileOrder::Kind::kRead) {
    const uint64_t left = answer.size - std::min(answer.size, order.offset);
    answer.bytes.resize(std::min<uint64_t>({left, order.size, FileOrder::kMaxRead}));
    nodes.read(*node, order.offset, answer.bytes);
    files.charge(cost::of_bytes(answer.bytes.size()));
    return answer;
  }
  // The guest stands meanwhile.
  if (answer.size > uint64_t{kMaxDataMibInMemory} << 20) return refuse(files::kTooBig);
  for (uint64_t at = 0; at < answer.size; at += files::kBlockSize) {
    nodes.release_views();
    answer.checksum = checksum(
        nodes.block(*node, at / files::kBlockSize).substr(0, answer.size - at), answer.checksum);
  }
  files.charge(cost::of_bytes(answer.size));
  return answer;
}

}  // namespace

Outcome<FileAnswer> FileCopier::carry_out(const FileOrder& order, FileSystem& files,
                                          VirtualTime now, files::Timestamp calendar) {
  using enum FileOrder::Kind;
  if (order.kind > kCancel) return refuse(files::kInvalid);
  if (order.kind == kList) return list_path(files, order);
  if (order.kind == kRead || order.kind == kChecksum) return read_path(files, order);
  const Outcome<> done = order.kind == kRemove ? remove_path(files, order.path, calendar)
                                               : upload(order, files, now, calendar);
  return done.map([] { return FileAnswer{}; });
}

// All but a commit may be repeated.
Outcome<> FileCopier::upload(const FileOrder& order, FileSystem& files, VirtualTime now,
                             files::Timestamp calendar) {
  using enum FileOrder::Kind;
  files::NodeTable& nodes = files.nodes();
  const auto found = std::ranges::find(uploads_, order.upload, &Upload::id);
  if (found == uploads_.end()) {
    if (order.kind != kBegin) return refuse(files::kBadFile);
    TERCET_TRY(locate_target(files, order.path));
    if (uploads_.size() == kMaxUploads) return refuse(files::kTooManyOpen);
    if (order.size > uint64_t{kMaxDataMib} << 20 || !nodes.has_room(order.size))
      return refuse(files::kNoSpace);
    const NodeId node = nodes.create(NodeType::kFile, calendar);
    files.hold(node);
    TERCET_CHECK(nodes.resize(node, order.size, calendar).has_value());
    uploads_.push_back({order.upload, node, 0, now + kPatience});
    return {};
  }
  found->stale_at = now + kPatience;
  const uint64_t size = nodes.get(found->node).size;
  if (order.kind == kWrite) {
    if (order.offset > found->written || order.bytes.size() > size - order.offset)
      return refuse(files::kInvalid);
    nodes.write(found->node, order.offset, order.bytes);
    found->written = std::max(found->written, order.offset + order.bytes.size());
  }
  if (order.kind == kCommit) {
    if (found->written < size) return refuse(files::kInvalid);
    TERCET_TRY(give_name(files, found->node, order.path, calendar));
  }
  if (order.kind == kCommit || order.kind == kCancel) drop(found, files);
  return {};
}

void FileCopier::drop(std::vector<Upload>::iterator upload, FileSystem& files) {
  files.release(upload->node);
  uploads_.erase(upload);
}

bool FileCopier::drop_stale_upload(FileSystem& files, VirtualTime now) {
  const auto oldest = std::ranges::min_element(uploads_, {}, &Upload::stale_at);
  if (oldest == uploads_.end() || now < oldest->stale_at) return false;
  drop(oldest, files);
  return true;
}

std::vector<NodeId> FileCopier::with_nodes(std::vector<NodeId> held) const {
  for (const Upload& each : uploads_) held.push_back(each.node);
  return held;
}

Response refusal_of_file_order(files::Errno error) {
  switch (error) {
    case files::kNoEntry:
    case files::kNotDirectory:
      return TERCET_PROBLEM(404, "Not Found", "invalid_request_error",
                            "There is no such file or folder.");
    case files::kIsDirectory:
      return TERCET_PROBLEM(409, "Conflict", "invalid_request_error", "That is a folder.");
    case files::kNotEmpty:
      return TERCET_PROBLEM(409, "Conflict", "invalid_request_error", "That folder is not empty.");
    case files::kNotPermitted:
      return TERCET_PROBLEM(
          403, "Forbidden", "invalid_request_error",
          "The store's own file cannot be changed, and a path cannot leave /data.");
    case files::kNoSpace:
      return TERCET_PROBLEM(507, "Insufficient Storage", "invalid_request_error",
                            "It does not fit beside the guest's files, the old one included. "
                            "Remove some, or raise --data-mib.");
    case files::kTooBig:
      return TERCET_PROBLEM(413, "Content Too Large", "invalid_request_error",
                            "A file of over 1 GiB cannot be copied out.");
    case files::kTooManyOpen:
      return TERCET_PROBLEM(409, "Conflict", "invalid_request_error",
                            "Too many copies into this guest are under way.");
    case files::kBadFile:
      return TERCET_PROBLEM(
          409, "Conflict", "invalid_request_error",
          "The copy was broken off by a long pause, a restart or an upgrade. Nothing was changed.");
    default:
      return TERCET_PROBLEM(400, "Bad Request", "invalid_request_error",
                            "That path, or that order, is malformed.");
  }
}

}  // namespace tercet::guest
