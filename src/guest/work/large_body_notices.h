// The notices that a replica has given of large bodies: see common/exchange/large_body.h.
#pragma once

#include "common/base/codec.h"
#include "common/exchange/large_body.h"

namespace tercet::replica {

class LargeBodyNotices {
 public:
  // A guest waits this long after a notice, so that the work falls in a later step.
  static constexpr int kTicksAhead = 2;

  bool covers(VirtualTime now, bool is_long) const {
    return last_ && now < covered_until_ && (!is_long || last_->payload.view() == encode(true));
  }
  Output give(VirtualTime at, VirtualTime begins, bool is_long) {
    covered_until_ = begins + kLargeBodyNoticeSpan;
    return last_.emplace(Output{OutputKind::kLargeBodyNotice, last_ ? last_->id + 1 : 1, at,
                                SharedBytes(encode(is_long))});
  }
  // It is sent again after a broken link.
  const std::optional<Output>& last() const { return last_; }

  TERCET_FIELDS(last_, covered_until_)

 private:
  std::optional<Output> last_;
  VirtualTime covered_until_;
};

}  // namespace tercet::replica
