// One kind of the register's pages: for each tenant, a queue of entries with the oldest first. See
// past.h. Each change joins the step of the CommitChain that was appended last.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/records/past_page.h"
#include "controller/policy/guest.h"
#include "controller/state/past_limits.h"
#include "controller/state/register.h"

namespace tercet::controller {

class PastPages {
 public:
  using Entry = cluster::PastEntry;

  // An index costs memory and time at an election. Without one, a search needs the tenant.
  enum class Index { kNone, kByKey };

  struct Size {
    size_t entries = 0;
    size_t bytes = 0;
  };
  struct Found {
    Tenant tenant;
    Entry entry;
    size_t later = 0;  // So many of the tenant's entries were added after it.
    RealTime since;    // As given to add(), or when this leader first saw it. It needs an index.
  };

  PastPages(const cluster::Context& context, Register& records, const PastLimits& limits,
            std::string prefix, Index index);

  // With each record that the Register has taken.
  void follow(const std::string& key);

  std::optional<Found> find(const Tenant& tenant, uint64_t key) const;
  // Requires: an index.
  std::optional<Found> find(uint64_t key) const;
  std::vector<Entry> entries_of(const Tenant& tenant) const;
  size_t bytes() const { return bytes_; }
  Size size_of(const Tenant& tenant) const;
  // What would be left after drop_oldest().
  Size size_without_oldest(const Tenant& tenant) const;
  // Of its oldest page. Requires: it has one.
  std::vector<Entry> oldest_of(const Tenant& tenant) const;
  // The latest `since` in that page. Requires: an index too.
  RealTime newest_in_oldest_page(const Tenant& tenant) const;
  std::vector<Tenant> tenants() const;

  // Requires: no entry of the tenant has its key.
  void add(const Tenant& tenant, Entry entry, RealTime since = {});
  // Keeps the place of the entry that has the key. An empty `entry` deletes that.
  void replace(const Tenant& tenant, uint64_t key, const std::optional<Entry>& entry);
  void drop_oldest(const Tenant& tenant);

 private:
  struct Queue {
    std::map<std::string, SharedBytes> pages;  // By their keys in the register.
    Size size;
  };
  using Queues = std::map<Tenant, Queue>;
  struct Place {
    const Tenant* tenant = nullptr;  // In `queues_`.
    RealTime since;
    // Two pages have an entry while one joins the other, and may after two registers were merged.
    uint32_t copies = 0;
  };

  std::vector<Entry> read(const std::string& key, const SharedBytes& page) const;
  void write(const std::string& key, const std::vector<Entry>& entries);
  std::string next_key(const Tenant& tenant) const;

  const cluster::Context& context_;
  Register& register_;
  const PastLimits& limits_;
  const std::string prefix_;
  const Index index_kind_;
  Queues queues_;  // None is ever erased, since the index may name it.
  absl::flat_hash_map<uint64_t, Place> index_;
  size_t bytes_ = 0;
};

}  // namespace tercet::controller
