// How much of its limits a guest uses.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/base/fields.h"
#include "common/model/feed_status.h"

namespace tercet {

struct DataFill {
  uint8_t used_percent = 0;    // The free pages inside its store do not count.
  bool store_is_full = false;  // Only the reserve is left: see guest/files/store_reserve.h.

  bool operator==(const DataFill&) const = default;
  TERCET_FIELDS(used_percent, store_is_full)
};

// What a guest is waiting for, that its tenant may have to bring about.
enum class GuestWait : uint8_t {
  kNothing,
  kRoom,              // For a commit that may be a booking.
  kRestToFreeMemory,  // These two are restarts.
  kRestAfterRestore,
};

// Why, and what to do. It follows the guest's name. Empty for kNothing.
constexpr std::string_view explain(GuestWait wait) {
  switch (wait) {
    case GuestWait::kRoom:
      return "waits for room in its store, to book a call's result, and serves nothing meanwhile. "
             "Raise --data-mib, in an upgrade that changes nothing else";
    case GuestWait::kRestToFreeMemory:
      return "lacks memory, and will restart once it has no request, call, work or timeout "
             "pending. If that never comes, raise --memory-mib, or upgrade it";
    case GuestWait::kRestAfterRestore:
      return "still has the memory that it was restored with, so a random generator that it seeded "
             "earlier repeats its numbers. It restarts by itself only at rest, and if its data is "
             "all that it knows. Otherwise upgrade it";
    default:
      return "";
  }
}

// Since the guest was deployed or restored. Its log has the details.
struct DroppedWork {
  uint64_t crashes = 0;  // That cost it its memory, and so any work that it had in hand.
  uint64_t results =
      0;  // Of calls that may write, which a program that has gone may not have booked.

  bool operator==(const DroppedWork&) const = default;
  TERCET_FIELDS(crashes, results)
};

// The payload of an OutputKind::kFill.
struct GuestFill {
  uint8_t keys_percent = 0;    // Of its room for idempotency keys.
  uint8_t memory_percent = 0;  // Of its --memory-mib.
  DataFill data;
  GuestWait wait = GuestWait::kNothing;
  DroppedWork dropped;
  bool keys_went_to_disk = false;  // Under settings that start with none there: see key_room.h.
  FeedStatus feed;

  // It is always encoded alone, so its end shows whether the fields of format 6 are there.
  static constexpr bool kHasOwnEncoding = true;
  void put_into(auto& encoder) const {
    encoder.put(keys_percent);
    encoder.put(memory_percent);
    encoder.put(data);
    if (wait == GuestWait::kNothing && dropped == DroppedWork{} && !keys_went_to_disk &&
        feed == FeedStatus{})
      return;
    encoder.put(wait);
    encoder.put(dropped);
    encoder.put(keys_went_to_disk);
    if (feed != FeedStatus{}) encoder.put(feed);
  }
  void get_from(auto& decoder) {
    decoder.get(keys_percent);
    decoder.get(memory_percent);
    decoder.get(data);
    if (decoder.at_end()) return;
    decoder.get(wait);
    decoder.get(dropped);
    decoder.get(keys_went_to_disk);
    if (!decoder.at_end()) decoder.get(feed);
  }

  bool operator==(const GuestFill&) const = default;
  TERCET_FIELDS(keys_percent, memory_percent, data, wait, dropped, keys_went_to_disk, feed)
};

}  // namespace tercet
