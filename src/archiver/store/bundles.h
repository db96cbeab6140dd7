// Stopped guests, set apart so that they cost nothing while nothing happens to them.
//
// At 100 stops a minute an archiver keeps 144,000 stopped guests. If the catalog had them all, each
// closing would write 100 MB and S3 would be sent that. So they leave it, some hundred at a time,
// for a closed file that is called a bundle, and the catalog keeps only its label. The sums and the
// indexes here answer for them without a visit to each. Each guest stays encoded until it is asked
// for, which takes a tenth of the memory.
//
// Invariants:
//
//   1. A bundle never changes. It is undone whole when one of its guests changes, or comes due to
//      lose some history. So nothing is kept for longer than it would be without bundles.
//   2. Only its label changes. That has an age, and its guests have been stopped for that much
//   longer than they say.
//   3. None of its guests has open entries or cold pages.
//   4. Numbers rise while a process runs. So a reader that has had all bundles up to some number,
//      then the later ones, and with the last of them all that is loose, has missed nothing.

#pragma once

#include "archiver/store/succession.h"

namespace tercet::archive {

struct Bundle {
  static std::optional<Bundle> parse(ByteView printed);
  Bytes print() const;
  FileSizes files() const;

  std::map<GuestId, Succession> successions;
  std::map<std::string, StoredBlob> modules;     // That no other guest had when it was made.
  std::map<std::string, uint64_t> module_sizes;  // Of all that its guests have, by hash.
};

struct BundleLabel {
  std::string file;
  uint64_t size = 0;
  Duration age{};        // By Catalog::grow_older().
  bool is_copy = false;  // So is each of its guests, whatever the file says.
  TERCET_FIELDS(file, size, age, is_copy)
};

// For how long pruning is sure to leave that stopped guest alone. Zero or less if it must be loose.
Duration time_to_bundle_for(const Succession& succession, Duration keep_stopped);

class Bundles {
 public:
  using Number = uint64_t;
  static constexpr size_t kMostDecoded = 512;

  struct Held {
    BundleLabel label;
    bool is_given = false;  // Its file has been read. Otherwise the rest is empty.
    std::vector<GuestId> successions;
    std::map<std::string, StoredBlob> modules;
    std::map<std::string, GuestId> module_users;  // One for each module that its guests have.
    // These two are as of age zero. The first is empty if no guest has runs.
    std::optional<Duration> longest_stopped;
    Duration next_pruning = Duration::max();
  };
  // What a peer that has started is told of each.
  struct Summary {
    Standing standing;
    bool was_only_stopped = false;
  };
  struct FileUse {
    Number bundle = 0;
    GuestId succession;  // Zero for a module.
  };
  struct ModuleUse {
    size_t guests = 0;
    uint64_t size = 0;
  };
  // In bytes.
  struct TenantUse {
    uint64_t files = 0;
    uint64_t modules = 0;
    size_t guests = 0;
    std::map<std::string, ModuleUse> by_module;
  };

  Number add(BundleLabel label);
  void fill(Number number, Bundle content);
  // Its guests and modules come back with their true ages.
  Bundle take(Number number);
  void grow_older(Duration passed);
  void mark_as_copies();

  const std::map<Number, Held>& all() const { return all_; }
  std::vector<BundleLabel> labels() const;
  std::vector<Number> list_due(Duration keep_stopped) const;
  // Empty if it is gone.
  FileSizes files_in(Number number) const;

  struct Page {
    std::vector<GuestId> successions;
    Number last = 0;  // Ask for those after this one next.
    bool has_more = false;
  };
  Page page_after(Number last, size_t most_bundles) const;

  // Valid until kMostDecoded others have been asked for, or for longer if its bundle is undone.
  const Succession* find(GuestId succession) const;
  // It decodes nothing.
  std::optional<Summary> summary_of(GuestId succession) const;
  std::vector<GuestId> find_named(const std::string& name) const;
  const StoredBlob* find_module(const std::string& hash) const;
  std::optional<Number> stored_in(const std::string& file) const;
  std::optional<Number> with_succession(GuestId succession) const;
  std::optional<Number> with_module(const std::string& hash) const;
  std::optional<FileUse> with_file(const std::string& file) const;
  // Zero if it is in none.
  Duration age_of(GuestId succession) const;

  // With the bundle that holds each.
  const std::map<std::string, Number>& modules() const { return by_module_; }
  bool uses_module(const std::string& hash) const { return module_users_.contains(hash); }
  // One guest with that module from each bundle that has any.
  std::vector<GuestId> some_users_of(const std::string& hash) const;
  const std::map<std::string, TenantUse>& tenants() const { return tenants_; }
  bool counts_module(const std::string& tenant, const std::string& hash) const;
  size_t count_guests() const { return by_name_.size(); }
  // These two are of the files that bundles name.
  size_t count_files() const { return by_file_.size(); }
  uint64_t bytes_of_files() const { return bytes_of_files_; }

 private:
  struct Member {
    Number bundle = 0;
    Summary summary;
    Bytes encoded;
  };

  Succession decode_member(const Member& member) const;
  void index(Number number, const Bundle& bundle, const Succession& succession);
  void unindex(const Succession& succession);

  std::map<Number, Held> all_;
  Number last_number_ = 0;
  std::map<GuestId, Member> members_;
  // Those that were asked for lately, and those before them.
  mutable std::map<GuestId, Succession> decoded_, decoded_earlier_;
  std::set<std::pair<std::string, GuestId>> by_name_;  // Those with runs.
  std::map<std::string, Number> by_module_;
  std::map<std::string, FileUse> by_file_;
  std::map<std::string, size_t> module_users_;
  std::map<std::string, TenantUse> tenants_;
  uint64_t bytes_of_files_ = 0;
};

}  // namespace tercet::archive
