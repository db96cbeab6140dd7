#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/membership/messages.h"
#include "cluster/membership/records.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "common/runtime/store.h"

namespace tercet::cluster {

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
  FormatRange formats = known_formats();
  // The cluster uses a format that this node does not know, so it must end.
  std::function<void(const Error&)> on_unfit = [](const Error&) {};
  // Asked for each heartbeat.
  std::function<Effort()> measure_effort = [] { return Effort{}; };

  // False, after a call of `on_unfit`, if it does not know that format.
  bool check_format(uint8_t in_use) const {
    if (formats.contains(in_use)) return true;
    on_unfit(
        {fmt::format("the cluster uses format {}, and this release knows {} to {}: run {}", in_use,
                     formats.oldest, formats.newest,
                     in_use > formats.newest ? "a later one" : "each release in between first")});
    return false;
  }

  // Empty for a deletion, and for a record that cannot be read, which is logged.
  template <class Record>
  std::optional<Record> read(const Store::Item& item) const {
    if (!item.value) return std::nullopt;
    Result<Record> record = parse_record<Record>(*item.value);
    if (record) return std::move(*record);
    log(fmt::format("cannot read {} in etcd: {}", item.key, record.error().message));
    return std::nullopt;
  }
};

}  // namespace tercet::cluster
