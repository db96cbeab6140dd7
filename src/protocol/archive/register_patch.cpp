#include "protocol/archive/register_patch.h"

#include <algorithm>
#include <bitset>

#include "common/base/hash.h"

namespace tercet::archive {
namespace {

constexpr uint32_t kRegisterParts = 1024;

uint32_t part_of(const RegisterEntry& entry) { return checksum(entry.key) % kRegisterParts; }

std::bitset<kRegisterParts> parts_in(const RegisterPatch& patch) {
  std::bitset<kRegisterParts> parts;
  for (const uint32_t part : patch.parts) parts.set(part % kRegisterParts);
  return parts;
}

}  // namespace

RegisterDigests digests_of(const RegisterEntries& entries, uint64_t seed) {
  RegisterDigests digests{seed, std::vector<uint64_t>(kRegisterParts)};
  for (const RegisterEntry& entry : entries)
    digests.parts[part_of(entry)] += checksum(entry.value->view(), checksum(entry.key, seed));
  return digests;
}

RegisterPatch patch_for(const RegisterDigests& known, const RegisterEntries& entries,
                        const RegisterDigests& own) {
  RegisterPatch patch{.is_last = true};
  if (known == own) return patch;
  std::vector<size_t> sizes(kRegisterParts);
  for (const RegisterEntry& entry : entries)
    sizes[part_of(entry)] += entry.key.size() + entry.value->size();
  size_t bytes = 0;
  for (uint32_t part = 0; part < kRegisterParts && patch.is_last; ++part) {
    if (part < known.parts.size() && known.parts[part] == own.parts[part]) continue;
    patch.is_last = bytes < kRegisterPatchBytes;
    if (patch.is_last) patch.parts.push_back(part);
    bytes += sizes[part];
  }
  std::ranges::copy_if(
      entries, std::back_inserter(patch.entries),
      [parts = parts_in(patch)](const RegisterEntry& entry) { return parts[part_of(entry)]; });
  return patch;
}

void apply_patch(RegisterPatch patch, RegisterEntries& entries) {
  if (patch.parts.empty()) return;
  std::erase_if(entries, [parts = parts_in(patch)](const RegisterEntry& entry) {
    return parts[part_of(entry)];
  });
  const auto kept = std::ssize(entries);
  for (RegisterEntry& entry : patch.entries) {
    if (entry.value) entries.push_back(std::move(entry));
  }
  std::ranges::inplace_merge(entries, entries.begin() + kept, {}, &RegisterEntry::key);
}

RegisterEntries changes_between(const RegisterEntries& before, const RegisterEntries& after) {
  RegisterEntries changes;
  auto old = before.begin();
  for (const RegisterEntry& entry : after) {
    for (; old != before.end() && old->key < entry.key; ++old) changes.push_back({old->key});
    const bool was_there = old != before.end() && old->key == entry.key;
    if (!was_there || old->value != entry.value) changes.push_back(entry);
    if (was_there) ++old;
  }
  for (; old != before.end(); ++old) changes.push_back({old->key});
  return changes;
}

}  // namespace tercet::archive
