// Keeps most of the register out of the catalog's file, since it grows to tens of megabytes.
//
// Entries that a whole closing has not changed move to a closed file, a *part*. The catalog has the
// other entries, and says of each part which of its entries have been replaced or deleted since. A
// part that has lost half of its bytes is undone. So a closing writes about as much as has changed.

#pragma once

#include "archiver/store/succession.h"

namespace tercet::archive {

class RegisterParts {
 public:
  struct Label {
    std::string file;
    uint64_t size = 0;
    std::vector<uint32_t> outdated;  // The places of those entries in the file.
    TERCET_FIELDS(file, size, outdated)
  };

  void add(Label label);
  // Returns the entries of that part that still hold. Empty if `printed` is no part.
  std::optional<std::vector<RegisterEntry>> fill(const std::string& file, ByteView printed);

  void on_changed(const std::string& key);
  // Its entries are then in no part.
  bool undo(const std::string& file);
  // For a closing. Returns the names and contents of new parts, each of at least `size` bytes.
  std::map<std::string, Bytes> repack(std::span<const RegisterEntry> entries, size_t size,
                                      const std::function<std::string()>& draw_name);

  bool has(const std::string& key) const { return places_.contains(key); }
  std::vector<Label> labels() const;

 private:
  struct Part {
    Label label;
    uint64_t outdated_bytes = 0;
  };
  struct Place {
    std::string file;
    uint32_t number = 0;
    uint64_t size = 0;
  };

  std::map<std::string, Part> parts_;    // By file.
  std::map<std::string, Place> places_;  // By key.
  std::set<std::string> changed_;        // The keys, since the last closing.
};

}  // namespace tercet::archive
