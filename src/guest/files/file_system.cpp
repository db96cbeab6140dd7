#include "guest/files/file_system.h"

#include <vector>

#include "guest/files/costs.h"

namespace tercet::files {

Result<std::unique_ptr<FileSystem>> FileSystem::mount(memory::PagedMemory& memory,
                                                      uint32_t quota_mib,
                                                      std::span<const NodeId> held) {
  std::unique_ptr<FileSystem> files(new FileSystem(memory, quota_mib));
  NodeTable& nodes = files->nodes_;
  TERCET_TRY(nodes.load());
  TERCET_TRY(files->names_.load());
  TERCET_TRY(files->count_names());
  for (const NodeId node : held) {
    const NodeType type = nodes.type_of(node);
    if (type != NodeType::kFile && type != NodeType::kDirectory) {
      return fail("the guest's files are damaged: one that is open does not exist");
    }
    files->hold(node);
  }
  for (NodeId node = 0; node < nodes.end(); ++node) {
    if (nodes.type_of(node) != NodeType::kFree) files->collect(node);
  }
  // Replicas mount at different moments, so it must cost their guests nothing.
  files->take_cost();
  return files;
}

// Also shows that the directories are one tree, which holds every name.
Result<> FileSystem::count_names() {
  size_t reached = 0;
  for (std::vector<NodeId> unvisited{kRoot}; !unvisited.empty();) {
    const NodeId directory = unvisited.back();
    unvisited.pop_back();
    for (auto entry = names_.first_from(directory, 0); entry;
         entry = names_.first_from(directory, entry->slot + 1)) {
      const NodeType type = nodes_.type_of(entry->node);
      if (type == NodeType::kFree) return fail("the guest's files are damaged: a name has no file");
      ++reached;
      NodeTable::References& references = nodes_.references(entry->node);
      ++references.names;
      if (type != NodeType::kDirectory) continue;
      if (references.names > 1)
        return fail("the guest's files are damaged: a folder has two names");
      references.parent = directory;
      unvisited.push_back(entry->node);
    }
  }
  if (reached != names_.size())
    return fail("the guest's files are damaged: a name is in no folder");
  return {};
}

void FileSystem::release(NodeId node) {
  --nodes_.references(node).descriptors;
  collect(node);
}

Outcome<NodeId> FileSystem::find(Path path, bool follow_link) const {
  return locate_existing(path, follow_link ? LastLink::kFollow : LastLink::kFollowIfSlash)
      .map([](const Location& location) { return *location.node; });
}

Outcome<NodeId> FileSystem::open(Path path, OpenMode mode, Timestamp now) {
  if (mode.create && mode.directory) return refuse(kInvalid);
  const bool must_be_new = mode.create && mode.exclusive;
  const LastLink last = mode.follow_link ? LastLink::kFollow : LastLink::kFollowIfSlash;
  const auto location = locate(nodes_, names_, path, must_be_new ? LastLink::kKeep : last);
  TERCET_TRY(location);
  if (!location->node) {
    if (!mode.create) return refuse(kNoEntry);
    TERCET_TRY(check_new(*location, NodeType::kFile));
    return create(*location, NodeType::kFile, {}, now);
  }
  if (must_be_new) return refuse(kExists);
  if (location->type == NodeType::kSymbolicLink) return refuse(kLoop);
  if (location->type == NodeType::kDirectory) {
    if (mode.write || mode.truncate || mode.create) return refuse(kIsDirectory);
  } else if (mode.directory || location->ends_in_slash) {
    return refuse(kNotDirectory);
  }
  if (mode.truncate) TERCET_TRY(nodes_.resize(*location->node, 0, now));
  return *location->node;
}

Outcome<> FileSystem::make_directory(Path path, Timestamp now) {
  const auto location = locate_new(path, NodeType::kDirectory);
  TERCET_TRY(location);
  TERCET_TRY(create(*location, NodeType::kDirectory, {}, now));
  return {};
}

Outcome<> FileSystem::make_symbolic_link(Path path, ByteView target, Timestamp now) {
  TERCET_TRY(check_path(target));
  const auto location = locate_new(path, NodeType::kSymbolicLink);
  TERCET_TRY(location);
  TERCET_TRY(create(*location, NodeType::kSymbolicLink, target, now));
  return {};
}

Outcome<> FileSystem::link(NodeId node, Path path, Timestamp now) {
  const auto location = locate_new(path, NodeType::kFile);
  TERCET_TRY(location);
  if (nodes_.get(node).type == NodeType::kDirectory) return refuse(kNotPermitted);
  add_name(*location, node, now);
  return {};
}

Outcome<> FileSystem::rename(Path from, Path to, Timestamp now) {
  const auto source = locate_existing(from, LastLink::kKeep);
  TERCET_TRY(source);
  const auto target = locate(nodes_, names_, to, LastLink::kKeep);
  TERCET_TRY(target);
  if (source->name.empty() || target->name.empty()) return refuse(kInvalid);
  if (is_removed(target->directory)) return refuse(kNoEntry);
  const NodeId node = *source->node;
  if (source->type != NodeType::kDirectory) {
    if (target->ends_in_slash) return refuse(kNotDirectory);
  } else if (is_within(target->directory, node)) {
    return refuse(kInvalid);
  }
  if (target->node == node) return {};
  if (target->node) {
    TERCET_TRY(check_replaceable(*target, source->type));
    remove_name(*target, now);
  }
  // The old name goes first, so that a rename never needs room.
  hold(node);
  remove_name(*source, now);
  add_name(*target, node, now);
  release(node);
  return {};
}

Outcome<> FileSystem::unlink(Path path, Timestamp now) {
  const auto location = locate_existing(path, LastLink::kKeep);
  TERCET_TRY(location);
  TERCET_TRY(check_replaceable(*location, NodeType::kFile));
  remove_name(*location, now);
  return {};
}

Outcome<> FileSystem::remove_directory(Path path, Timestamp now) {
  const auto location = locate_existing(path, LastLink::kKeep);
  TERCET_TRY(location);
  if (location->name.empty()) return refuse(kInvalid);
  TERCET_TRY(check_replaceable(*location, NodeType::kDirectory));
  remove_name(*location, now);
  return {};
}

Outcome<Location> FileSystem::locate_existing(Path path, LastLink last) const {
  auto location = locate(nodes_, names_, path, last);
  TERCET_TRY(location);
  if (!location->node) return refuse(kNoEntry);
  if (location->ends_in_slash && location->type != NodeType::kDirectory) {
    return refuse(kNotDirectory);
  }
  return location;
}

Outcome<Location> FileSystem::locate_new(Path path, NodeType type) const {
  auto location = locate(nodes_, names_, path, LastLink::kKeep);
  TERCET_TRY(location);
  TERCET_TRY(check_new(*location, type));
  return location;
}

Outcome<> FileSystem::check_new(const Location& location, NodeType type) const {
  if (location.node) return refuse(kExists);
  if (is_removed(location.directory)) return refuse(kNoEntry);
  if (location.ends_in_slash && type != NodeType::kDirectory) return refuse(kNoEntry);
  if (!names_.has_room()) return refuse(kNoSpace);
  return {};
}

Outcome<> FileSystem::check_replaceable(const Location& location, NodeType by) const {
  const bool is_directory = location.type == NodeType::kDirectory;
  if (is_directory != (by == NodeType::kDirectory)) {
    return refuse(is_directory ? kIsDirectory : kNotDirectory);
  }
  if (is_directory && names_.first_from(*location.node, 0)) return refuse(kNotEmpty);
  return {};
}

Outcome<NodeId> FileSystem::create(const Location& location, NodeType type, ByteView content,
                                   Timestamp now) {
  if (!nodes_.has_room(content.size())) return refuse(kNoSpace);
  const NodeId node = nodes_.create(type, now);
  TERCET_CHECK(nodes_.resize(node, content.size(), now).has_value());
  nodes_.write(node, 0, content);
  add_name(location, node, now);
  return node;
}

void FileSystem::add_name(const Location& location, NodeId node, Timestamp now) {
  names_.add(location.directory, location.name, node);
  ++nodes_.references(node).names;
  nodes_.references(node).parent = location.directory;
  nodes_.touch(location.directory, now);
}

void FileSystem::remove_name(const Location& location, Timestamp now) {
  names_.remove(location.directory, location.name);
  --nodes_.references(*location.node).names;
  nodes_.references(*location.node).parent = kRoot;
  nodes_.touch(location.directory, now);
  collect(*location.node);
}

bool FileSystem::is_within(NodeId directory, NodeId ancestor) const {
  for (; directory != kRoot; directory = nodes_.references(directory).parent) {
    volume_.charge(cost::kNode);
    if (directory == ancestor) return true;
  }
  return false;
}

void FileSystem::collect(NodeId node) {
  if (is_removed(node) && nodes_.references(node).descriptors == 0) nodes_.destroy(node);
}

}  // namespace tercet::files
