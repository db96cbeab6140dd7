// Waits until a quorum of a guest's archivers can replay all that it has confirmed. A stop or a
// replacement deletes the hosts' copies, so it must not go ahead of that. Each archiver first
// rereads its copy, which takes minutes for a large ledger, and the wait lasts as long.

#pragma once

#include "cluster/archive/archiver_poll.h"
#include "controller/state/archiver_sets.h"

namespace tercet::controller {

// Destroying it ends the wait, also from inside the callback.
class ArchiveWait {
 public:
  enum class End {
    kCaughtUp,
    kBehind,  // Or damaged.
    kNoLog,   // No gateway can recover the guest, so the archivers will get no more.
  };
  using OnEnd = std::function<void(End)>;

  // False if the guest can have confirmed nothing that its archivers could yet be given.
  static bool is_needed(const Guest& guest, const ArchiverSets& archivers);
  // True if it will give them no more, but its hosts may have the only sound copies.
  static bool is_halted(const Guest& guest);
  // By its gateway's last report, which may be old.
  static bool gateway_saves(const Guest& guest);
  static bool seems_behind(const Guest& guest);

  // With `ended`, it asks once whether they have that epoch to its end. Otherwise it gives them
  // some seconds to catch up with a guest that runs. Once its gateway has been seen to save, as
  // `had_log` says too, a later outage is taken to pass, and never ends the wait with kNoLog.
  ArchiveWait(const cluster::Context& context, const ClusterState& state,
              const ArchiverSets& archivers, GuestId guest, std::optional<Epoch> ended,
              bool had_log, OnEnd on_end);

  // What an archiver has found wrong with its copy. Empty if nothing.
  std::string damage() const;

 private:
  void ask();
  // `answer` is null if it is silent.
  void on_answer(const std::string& archiver, const archive::AskCaughtUp::Answer* answer);
  bool has_copy(archive::CopyState state) const;
  void finish(End end);

  const cluster::Context& context_;
  const ClusterState& state_;
  const ArchiverSets& archivers_;
  const GuestId guest_;
  const std::optional<Epoch> ended_;
  bool had_log_;
  OnEnd on_end_;
  const RealTime began_ = context_.loop.now();
  RealTime last_read_at_ = began_;  // When an archiver last said that it was rereading its copy.
  std::map<std::string, archive::CopyVerdict> copies_;  // By archiver, as it last answered.
  const std::unique_ptr<Timer> next_round_ = context_.loop.make_timer([this] { ask(); });
  // One for each archiver, so that a silent one holds nothing up.
  std::vector<std::unique_ptr<archive::ArchiverPoll>> polls_;
  size_t quorum_ = 0;
  size_t caught_up_ = 0;
  size_t behind_ = 0;
};

}  // namespace tercet::controller
