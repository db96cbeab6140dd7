#include "controller/commands/archive_wait.h"

namespace tercet::controller {
namespace {

constexpr Duration kCaughtUpAnswerPatience = 3s;
constexpr Duration kBetweenArchiveRounds = 250ms;
constexpr Duration kTimeToCatchUp = 10s;
constexpr Duration kLongestRereading = 90min;
// Longer than a change of gateway takes.
constexpr Duration kTimeToRecoverLog = 3s;

// A guest that starts while its set has a member too many is assigned them all. From format 6 on,
// the one too many takes no part, so a quorum goes by the set's size.
size_t quorum_for(const Guest& guest, const ArchiverSets& archivers) {
  const size_t assigned = guest.assignment().archivers.size();
  if (!archive::goes_by_quorum(guest.assignment().format)) return archive_quorum(assigned);
  const std::map<std::string, ArchiverSets::Set> sets = archivers.sets();
  const auto set = sets.find(guest.record.spec.archive.value.set);
  return archive_quorum(set == sets.end() ? assigned : std::min(assigned, set->second.size));
}

}  // namespace

bool ArchiveWait::is_needed(const Guest& guest, const ArchiverSets& archivers) {
  return archivers.archiving_of(guest) != Archiving::kNone && !guest.assignment().fresh &&
         !is_halted(guest) && !(guest.is(GuestState::kServing) && guest.report->is_restoring);
}

bool ArchiveWait::is_halted(const Guest& guest) {
  return !guest.assignment().archivers.empty() && guest.report &&
         guest.report->archive.value.is_fenced;
}

bool ArchiveWait::gateway_saves(const Guest& guest) {
  if (!guest.report || guest.is(GuestState::kRecovering) || guest.is(GuestState::kDeposed))
    return false;
  const size_t voting =
      std::ranges::count(guest.report->replicas, ReplicaState::kVoting, &ReplicaReport::state);
  return voting >= std::min(guest.assignment().seats.size(), size_t{kQuorum});
}

bool ArchiveWait::seems_behind(const Guest& guest) {
  const size_t all = guest.assignment().archivers.size();
  return gateway_saves(guest) &&
         guest.report->archive.value.behind.size() + archive_quorum(all) > all;
}

ArchiveWait::ArchiveWait(const cluster::Context& context, const ClusterState& state,
                         const ArchiverSets& archivers, GuestId guest, std::optional<Epoch> ended,
                         bool had_log, OnEnd on_end)
    : context_(context),
      state_(state),
      archivers_(archivers),
      guest_(guest),
      ended_(ended),
      had_log_(had_log),
      on_end_(std::move(on_end)) {
  next_round_->set(began_);
}

void ArchiveWait::ask() {
  const Guest* guest = state_.find(guest_);
  if (!guest || !(is_needed(*guest, archivers_) || is_halted(*guest))) return finish(End::kNoLog);
  const RealTime now = context_.loop.now();
  had_log_ |= gateway_saves(*guest);
  // Only a gateway that has tried can tell that the log is out of reach.
  const bool has_no_log =
      is_halted(*guest) || (!had_log_ && guest->report && now - began_ > kTimeToRecoverLog);
  using enum archive::CopyState;
  quorum_ = quorum_for(*guest, archivers_);
  const bool has_heard_most = copies_.size() >= quorum_;
  if (has_no_log && has_heard_most && (has_copy(kSound) || !has_copy(kBeingRead)))
    return finish(has_copy(kSound) || !has_copy(kDamaged) ? End::kNoLog : End::kBehind);
  if (now - last_read_at_ > kTimeToCatchUp || now - began_ > kLongestRereading)
    return finish(End::kBehind);
  if (archivers_.archiving_of(*guest) == Archiving::kUnknown)
    return ended_ ? finish(End::kBehind) : next_round_->set(now + kBetweenArchiveRounds);

  const archive::AskCaughtUp question{succession_of(guest->record.spec), guest_,
                                      ended_.value_or(guest->assignment().epoch),
                                      ended_.has_value()};
  caught_up_ = behind_ = 0;
  for (const ArchiverAddress& archiver : guest->assignment().archivers) {
    const std::vector<ArchiverAddress> registered(archiver.address.empty() ? 0 : 1, archiver);
    polls_.push_back(archive::ArchiverPoll::ask(
        context_.loop, context_.network, registered, question, kCaughtUpAnswerPatience,
        [this, id = archiver.id](const auto& answers) {
          on_answer(id, answers.empty() ? nullptr : &answers[0].second);
        }));
  }
}

void ArchiveWait::on_answer(const std::string& archiver,
                            const archive::AskCaughtUp::Answer* answer) {
  if (answer) copies_[archiver] = answer->copy;
  if (answer && answer->copy.state == archive::CopyState::kBeingRead)
    last_read_at_ = context_.loop.now();
  ++(answer && answer->has_caught_up ? caught_up_ : behind_);
  if (caught_up_ == quorum_) return finish(End::kCaughtUp);
  if (behind_ + quorum_ <= polls_.size()) return;
  if (ended_) return finish(End::kBehind);
  if (behind_ + caught_up_ < polls_.size()) return;
  polls_.clear();
  next_round_->set(context_.loop.now() + kBetweenArchiveRounds);
}

bool ArchiveWait::has_copy(archive::CopyState state) const {
  return std::ranges::any_of(copies_, [&](const auto& each) { return each.second.state == state; });
}

std::string ArchiveWait::damage() const {
  for (const auto& [archiver, copy] : copies_) {
    if (!copy.damage.empty()) return fmt::format("{}: {}", archiver, copy.damage);
  }
  return {};
}

void ArchiveWait::finish(End end) {
  polls_.clear();
  std::exchange(on_end_, nullptr)(end);
}

}  // namespace tercet::controller
