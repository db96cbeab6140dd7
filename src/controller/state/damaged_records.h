// Keeps the list of the records in etcd that cannot be read, each with what the operator should do.
// Guests' records are not here: see Quarantine.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/membership/mirror.h"
#include "controller/state/requests.h"

namespace tercet::controller {

bool is_sound_record(const std::string& key, ByteView value);

class DamagedRecords {
 public:
  explicit DamagedRecords(const cluster::Mirror& mirror);

  void on_changed(const Store::Item& item);
  std::vector<DamagedRecord> all() const;

 private:
  std::map<std::string, DamagedRecord> by_key_;
};

}  // namespace tercet::controller
