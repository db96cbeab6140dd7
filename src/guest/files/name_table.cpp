#include "guest/files/name_table.h"

#include "guest/files/costs.h"

namespace tercet::files {
namespace {

bool is_valid(ByteView name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(ByteView("/\0", 2)) == ByteView::npos;
}

}  // namespace

Result<> NameTable::load() {
  for (uint32_t slot = 0; slot < volume_.extent(); ++slot) {
    const auto name = volume_.get<Name>(slot);
    if (name.node == kRoot) continue;
    if (!has_room())
      return fail("the guest has more files than its quota allows: raise --data-mib");
    if (!is_valid(volume_.name_text(slot)) || !index(name.directory, slot)) {
      return fail("the guest's files are damaged: name {} is not allowed, or is there twice", slot);
    }
    pool_.mark_used(slot);
  }
  return {};
}

std::optional<NodeId> NameTable::find(NodeId directory, ByteView name) const {
  volume_.charge(cost::of_lookup(name.size()));
  const auto found = by_name_.find(std::pair(directory, name));
  if (found == by_name_.end()) return std::nullopt;
  return volume_.get<Name>(found->second).node;
}

std::optional<NameTable::Entry> NameTable::first_from(NodeId directory, uint32_t slot) const {
  volume_.charge(2 * cost::kNode);
  const auto found = by_slot_.lower_bound(std::pair(directory, slot));
  if (found == by_slot_.end() || found->first != directory) return std::nullopt;
  return Entry{found->second, directory, volume_.get<Name>(found->second).node,
               volume_.name_text(found->second)};
}

void NameTable::add(NodeId directory, ByteView name, NodeId node) {
  TERCET_CHECK(has_room() && name.size() <= kMaxName);
  volume_.charge(cost::kChangeOfName);
  Name record{.directory = directory, .node = node, .length = static_cast<uint8_t>(name.size())};
  name.copy(record.text.data(), name.size());
  const uint32_t slot = pool_.take();
  volume_.put(slot, record);
  TERCET_CHECK(index(directory, slot));
}

void NameTable::remove(NodeId directory, ByteView name) {
  volume_.charge(cost::kChangeOfName);
  const auto found = by_name_.find(std::pair(directory, name));
  TERCET_CHECK(found != by_name_.end());
  const uint32_t slot = found->second;
  by_name_.erase(found);
  by_slot_.erase(std::pair(directory, slot));
  volume_.put(slot, Name{});
  pool_.give_back(slot);
}

bool NameTable::index(NodeId directory, uint32_t slot) {
  by_slot_.emplace(directory, slot);
  return by_name_.emplace(std::pair(directory, volume_.name_text(slot)), slot).second;
}

}  // namespace tercet::files
