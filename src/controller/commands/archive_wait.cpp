#include "controller/commands/archive_wait.h"

namespace tercet::controller {
namespace {

constexpr Duration kCaughtUpAnswerPatience = 3s;
constexpr Duration kBetweenArchiveRounds = 250ms;
constexpr Duration kTimeToCatchUp = 10s;
// Longer than a change of gateway takes.
constexpr Duration kTimeToRecoverLog = 3s;

bool gateway_saves(const Guest& guest) {
  if (!guest.report || guest.is(GuestState::kRecovering) || guest.is(GuestState::kDeposed))
    return false;
  const size_t voting =
      std::ranges::count(guest.report->replicas, ReplicaState::kVoting, &ReplicaReport::state);
  return voting >= std::min(guest.assignment().seats.size(), size_t{kQuorum});
}

}  // namespace

bool ArchiveWait::is_needed(const Guest& guest) {
  return !guest.assignment().archivers.empty() && !guest.assignment().fresh &&
         !(guest.report && guest.report->archive.value.is_fenced) &&
         !(guest.is(GuestState::kServing) && guest.report->is_restoring);
}

bool ArchiveWait::seems_behind(const Guest& guest) {
  const size_t all = guest.assignment().archivers.size();
  return gateway_saves(guest) &&
         guest.report->archive.value.behind.size() + archive_quorum(all) > all;
}

ArchiveWait::ArchiveWait(const cluster::Context& context, const ClusterState& state, GuestId guest,
                         std::optional<Epoch> ended, OnEnd on_end)
    : context_(context), state_(state), guest_(guest), ended_(ended), on_end_(std::move(on_end)) {
  next_round_->set(began_);
}

void ArchiveWait::ask() {
  const Guest* guest = state_.find(guest_);
  if (!guest || !is_needed(*guest)) return finish(End::kNoLog);
  const Duration waited = context_.loop.now() - began_;
  if (!ended_ && waited > kTimeToRecoverLog && !gateway_saves(*guest)) return finish(End::kNoLog);
  if (waited > kTimeToCatchUp) return finish(End::kBehind);

  const archive::AskCaughtUp question{succession_of(guest->record.spec), guest_,
                                      ended_.value_or(guest->assignment().epoch),
                                      ended_.has_value()};
  caught_up_ = behind_ = 0;
  for (const ArchiverAddress& archiver : guest->assignment().archivers) {
    const std::vector<ArchiverAddress> registered(archiver.address.empty() ? 0 : 1, archiver);
    polls_.push_back(archive::ArchiverPoll::ask(
        context_.loop, context_.network, registered, question, kCaughtUpAnswerPatience,
        [this](const auto& answers) { on_answer(!answers.empty() && answers[0].second); }));
  }
}

void ArchiveWait::on_answer(bool has_caught_up) {
  ++(has_caught_up ? caught_up_ : behind_);
  const size_t quorum = archive_quorum(polls_.size());
  if (caught_up_ == quorum) return finish(End::kCaughtUp);
  if (behind_ + quorum <= polls_.size()) return;
  if (ended_) return finish(End::kBehind);
  polls_.clear();
  next_round_->set(context_.loop.now() + kBetweenArchiveRounds);
}

void ArchiveWait::finish(End end) {
  polls_.clear();
  std::exchange(on_end_, nullptr)(end);
}

}  // namespace tercet::controller
