// What an archiver's copy of a site says of guests that its watch of etcd has not shown it.
//
// An archiver that is cut off from etcd still confirms a new guest's log. So it lists a guest as
// soon as it is fed, if the guest's id is beyond the last that it has seen etcd give out. Another
// archiver that has seen that id knows better whether the guest was stopped.
// Likewise it strikes a guest off when the leader tells it of the stop.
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
  std::vector<StopNotice> stops;

  static WatchProgress of(const SiteRecords& site) {
    const auto found = std::ranges::find(site.records, kKey, &SiteRecords::Record::key);
    if (found == site.records.end()) return {};
    return decode<WatchProgress>(ByteView(found->value)).value_or(WatchProgress{});
  }

  void merge(const WatchProgress& other) {
    unseen.insert(unseen.end(), other.unseen.begin(), other.unseen.end());
    stops.insert(stops.end(), other.stops.begin(), other.stops.end());
  }

  // Also lists the unseen guests, each in place of any earlier one of its name, and strikes
  // off the stopped ones.
  void store_in(SiteRecords& site) && {
    std::erase_if(unseen, [&](const Unseen& each) { return each.id <= last_seen; });
    std::ranges::sort(unseen, {}, &Unseen::id);
    for (const Unseen& each : unseen) {
      std::erase_if(site.guests, [&](const auto& other) { return other.name == each.guest.name; });
      site.guests.push_back(each.guest);
    }
    std::erase_if(stops, [&](const StopNotice& stop) { return stop.revision <= site.revision; });
    for (const StopNotice& stop : stops) {
      const auto is_successor = [&](const Unseen& each) {
        return each.guest.succession == stop.succession && each.id > stop.guest;
      };
      if (std::ranges::any_of(unseen, is_successor)) continue;
      std::erase_if(site.guests,
                    [&](const auto& each) { return each.succession == stop.succession; });
    }
    std::erase_if(site.records, [](const auto& record) { return record.key == kKey; });
    if (last_seen != GuestId{} || !unseen.empty() || !stops.empty())
      site.records.push_back({std::string(kKey), encode(*this)});
  }

  TERCET_FIELDS(last_seen, unseen, stops)
};

}  // namespace tercet::archive
