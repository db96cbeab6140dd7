#include "controller/state/register_choice.h"

#include <algorithm>
#include <unordered_set>

#include "cluster/records/past_page.h"
#include "common/base/hash.h"
#include "controller/state/damaged_records.h"
#include "controller/state/register_merge.h"
#include "protocol/archive/register_origins.h"
#include "protocol/archive/register_patch.h"

namespace tercet::controller {
namespace {

using archive::RegisterCopy;
using archive::RegisterEntry;

// Of the successions that have a key of their own or are in a page, among some other numbers.
std::unordered_set<uint64_t> ids_in(const RegisterCopy& copy) {
  std::unordered_set<uint64_t> ids;
  for (const auto& [key, value] : copy.entries) {
    if (key.starts_with(cluster::keys::kSuccessions))
      ids.insert(cluster::keys::id_at_end_of(key).value);
    if (!cluster::is_page_of_successions(key)) continue;
    for (const uint64_t id : cluster::keys_in_page(value->view())) ids.insert(id);
  }
  return ids;
}

// A succession moves between its own key and pages, so a missing key need not be a missing record.
void drop_known_successions(const RegisterCopy& copy, std::vector<RegisterEntry>& gaps) {
  if (gaps.empty()) return;
  const std::unordered_set<uint64_t> known = ids_in(copy);
  const auto is_known = [&](const cluster::PastEntry& entry) { return known.contains(entry.key); };
  for (auto& [key, value] : gaps) {
    if (key.starts_with(cluster::keys::kSuccessions)) {
      if (known.contains(cluster::keys::id_at_end_of(key).value)) value.reset();
    } else if (cluster::is_page_of_successions(key)) {
      auto page = cluster::parse_page(value->view());
      if (!page || std::erase_if(*page, is_known) == 0) continue;
      value = page->empty() ? std::nullopt : std::optional(SharedBytes(cluster::print_page(*page)));
    }
  }
  std::erase_if(gaps, [](const RegisterEntry& gap) { return !gap.value; });
}

// The register was made from a later state of that very etcd, so it once had each of these guests.
// If it has lost one, and has packed stops of its tenant, then it has dropped that guest's stop.
void drop_forgotten_guests(const RegisterCopy& copy, RegisterCopy& old_etcd) {
  std::erase_if(old_etcd.entries, [&](const RegisterEntry& entry) {
    if (!entry.key.starts_with(cluster::keys::kSuccessions)) return false;
    const auto record = cluster::parse_record<cluster::SuccessionRecord>(entry.value->view());
    if (!record || !record->is_live()) return false;
    const std::string queue = cluster::keys::kPastStops + record->tenant + "/";
    const auto page = std::ranges::lower_bound(copy.entries, queue, {}, &RegisterEntry::key);
    return page != copy.entries.end() && page->key.starts_with(queue);
  });
}

bool was_made_from(const RegisterCopy& copy, const std::string& site) {
  return !site.empty() && std::ranges::any_of(copy.origins, [&](const std::string& origin) {
    return origin.starts_with(first_origin(site, ""));
  });
}

void fill_gaps(RegisterCopy& copy, const RegisterCopy& other) {
  std::vector<RegisterEntry>& entries = copy.entries;
  std::vector<RegisterEntry> gaps;
  for (const RegisterEntry& entry : archive::changes_between(entries, other.entries)) {
    if (!entry.value) continue;
    const auto own = std::ranges::lower_bound(entries, entry.key, {}, &RegisterEntry::key);
    if (own == entries.end() || own->key != entry.key) {
      gaps.push_back(entry);
    } else if (!is_sound_record(entry.key, own->value->view())) {
      *own = entry;
    }
  }
  drop_known_successions(copy, gaps);
  const auto first_added = entries.insert(entries.end(), gaps.begin(), gaps.end());
  std::ranges::inplace_merge(entries, first_added, {}, &RegisterEntry::key);
}

// The file may have been used, so neither it nor the archive is known to lack nothing.
bool void_final_backup(cluster::SuccessionRecord& record) {
  if (!record.final_backup || !record.final_backup->successor.empty()) return false;
  record.final_backup->state.clear();
  record.final_backup->has_moved = true;
  return true;
}

void void_final_backups_in(SharedBytes& page) {
  auto entries = cluster::parse_page(page.view());
  if (!entries) return;
  for (cluster::PastEntry& entry : *entries) {
    auto record = cluster::unpack_succession(entry);
    if (record && void_final_backup(*record))
      entry = cluster::pack_succession(GuestId{entry.key}, std::move(*record));
  }
  page = SharedBytes(cluster::print_page(*entries));
}

void take_in(RegisterCopy& chosen, RegisterCopy& other) {
  // If both went on from one copy, each may have withdrawn what the other still grants.
  const bool have_common_past = chosen.has_origin_of(other);
  if (have_common_past) {
    void_grants(chosen);
    // A new line begins, or the cuts of `other` would count against this register's own copies.
    chosen.origins.push_back(archive::cut_after(chosen, {}));
  }
  if (have_common_past || other.may_be_behind) void_grants(other);
  fill_gaps(chosen, other);
  unite_records(chosen, other);

  std::vector<std::string> origins = other.origins;
  if (!origins.empty()) origins.push_back(archive::cut_after(other, {}));
  std::erase_if(origins, [&](const std::string& origin) {
    return std::ranges::count(chosen.origins, origin) > 0;
  });
  chosen.origins.insert(chosen.origins.begin(), origins.begin(), origins.end());
}

}  // namespace

std::string first_origin(const std::string& site, ByteView random) {
  return site + "/" + to_hex(random);
}

RegisterCopy choose_register(RegisterCopies copies) {
  RegisterCopy& own = copies.own;
  std::erase_if(copies.archivers, [](const RegisterCopy& copy) { return !copy.exists(); });
  std::ranges::sort(copies.archivers, std::greater(), &RegisterCopy::mark);
  const auto newest = std::ranges::find_if(copies.archivers, [&](const RegisterCopy& copy) {
    return !archive::need_merging(own, copy);
  });

  const bool is_behind = newest != copies.archivers.end() && newest->mark > own.mark;
  RegisterCopy chosen = is_behind ? *newest : own;
  if (!own.exists() && was_made_from(chosen, copies.site)) drop_forgotten_guests(chosen, own);
  if (!own.exists()) fill_gaps(chosen, own);
  // The same mark, so they differ only by damage to etcd, or by what was written before a claim.
  if (newest != copies.archivers.end() && newest->mark == own.mark) fill_gaps(chosen, *newest);

  for (RegisterCopy& other : copies.archivers) {
    if (archive::need_merging(chosen, other)) take_in(chosen, other);
  }
  return chosen;
}

bool is_vouched_for(const RegisterCopy& chosen, const std::string& keepers,
                    const std::vector<RegisterCopy>& copies, size_t set_size) {
  const size_t vouching = std::ranges::count_if(copies, [&](const RegisterCopy& copy) {
    return copy.vouches() && copy.keepers == keepers && copy.has_origin_of(chosen);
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
    if (key.starts_with(keys::kTenants)) value = SharedBytes(print_record(TenantRecord{}));
    if (is_page_of_successions(key)) void_final_backups_in(*value);
    if (!key.starts_with(keys::kSuccessions)) continue;
    auto record = parse_record<SuccessionRecord>(value->view());
    if (record && void_final_backup(*record)) value = SharedBytes(print_record(*record));
  }
}

}  // namespace tercet::controller
