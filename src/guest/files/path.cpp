#include "guest/files/path.h"

#include <algorithm>
#include <vector>

namespace tercet::files {
namespace {

// No single call may take long.
constexpr size_t kMaxSteps = 256;
constexpr size_t kMaxLinks = 16;

// Takes the first name off `rest`, with the slashes behind it.
Location take_name(ByteView& rest) {
  const ByteView name = rest.substr(0, rest.find('/'));
  Location location{.name = Bytes(name), .ends_in_slash = name.size() < rest.size()};
  rest.remove_prefix(std::min(rest.find_first_not_of('/', name.size()), rest.size()));
  return location;
}

// `trail` is the directories that the path has led through, the current one last.
Outcome<> look_up(const NameTable& names, std::vector<NodeId>& trail, Location& location) {
  if (location.name.size() > kMaxName) return refuse(kNameTooLong);
  location.directory = trail.back();
  if (location.name != "." && location.name != "..") {
    location.node = names.find(trail.back(), location.name);
    return {};
  }
  if (location.name == "..") trail.pop_back();
  if (trail.empty()) return refuse(kNotPermitted);
  location.name.clear();
  location.node = trail.back();
  trail.pop_back();  // It is entered again, like any other directory.
  return {};
}

}  // namespace

Outcome<> check_path(ByteView path) {
  if (path.empty()) return refuse(kNoEntry);
  if (path.size() > kMaxPath) return refuse(kNameTooLong);
  if (path.find('\0') != ByteView::npos) return refuse(kInvalid);
  if (path.front() == '/') return refuse(kNotPermitted);
  return {};
}

Bytes target_of(const NodeTable& nodes, NodeId link) {
  Bytes target(std::min<uint64_t>(nodes.get(link).size, kMaxPath), '\0');
  nodes.read(link, 0, target);
  return target;
}

Outcome<Location> locate(const NodeTable& nodes, const NameTable& names, Path path, LastLink last) {
  TERCET_TRY(check_path(path.text));
  std::vector<NodeId> trail{path.start};
  Bytes expanded;
  ByteView rest = path.text;
  for (size_t steps = 0, links = 0; steps < kMaxSteps; ++steps) {
    Location location = take_name(rest);
    TERCET_TRY(look_up(names, trail, location));
    if (location.node) location.type = nodes.get(*location.node).type;

    const bool follows = !rest.empty() || last == LastLink::kFollow ||
                         (last == LastLink::kFollowIfSlash && location.ends_in_slash);
    if (location.type == NodeType::kSymbolicLink && follows) {
      if (++links > kMaxLinks) return refuse(kLoop);
      expanded =
          target_of(nodes, *location.node).append(location.ends_in_slash ? "/" : "").append(rest);
      rest = expanded;
      TERCET_TRY(check_path(rest));
      continue;
    }
    if (rest.empty()) return location;
    if (!location.node) return refuse(kNoEntry);
    if (location.type != NodeType::kDirectory) return refuse(kNotDirectory);
    trail.push_back(*location.node);
  }
  return refuse(kNameTooLong);
}

}  // namespace tercet::files
