#include "controller/state/register_merge.h"

#include <map>
#include <set>

#include "cluster/records/past_page.h"
#include "cluster/records/withdrawn_record.h"
#include "common/base/codec.h"
#include "protocol/archive/register_patch.h"

namespace tercet::controller {
namespace {

using archive::RegisterEntries;
using archive::RegisterEntry;
using cluster::PastEntry;
using cluster::SuccessionRecord;
using cluster::WithdrawnRecord;
using SuccessionsById = std::map<GuestId, SuccessionRecord>;

std::vector<PastEntry> entries_of_page(const SharedBytes& page) {
  return cluster::parse_page(page.view()).value_or(std::vector<PastEntry>());
}

// All of a page's key but its number.
std::string queue_of_page(const std::string& key) { return key.substr(0, key.rfind('/')); }

SuccessionsById successions_in(const RegisterEntries& entries) {
  SuccessionsById found;
  for (const auto& [key, value] : entries) {
    if (value && key.starts_with(cluster::keys::kSuccessions)) {
      if (auto record = cluster::parse_record<SuccessionRecord>(value->view()))
        found[cluster::keys::id_at_end_of(key)] = std::move(*record);
    }
    if (!value || !cluster::is_page_of_successions(key)) continue;
    for (const PastEntry& packed : entries_of_page(*value)) {
      std::optional<SuccessionRecord> record = cluster::unpack_succession(packed);
      if (!record) continue;
      record->tenant = cluster::keys::last_part_of(queue_of_page(key));
      found.try_emplace(GuestId{packed.key}, std::move(*record));
    }
  }
  return found;
}

// A stop is never undone, since either side may have made it last.
bool is_later_record(const SuccessionRecord& one, const SuccessionRecord& other) {
  if (!other.is_live()) return false;
  if (one.generation != other.generation) return one.generation > other.generation;
  return one.guest == other.guest && !one.is_live();
}

void unite_withdrawals(SharedBytes& own, const SharedBytes& other) {
  auto merged = decode<WithdrawnRecord>(own.view());
  const auto theirs = decode<WithdrawnRecord>(other.view());
  if (!merged || !theirs) return;
  merged->merge(*theirs);
  own = SharedBytes(encode(*merged));
}

// Two pages have one key if both registers went on from one copy.
void unite_page(RegisterEntry& own, const SharedBytes& other, const SuccessionsById& known) {
  std::vector<PastEntry> entries = entries_of_page(*own.value);
  std::set<std::pair<uint64_t, Bytes>> present;
  for (const PastEntry& entry : entries) present.emplace(entry.key, entry.value);
  for (PastEntry& entry : entries_of_page(other)) {
    const bool is_known = cluster::is_page_of_successions(own.key)
                              ? known.contains(GuestId{entry.key})
                              : present.contains({entry.key, entry.value});
    if (!is_known) entries.push_back(std::move(entry));
  }
  if (!entries.empty()) own.value = SharedBytes(cluster::print_page(entries));
}

// A search for a name finds only its last entry in a tenant's queue. So where both registers had
// one, each entry gets what both said.
void unite_packed_withdrawals(RegisterEntries& entries) {
  struct Name {
    std::vector<RegisterEntry*> pages;
    WithdrawnRecord record;
  };
  std::map<std::pair<std::string, uint64_t>, Name> names;
  for (RegisterEntry& page : entries) {
    if (!page.key.starts_with(cluster::keys::kPastWithdrawals)) continue;
    for (const uint64_t key : cluster::keys_in_page(page.value->view()))
      names[{queue_of_page(page.key), key}].pages.push_back(&page);
  }
  std::erase_if(names, [](const auto& name) { return name.second.pages.size() < 2; });
  std::map<RegisterEntry*, std::vector<PastEntry>> pages;
  for (const auto& [key, name] : names) {
    for (RegisterEntry* page : name.pages) pages[page];
  }
  for (auto& [page, packed] : pages) {
    packed = entries_of_page(*page->value);
    for (const PastEntry& entry : packed) {
      const auto name = names.find({queue_of_page(page->key), entry.key});
      const auto record = decode<WithdrawnRecord>(ByteView(entry.value));
      if (name != names.end() && record) name->second.record.merge(*record);
    }
  }
  for (auto& [page, packed] : pages) {
    for (PastEntry& entry : packed) {
      const auto name = names.find({queue_of_page(page->key), entry.key});
      if (name != names.end()) entry.value = encode(name->second.record);
    }
    if (!packed.empty()) page->value = SharedBytes(cluster::print_page(packed));
  }
}

}  // namespace

void unite_records(archive::RegisterCopy& copy, const archive::RegisterCopy& other) {
  RegisterEntries& entries = copy.entries;
  const auto place_of = [&](const std::string& key) {
    return std::ranges::lower_bound(entries, key, {}, &RegisterEntry::key);
  };
  const RegisterEntries differing = archive::changes_between(entries, other.entries);
  const SuccessionsById known = successions_in(archive::changes_between(other.entries, entries));

  for (const auto& [key, value] : differing) {
    const auto own = place_of(key);
    if (!value || own == entries.end() || own->key != key) continue;
    if (key.starts_with(cluster::keys::kWithdrawn)) unite_withdrawals(*own->value, *value);
    if (key.starts_with(cluster::keys::kPages)) unite_page(*own, *value, known);
  }
  unite_packed_withdrawals(entries);

  // A succession's own key overrides what a page says of it.
  for (const auto& [id, record] : successions_in(differing)) {
    if (!known.contains(id) || !is_later_record(record, known.at(id))) continue;
    const std::string key = cluster::keys::succession(id);
    auto own = place_of(key);
    if (own == entries.end() || own->key != key) own = entries.insert(own, {key});
    own->value = SharedBytes(print_record(record));
  }
}

}  // namespace tercet::controller
