// What an archiver's copy of a site says of guests that its watch of etcd has not shown it.
//
// An archiver that is cut off from etcd still confirms a new guest's log. So it lists a guest as
// soon as it is fed, if the guest's id is beyond the last that it has seen etcd give out. Another
// archiver that has seen that id knows better whether the guest was stopped.
#pragma once

#include <algorithm>

#include "common/base/codec.h"
#include "protocol/archive/messages.h"

namespace tercet::archive {

// It is stored among the SiteRecords::records, where an earlier release passes it on unread.
struct WatchProgress {
  static constexpr std::string_view kKey = "/archiver/watch";

  struct Unseen {
    GuestId id;
    SiteRecords::Guest guest;
    TERCET_FIELDS(id, guest)
  };

  GuestId last_seen;
  std::vector<Unseen> unseen;

  static WatchProgress of(const SiteRecords& site) {
    const auto found = std::ranges::find(site.records, kKey, &SiteRecords::Record::key);
    if (found == site.records.end()) return {};
    return decode<WatchProgress>(ByteView(found->value)).value_or(WatchProgress{});
  }

  // Also lists the unseen guests, each in place of any earlier one of its name.
  void store_in(SiteRecords& site) && {
    std::erase_if(unseen, [&](const Unseen& each) { return each.id <= last_seen; });
    std::ranges::sort(unseen, {}, &Unseen::id);
    for (const Unseen& each : unseen) {
      std::erase_if(site.guests, [&](const auto& other) { return other.name == each.guest.name; });
      site.guests.push_back(each.guest);
    }
    std::erase_if(site.records, [](const auto& record) { return record.key == kKey; });
    if (last_seen != GuestId{} || !unseen.empty())
      site.records.push_back({std::string(kKey), encode(*this)});
  }

  TERCET_FIELDS(last_seen, unseen)
};

}  // namespace tercet::archive
