#include "controller/recovery/restore_verdict.h"

namespace tercet::controller {

RestoreVerdict judge_restore(const RestoreSource& source) {
  using enum RestoreVerdict::Kind;
  // A restore is no way round the word that its source was waiting for.
  const bool is_unreviewed = source.hold == Hold::kReview;
  if (!source.reaches_head) {
    const bool skips_review = source.is_chosen_moment && !source.may_call && !is_unreviewed;
    return {kFork, skips_review ? Hold::kNone : Hold::kReview};
  }
  const bool is_short = !source.has_every_reply || source.hold == Hold::kPossibleLoss;
  return {is_short ? kShort : kExact, is_unreviewed                          ? Hold::kReview
                                      : is_short && !source.is_loss_accepted ? Hold::kPossibleLoss
                                                                             : Hold::kNone};
}

}  // namespace tercet::controller
