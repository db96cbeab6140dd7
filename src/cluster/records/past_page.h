// The pages in which the register keeps its records of past guests. See controller/past/past.h.
//
// A page begins with the number of its entries, the number of its keys, and those keys, all of
// fixed size. So it can be counted, indexed and searched without being decoded.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/records/keys.h"
#include "cluster/records/register_records.h"

namespace tercet::cluster {

namespace keys {

// Only controllers follow this, and they do not wait for it when they start.
inline const std::string kPast = "/tercet/past/";
// Each of these is followed by a tenant, a slash, and a number that rises.
inline const std::string kPages = kPast + "pages/";
inline const std::string kPastNames = kPages + "names/";
inline const std::string kPastSettings = kPages + "settings/";
inline const std::string kPastWithdrawals = kPages + "withdrawals/";
inline const std::string kPastStops = kPages + "stops/";
inline const std::string kPastFiles = kPages + "files/";
// Both are written with every page. So a copy of kState tells how far one of kPast must reach.
inline const std::string kPastMark = kState + "past";
inline const std::string kMarkInPast = kPast + "mark";

}  // namespace keys

struct PastEntry {
  uint64_t key = 0;
  Bytes value;
  std::optional<uint64_t> alias;  // A second key.

  bool has_key(uint64_t wanted) const { return key == wanted || alias == wanted; }
};

// What a name or a hash is found by.
uint64_t past_key_of(ByteView text);

Bytes print_page(const std::vector<PastEntry>& entries);
// Empty if it is damaged.
std::optional<std::vector<PastEntry>> parse_page(ByteView page);
size_t count_entries(ByteView page);
std::vector<uint64_t> keys_in_page(ByteView page);
bool page_has_key(ByteView page, uint64_t key);

// An ended succession is found by its id, and by the state of its final backup. Its tenant is the
// page's, and is left out.
inline bool is_page_of_successions(const std::string& key) {
  return key.starts_with(keys::kPastStops) || key.starts_with(keys::kPastFiles);
}
PastEntry pack_succession(GuestId id, SuccessionRecord record);
std::optional<SuccessionRecord> unpack_succession(const PastEntry& entry);

}  // namespace tercet::cluster
