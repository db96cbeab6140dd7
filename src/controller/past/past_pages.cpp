#include "controller/past/past_pages.h"

#include "common/base/check.h"
#include "common/base/hash.h"

namespace tercet::controller {

using namespace cluster;

PastPages::PastPages(const Context& context, Register& records, const PastLimits& limits,
                     std::string prefix, Index index)
    : context_(context),
      register_(records),
      limits_(limits),
      prefix_(std::move(prefix)),
      index_kind_(index) {}

void PastPages::follow(const std::string& key) {
  if (!key.starts_with(prefix_)) return;
  auto& [tenant, queue] =
      *queues_.try_emplace(key.substr(prefix_.size(), key.rfind('/') - prefix_.size())).first;
  const SharedBytes page = register_.page(key);
  const SharedBytes old = std::exchange(queue.pages[key], page);
  if (page.empty()) queue.pages.erase(key);
  queue.size = {queue.size.entries + count_entries(page.view()) - count_entries(old.view()),
                queue.size.bytes + page.size() - old.size()};
  bytes_ = bytes_ + page.size() - old.size();
  if (index_kind_ == Index::kNone) return;
  const RealTime now = context_.loop.now();
  for (const uint64_t each : keys_in_page(page.view())) {
    Place& place = index_[each];
    if (place.tenant != &tenant) place = {&tenant, now, place.copies};
    ++place.copies;
  }
  for (const uint64_t each : keys_in_page(old.view())) {
    if (--index_.at(each).copies == 0) index_.erase(each);
  }
}

// A damaged page counts as an empty one. A claim takes the archivers' copy in its place.
std::vector<PastEntry> PastPages::read(const std::string& key, const SharedBytes& page) const {
  auto entries = parse_page(page.view());
  if (!entries) context_.log(fmt::format("{} is damaged, so its records are forgotten", key));
  return std::move(entries).value_or(std::vector<Entry>());
}

void PastPages::write(const std::string& key, const std::vector<Entry>& entries) {
  register_.put(key, entries.empty() ? std::nullopt : std::optional(print_page(entries)));
  follow(key);
}

// Questions.

std::optional<PastPages::Found> PastPages::find(const Tenant& tenant, uint64_t key) const {
  const auto queue = queues_.find(tenant);
  if (queue == queues_.end()) return std::nullopt;
  size_t later = 0;
  for (const auto& [name, page] : queue->second.pages | std::views::reverse) {
    if (!page_has_key(page.view(), key)) {
      later += count_entries(page.view());
      continue;
    }
    for (std::vector<Entry> entries = read(name, page);
         Entry & entry : std::views::reverse(entries)) {
      if (entry.has_key(key)) return Found{tenant, std::move(entry), later};
      ++later;
    }
  }
  return std::nullopt;
}

std::optional<PastPages::Found> PastPages::find(uint64_t key) const {
  TERCET_CHECK(index_kind_ == Index::kByKey);
  const auto place = index_.find(key);
  if (place == index_.end()) return std::nullopt;
  std::optional<Found> found = find(*place->second.tenant, key);
  if (found) found->since = place->second.since;
  return found;
}

std::vector<PastEntry> PastPages::entries_of(const Tenant& tenant) const {
  std::vector<Entry> all;
  if (!queues_.contains(tenant)) return all;
  for (const auto& [key, page] : queues_.at(tenant).pages)
    std::ranges::move(read(key, page), std::back_inserter(all));
  return all;
}

PastPages::Size PastPages::size_of(const Tenant& tenant) const {
  const auto queue = queues_.find(tenant);
  return queue == queues_.end() ? Size{} : queue->second.size;
}

PastPages::Size PastPages::size_without_oldest(const Tenant& tenant) const {
  const Size size = size_of(tenant);
  if (size.bytes == 0) return size;
  const SharedBytes& oldest = queues_.at(tenant).pages.begin()->second;
  return {size.entries - count_entries(oldest.view()), size.bytes - oldest.size()};
}

std::vector<PastEntry> PastPages::oldest_of(const Tenant& tenant) const {
  TERCET_CHECK(size_of(tenant).bytes > 0);
  const auto& [key, page] = *queues_.at(tenant).pages.begin();
  return read(key, page);
}

RealTime PastPages::newest_in_oldest_page(const Tenant& tenant) const {
  TERCET_CHECK(index_kind_ == Index::kByKey && size_of(tenant).bytes > 0);
  RealTime newest = RealTime::min();
  for (const uint64_t key : keys_in_page(queues_.at(tenant).pages.begin()->second.view()))
    newest = std::max(newest, index_.at(key).since);
  return newest;
}

std::vector<Tenant> PastPages::tenants() const {
  std::vector<Tenant> all;
  for (const auto& [tenant, queue] : queues_) {
    if (!queue.pages.empty()) all.push_back(tenant);
  }
  return all;
}

// Changes.

// A queue begins at a random number, so that no page displaces another when two unrelated registers
// are merged.
std::string PastPages::next_key(const Tenant& tenant) const {
  const auto& pages = queues_.at(tenant).pages;
  const uint64_t number =
      pages.empty()
          ? checksum(context_.loop.random_bytes(8)) >> 1
          : std::strtoull(keys::last_part_of(pages.rbegin()->first).c_str(), nullptr, 16) + 1;
  return fmt::format("{}{}/{:016x}", prefix_, tenant, number);
}

void PastPages::add(const Tenant& tenant, Entry entry, RealTime since) {
  const auto& pages = queues_[tenant].pages;
  const bool is_open = !pages.empty() && pages.rbegin()->second.size() < limits_.open_page_bytes;
  const std::string key = is_open ? pages.rbegin()->first : next_key(tenant);
  std::vector<Entry> entries = is_open ? read(key, pages.at(key)) : std::vector<Entry>();
  const uint64_t added = entries.emplace_back(std::move(entry)).key;
  write(key, entries);
  if (index_kind_ == Index::kByKey) index_.at(added).since = since;

  const size_t size = pages.at(key).size();
  if (size < limits_.open_page_bytes || pages.size() == 1) return;
  const auto [key_before, before] = *std::next(pages.rbegin());
  if (before.size() + size > limits_.page_bytes) return;
  std::vector<Entry> joined = read(key_before, before);
  std::ranges::move(entries, std::back_inserter(joined));
  write(key_before, joined);
  write(key, {});
}

void PastPages::replace(const Tenant& tenant, uint64_t key, const std::optional<Entry>& entry) {
  if (!queues_.contains(tenant)) return;
  std::vector<std::pair<std::string, SharedBytes>> having;
  for (const auto& [name, page] : queues_.at(tenant).pages) {
    if (page_has_key(page.view(), key)) having.emplace_back(name, page);
  }
  for (const auto& [name, page] : having) {
    std::vector<Entry> entries = read(name, page);
    const auto is_it = [key](const Entry& each) { return each.key == key; };
    if (entry) {
      std::ranges::replace_if(entries, is_it, *entry);
    } else {
      std::erase_if(entries, is_it);
    }
    write(name, entries);
  }
}

void PastPages::drop_oldest(const Tenant& tenant) {
  TERCET_CHECK(size_of(tenant).bytes > 0);
  write(std::string(queues_.at(tenant).pages.begin()->first), {});
}

}  // namespace tercet::controller
