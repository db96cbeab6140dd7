// Covers any number of timestamps, in bounded space, as a few spans of time.
//
// A span that has begun covers all earlier time too, so as a rule this is one number: the newest
// stamp. But a calendar that was wrong for a while leaves stamps that are days ahead. Those stay in
// spans of their own, and do not cover the days between.
#pragma once

#include <vector>

#include "guest/keys/key.h"

namespace tercet::replica {

class StampSpans {
 public:
  static constexpr size_t kMaxSpans = 64;

  // True of every stamp that was ever added, whatever `now` is.
  bool covers(Stamp stamp, Stamp now) const;
  // A stamp that is `adjacent` to a span lengthens it, which spares the search for a gap to close.
  void add(Stamp stamp, Duration adjacent = 1s);
  void add_all(const StampSpans& others);
  Stamp newest() const { return spans_.empty() ? kNoStamp : spans_.back().last; }
  // For spans that come from a backup.
  bool is_valid() const;

  TERCET_FIELDS(spans_)

 private:
  struct Span {
    Stamp first = kNoStamp;
    Stamp last = kNoStamp;

    TERCET_FIELDS(first, last)
  };

  void close_narrowest_gap();

  std::vector<Span> spans_;  // In order, and apart.
};

}  // namespace tercet::replica
