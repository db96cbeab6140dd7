#include "sim/schemer.h"

#include <algorithm>

namespace tercet::sim {
namespace {

using namespace protocol;

enum Trick : uint8_t {
  kDelays,
  kReplays,
  kShuffles,
  kMangles,
  kDenies,
  kBoasts,
  kStartsOver,
  kKeepsProposalsBack,
  kMixesOutputs,
  kTricks
};

// How many of the next sessions it answers in advance.
constexpr uint64_t kGuessedSessions = 5;

template <class T>
void shuffle(std::vector<T>& items, Random& random) {
  for (size_t left = items.size(); left > 1; --left) {
    std::swap(items[left - 1], items[random.below(left)]);
  }
}

LogStatus status_of(const Fetched& log) {
  LogStatus status{.stored = Checkpoint{}, .intact = true, .whole = true};
  for (const Entry& entry : log.entries) {
    if (status.blank() || status.runs.back().epoch != entry.epoch)
      status.runs.push_back(entry.id());
    status.last = entry.index;
  }
  return status;
}

}  // namespace

Schemer::Schemer(Simulation& run, Machine& host, GuestId guest)
    : run_(run),
      guest_(guest),
      random_(run.random.fork()),
      tamper_before_(run.world.fabric.tamper) {
  // The tricks of a recovery have few chances, and the others many.
  for (size_t trick = 0; trick < kTricks; ++trick) {
    const bool is_rare = trick == kDenies || trick == kBoasts || trick == kStartsOver ||
                         trick == kKeepsProposalsBack;
    const uint64_t percent = is_rare ? random_.between(30, 100) : random_.between(1, 10);
    percents_.push_back(random_.percent(50) ? percent : 0);
  }
  run.narration.say("FAULT: {} is broken into", host.name);
  run.distrust(host);
  run.world.fabric.tamper = [this, name = host.name](const std::string& from, const std::string& to,
                                                     Bytes& message) {
    tamper_before_(from, to, message);
    const auto is_gateway = [&](const std::string& node) {
      return run_.fleet.named(node).role == Role::kGateway;
    };
    if (to == name && is_gateway(from)) overhear(message);
    if (from == name && is_gateway(to)) message = rewrite(message);
  };
}

Schemer::~Schemer() { run_.world.fabric.tamper = tamper_before_; }

bool Schemer::tries(size_t trick) { return random_.percent(percents_[trick]); }

void Schemer::overhear(const Bytes& frame) {
  const auto opened = open_frame(SharedBytes(Bytes(frame)));
  const auto keep = [&](const Addressed<ToFollower>& heard) {
    if (const auto* append = std::get_if<Append>(&heard.message)) {
      entries_.erase(entries_.lower_bound(append->entry.index), entries_.end());
      entries_[append->entry.index] = append->entry;
    }
  };
  if (opened) std::ignore = read_messages<ToFollower>(opened->second, keep);
}

Bytes Schemer::rewrite(const Bytes& frame) {
  const auto opened = open_frame(SharedBytes(Bytes(frame)));
  frame_.clear();
  const auto take = [&](Said honest) { scheme(std::move(honest)); };
  if (!opened || !read_messages<ToSequencer>(opened->second, take)) return frame;
  while (!delayed_.empty() && random_.percent(30)) {
    frame_.push_back(std::move(delayed_.back()));
    delayed_.pop_back();
  }
  if (tries(kShuffles)) shuffle(frame_, random_);
  FrameWriter writer;
  for (const Said& said : frame_) writer.add(said.guest, said.session, said.message);
  return writer.finish(opened->first);
}

void Schemer::say(Session session, ToSequencer message) {
  if (tries(kMangles)) mangle_(message);
  (tries(kDelays) ? delayed_ : frame_).push_back({guest_, session, std::move(message)});
}

void Schemer::scheme(Said honest) {
  past_.push_back(honest.message);
  if (auto* status = std::get_if<LogStatus>(&honest.message)) {
    denies_after_.reset();
    if (tries(kDenies)) deny(*status);
    if (tries(kBoasts)) status->last += random_.between(1, 1000);
  } else if (auto* progress = std::get_if<Progress>(&honest.message)) {
    combine(*progress);
  } else if (auto* fetched = std::get_if<Fetched>(&honest.message)) {
    if (tries(kStartsOver)) return start_over(honest.session);
    if (denies_after_) *fetched = kept_entries(*denies_after_);
  }
  if (tries(kReplays)) replay(honest.session);
  say(honest.session, std::move(honest.message));
}

Fetched Schemer::kept_entries(Index last) const {
  Fetched fetched;
  for (const auto& [index, entry] : entries_) {
    if (index <= last) fetched.entries.push_back(entry);
  }
  return fetched;
}

void Schemer::deny(LogStatus& status) {
  denies_after_ = random_.below(status.last + 1);
  status = status_of(kept_entries(*denies_after_));
}

// It ends its session, and tells a whole story under each number that the next may have.
void Schemer::start_over(Session session) {
  const Fetched log = kept_entries(random_.between(1, entries_.size() + 1));
  say(session, Lost{random_.percent(70) ? Lost::Cause::kRebuilt
                                        : static_cast<Lost::Cause>(random_.below(5))});
  for (uint64_t ahead = 0; ahead <= kGuessedSessions; ++ahead) {
    const Session guess{session.epoch, ahead == 0 ? 0 : session.number + ahead};
    say(guess, status_of(log));
    say(guess, log);
  }
}

void Schemer::replay(Session session) {
  if (random_.percent(5)) return start_over(session);
  const size_t among = random_.percent(50) ? past_.size() : std::min<size_t>(past_.size(), 8);
  say(session, past_[past_.size() - 1 - random_.below(among)]);
}

// The times of its proposals still rise, so that none is wrong by itself.
void Schemer::combine(Progress& progress) {
  kept_back_.insert(kept_back_.end(), progress.proposals.begin(), progress.proposals.end());
  progress.proposals.clear();
  const bool keeps_back = tries(kKeepsProposalsBack);
  if (percents_[kKeepsProposalsBack] > 0) progress.offer.reset();
  if (!keeps_back || kept_back_.size() > 3) {
    progress.proposals = std::exchange(kept_back_, {});
    if (keeps_back) {
      std::vector<Proposal>& proposals = progress.proposals;
      std::swap(proposals.front().batch, proposals.back().batch);
      proposals.front().time = proposals.back().time;
      for (Proposal& proposal : proposals) proposal.time = proposals.front().time;
      proposals.back().time += 1s;
    }
  }
  const auto* earlier = std::get_if<Progress>(&past_[random_.below(past_.size())]);
  if (!earlier || !tries(kMixesOutputs)) return;
  progress.hashes.insert(progress.hashes.end(), earlier->hashes.begin(), earlier->hashes.end());
  for (Output& output : progress.outputs) {
    if (!earlier->outputs.empty()) output.payload = earlier->outputs.front().payload;
  }
  progress.outputs.insert(progress.outputs.end(), earlier->outputs.begin(), earlier->outputs.end());
}

}  // namespace tercet::sim
