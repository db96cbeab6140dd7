// Names and numbers that must not be confused with each other.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <functional>
#include <string>

#include "common/base/fields.h"

namespace tercet {

template <class Tag, class Value>
struct Id {
  Value value{};

  auto operator<=>(const Id&) const = default;
  TERCET_FIELDS(value)
};

// One deployment. Never reused, even by an old copy of etcd, so a new guest inherits nothing.
using GuestId = Id<struct GuestTag, uint64_t>;
// One gateway's term in charge of one guest. Taken in etcd; hosts refuse older ones.
using Epoch = Id<struct EpochTag, uint64_t>;
using HostId = Id<struct HostTag, std::string>;
using GatewayId = Id<struct GatewayTag, std::string>;

// An entry's place in one guest's log, from 1.
using Index = uint64_t;

// "host:port".
using Address = std::string;

}  // namespace tercet

template <class Tag, class Value>
struct std::hash<tercet::Id<Tag, Value>> {
  size_t operator()(const tercet::Id<Tag, Value>& id) const { return std::hash<Value>{}(id.value); }
};

template <class Tag, class Value>
struct fmt::formatter<tercet::Id<Tag, Value>> : fmt::formatter<Value> {
  auto format(const tercet::Id<Tag, Value>& id, fmt::format_context& context) const {
    return fmt::formatter<Value>::format(id.value, context);
  }
};
