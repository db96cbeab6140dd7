// Covers any number of timestamps, in bounded space, as a few spans of time.
//
// A span that has begun covers all earlier time too, so as a rule this is one number: the newest
// stamp. But a calendar that was wrong for a while leaves stamps that are days ahead. Those stay in
// spans of their own, and do not cover the days between.
#pragma once

#include <vector>

#include "guest/replica/key.h"

namespace tercet::replica {

class StampSpans {
 public:
  static constexpr size_t kMaxSpans = 64;

  // True of every stamp that was ever added, whatever `now` is.
  bool covers(Stamp stamp, Stamp now) const;
  void add(Stamp stamp);
  // These are for spans that come from a backup.
  bool is_valid() const;
  void add_all(const StampSpans& others);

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
