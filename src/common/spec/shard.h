// A *service* is a fixed number of ordinary guests, its shards, that callers reach by one name. It
// has no record of its own: each shard's settings say all that there is to know. See
// docs/shards.md.
#pragma once

#include <cstdint>
#include <string>

#include "common/base/fields.h"

namespace tercet {

struct Shard {
  static constexpr uint32_t kMost = 64;

  std::string service;
  uint32_t number = 0;
  uint32_t count = 0;
  std::string salt;  // Random, so that no values meet on one shard in every service.

  static std::string name_of(const std::string& service, uint32_t number) {
    return service + '.' + std::to_string(number);
  }
  bool is_beside(const Shard& other) const {
    return service == other.service && count == other.count && salt == other.salt;
  }

  bool operator==(const Shard&) const = default;
  TERCET_FIELDS(service, number, count, salt)
};

}  // namespace tercet
