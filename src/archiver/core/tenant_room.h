// Keeps one tenant's guests from filling an archiver, which would stop it for all.
//
// A tenant's logs, snapshots, cold pages and exported states may take 16 times what they leave
// free. So of 170 GiB one tenant gets 160, and the next 9.4 of the other 10. Beyond that its feeds
// are closed, and for that tenant it is as if this archiver were down.

#pragma once

#include "archiver/core/cold_archive.h"

namespace tercet::archive {

class TenantRoom {
 public:
  TenantRoom(Loop& loop, const ArchiveStore& store, const ColdArchive& cold,
             std::function<uint64_t()> free_bytes, std::function<void(const std::string&)> warn)
      : loop_(loop),
        store_(store),
        cold_(cold),
        free_bytes_(std::move(free_bytes)),
        warn_(std::move(warn)) {}

  // Call it before so much is written. A refusal shuts the tenant out for some seconds.
  [[nodiscard]] bool take(const std::string& tenant, uint64_t bytes);
  // The same, but a refusal has no further effect.
  [[nodiscard]] bool take_if_free(const std::string& tenant, uint64_t bytes);
  bool is_shut_out(const std::string& tenant) const;

 private:
  void measure();

  Loop& loop_;
  const ArchiveStore& store_;
  const ColdArchive& cold_;
  const std::function<uint64_t()> free_bytes_;
  const std::function<void(const std::string&)> warn_;
  RealTime next_measure_ = RealTime::min();
  // As they were measured, with what has been taken since.
  uint64_t free_ = 0;
  std::map<std::string, uint64_t> used_;
  std::map<std::string, RealTime> shut_out_until_;
};

}  // namespace tercet::archive
