#include "controller/state/register_choice.h"

#include <algorithm>
#include <map>

#include "cluster/records/keys.h"
#include "cluster/records/register_records.h"
#include "controller/state/damaged_records.h"

namespace tercet::controller {
namespace {

using archive::RegisterCopy;
using archive::RegisterEntry;

void fill_gaps(RegisterCopy& copy, const RegisterCopy& other) {
  std::map<std::string, RegisterEntry> all;
  for (RegisterEntry& entry : copy.entries) all[entry.key] = std::move(entry);
  for (const RegisterEntry& entry : other.entries) {
    const auto [own, is_new] = all.try_emplace(entry.key, entry);
    if (!is_new && own->second.value != entry.value &&
        !is_sound_record(entry.key, *own->second.value))
      own->second = entry;
  }
  copy.entries.clear();
  for (auto& [key, entry] : all) copy.entries.push_back(std::move(entry));
}

}  // namespace

bool have_common_origin(const RegisterCopy& one, const RegisterCopy& other) {
  return std::ranges::find_first_of(one.origins, other.origins) != one.origins.end();
}

RegisterCopy choose_register(RegisterCopies copies) {
  const RegisterCopy& own = copies.own;
  std::erase_if(copies.archivers, [](const RegisterCopy& copy) { return !copy.exists(); });
  std::ranges::sort(copies.archivers, std::greater(), &RegisterCopy::mark);
  const auto newest = std::ranges::find_if(copies.archivers, [&](const RegisterCopy& copy) {
    return !own.exists() || have_common_origin(own, copy);
  });

  const bool is_behind = newest != copies.archivers.end() && newest->mark > own.mark;
  RegisterCopy chosen = is_behind ? *newest : own;
  if (!own.exists()) fill_gaps(chosen, own);
  // The same mark, so they differ only by damage to etcd, or by what was written before a claim.
  if (newest != copies.archivers.end() && newest->mark == own.mark) fill_gaps(chosen, *newest);

  for (RegisterCopy& other : copies.archivers) {
    if (have_common_origin(chosen, other)) continue;
    if (other.may_be_behind) void_grants(other);
    fill_gaps(chosen, other);
    chosen.origins.insert(chosen.origins.end(), other.origins.begin(), other.origins.end());
  }
  return chosen;
}

bool is_vouched_for(const RegisterCopy& chosen, const std::string& keepers,
                    const std::vector<RegisterCopy>& copies, size_t set_size) {
  const size_t vouching = std::ranges::count_if(copies, [&](const RegisterCopy& copy) {
    return copy.vouches() && copy.keepers == keepers && have_common_origin(copy, chosen);
  });
  // One that has no copy at all has heard no peer with one, so it has merely never been sent it.
  return std::ranges::any_of(copies,
                             [](const auto& copy) { return copy.exists() && copy.may_be_behind; })
             ? vouching >= archive_quorum(set_size)
             : vouching > 0;
}

void void_grants(RegisterCopy& copy) {
  using namespace cluster;
  for (auto& [key, value] : copy.entries) {
    if (key.starts_with(keys::kTenants)) value = print_record(TenantRecord{});
    if (!key.starts_with(keys::kSuccessions)) continue;
    auto record = parse_record<SuccessionRecord>(*value);
    if (!record || !record->final_backup || !record->final_backup->successor.empty()) continue;
    // The file may have been used, so neither it nor the archive is known to lack nothing.
    record->final_backup->state.clear();
    record->final_backup->has_moved = true;
    value = print_record(*record);
  }
}

}  // namespace tercet::controller
