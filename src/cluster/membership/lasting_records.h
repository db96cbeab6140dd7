// The records of etcd that must outlast an old or empty one: revoked nodes, tenants' tokens and
// quotas, stops, held names, final backups, and what has been withdrawn from guests.
//
// Each has a version that only rises. Controllers and archivers keep the newest that they have seen
// on their own disks, and write it back when etcd has an older one, or none.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/membership/mirror.h"

namespace tercet::cluster {

class LastingRecords {
 public:
  struct Known {
    RecordVersion version;
    Bytes value;
    Store::Revision committed = 0;  // If this process wrote it.
  };

  // Then an archiver's id. Each has the number of its journal's last block, by which it knows an
  // earlier copy of its folder. These change every few seconds, so only controllers keep them.
  static constexpr std::string_view kFolderMarks = "/tercet/state/last-blocks/";

  static bool covers(const std::string& key);
  // Empty if the record is damaged.
  static std::optional<RecordVersion> version_of(const std::string& key, ByteView value);
  // Of two sound copies, the later one, or the later of each part. Among equals it is `present`.
  static Bytes merge(const std::string& key, const Bytes& present, const Bytes& other);

  LastingRecords(const Context& context, const Mirror& mirror)
      : context_(context), mirror_(mirror) {}

  // Takes a record that etcd has once had.
  void learn(const std::string& key, const Bytes& value, Store::Revision committed = 0);
  // With each change that the mirror has taken.
  void follow(const Store::Item& item);
  // Call it often.
  void write_back();

  const std::map<std::string, Known>& all() const { return known_; }
  // Rises with each change of all().
  uint64_t changes() const { return changes_; }
  // What etcd has, or is about to be given back.
  Store::Item get(const std::string& key) const;

 private:
  void keep(const std::string& key, Known record);

  const Context& context_;
  const Mirror& mirror_;
  std::map<std::string, Known> known_;
  std::set<std::string> unconfirmed_;  // etcd may lack these.
  uint64_t changes_ = 0;
  RealTime next_write_ = RealTime::min();
};

}  // namespace tercet::cluster
