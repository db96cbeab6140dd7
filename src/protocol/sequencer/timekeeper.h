// Keeps a guest's clocks right, from one epoch to the next, among calendars that may be wrong.
//
// Virtual time can never go back, so it rests on monotonic clocks wherever one has kept running.
// The guest's calendar is only an offset from it, which the machines vote on, and which the next
// vote can put right. No calendar has any say in the age of a key.
#pragma once

#include <optional>
#include <vector>

#include "common/model/clock_setting.h"
#include "protocol/core/entry.h"
#include "protocol/sequencer/calendar_vote.h"

namespace tercet::protocol {

class Timekeeper {
 public:
  // A smaller error is left alone. So the guest sees nothing of the machines' ordinary
  // disagreement, nor of the delays with which their clocks are read.
  static constexpr Duration kTolerance = 1s;

  explicit Timekeeper(WallTime born) : setting_{born} {}

  // Call it for each entry of the adopted log, in order.
  void note(const Entry& entry);

  const ClockSetting& setting() const { return setting_; }
  // The most that may have passed. Monotonic clocks stand still while their machines sleep, so it
  // includes whatever the calendar has gained since `then`.
  Duration time_between(VirtualTime then, VirtualTime now) const;

  // Where a guest's clock begins, if it has no log yet. No seat has been heard by then.
  VirtualTime start(WallTime own_calendar);

  // Where the guest's clock resumes under a new gateway: at `earliest` or later. `readings` are
  // what the seats' monotonic clocks make of it at `now`. A seat that has restarted has none.
  VirtualTime resume(VirtualTime earliest, std::vector<VirtualTime> readings,
                     const CalendarVote& vote, RealTime now);

  // The last step in making an entry: adds a setting if one is due. `clock_offset` is the guest's
  // virtual time less the gateway's real time.
  void set_clocks(Entry& entry, const CalendarVote& vote, Duration clock_offset,
                  unsigned slowdown = 0);

  // The guest's calendar at `now`, if an entry were made with this vote.
  WallTime calendar_after(const CalendarVote& vote, Duration clock_offset, RealTime now) const {
    return vote.outcome(setting_.calendar_origin + clock_offset) + now.time_since_epoch();
  }

 private:
  struct FormerOrigin {
    WallTime origin;
    VirtualTime until;
  };
  static constexpr size_t kMaxFormerOrigins = 16;

  void note_former_origin(WallTime origin, VirtualTime until);

  ClockSetting setting_;
  bool has_noted_setting_ = false;
  std::vector<FormerOrigin> former_origins_;  // Oldest first.
  // From start() until the next entry: what a slow start took beyond the time that the guest runs.
  Duration skipped_at_start_{};
  // From resume() until the epoch's first entry: how far monotonic clocks vouch for virtual time.
  std::optional<VirtualTime> measured_until_;
};

}  // namespace tercet::protocol
