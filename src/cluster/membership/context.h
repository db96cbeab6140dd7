#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/records/messages.h"
#include "cluster/records/records.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "common/runtime/store.h"

namespace tercet::cluster {

// What one key of etcd holds: nothing, a record, or something that cannot be read. To take the last
// for the first would free names, hosts and quotas, so this has no conversion to bool.
template <class Record>
class Reading {
 public:
  Reading() = default;
  explicit Reading(Result<Record> parsed) : parsed_(std::move(parsed)) {}

  bool is_absent() const { return !parsed_; }
  bool is_damaged() const { return parsed_ && !*parsed_; }
  // Requires is_damaged().
  const std::string& damage() const { return parsed_->error().message; }
  // Empty if it is absent or damaged. Ask which, or say why that does not matter.
  std::optional<Record> if_sound() && {
    return parsed_ && *parsed_ ? std::optional(std::move(**parsed_)) : std::nullopt;
  }

 private:
  std::optional<Result<Record>> parsed_;
};

// All that agents and controllers know of the world. It must outlive them.
struct Context {
  Loop& loop;
  Network& network;
  Store& store;
  // Takes one line for the operator's log.
  std::function<void(const std::string&)> log = [](const std::string&) {};
  // etcd has gone back in time: it was restored from a copy, or emptied. Nothing that this process
  // has learnt from it can be trusted, so it must start again.
  Task on_rollback = [] {};
  // Where the controllers listen, and the one that has just answered as the leader.
  std::function<void(std::vector<Address>)> on_controllers = [](const std::vector<Address>&) {};
  std::function<void(const Address&, Store::Revision term)> on_leader = [](const auto&...) {};
  // The controllers' secret, with which they seal replica configs.
  Bytes seal_key;
  // The controllers' --deadline, which holds for every guest that has none of its own.
  std::optional<Duration> deadline;
  FormatRange formats = known_formats();
  // The cluster uses a format that this node does not know, so it must end.
  std::function<void(const Error&)> on_unfit = [](const Error&) {};
  // Asked for each heartbeat.
  std::function<Effort()> measure_effort = [] { return Effort{}; };

  // False, after a call of `on_unfit`, if it does not know that format.
  bool check_format(uint8_t in_use) const {
    if (formats.contains(in_use)) return true;
    on_unfit({fmt::format("the cluster uses format {}, and this release knows {} to {}: {}", in_use,
                          formats.oldest, formats.newest,
                          in_use > formats.newest ? "run a later one" : kMigrationStep)});
    return false;
  }

  // Damage is logged.
  template <class Record>
  Reading<Record> read(const Store::Item& item) const {
    if (!item.value) return {};
    Result<Record> record = parse_record<Record>(*item.value);
    if (!record) log(fmt::format("cannot read {} in etcd: {}", item.key, record.error().message));
    return Reading<Record>(std::move(record));
  }
};

}  // namespace tercet::cluster
