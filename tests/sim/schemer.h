// Whoever has broken into one host, and knows the protocol. Where an Intruder changes single
// fields, this one makes up stories from true parts: it keeps all that its host has sent or been
// sent, and delays, reorders, replays and combines that, also under sessions that have yet to
// begin.
#pragma once

#include <map>

#include "protocol/core/frame.h"
#include "sim/mangle.h"
#include "sim/simulation.h"

namespace tercet::sim {

class Schemer {
 public:
  // The host must hold no other guest than `guest`.
  Schemer(Simulation& run, Machine& host, GuestId guest);
  ~Schemer();

 private:
  using Said = protocol::Addressed<protocol::ToSequencer>;

  void overhear(const Bytes& frame);
  Bytes rewrite(const Bytes& frame);
  void scheme(Said honest);
  bool tries(size_t trick);

  void deny(protocol::LogStatus& status);
  void start_over(protocol::Session session);
  void replay(protocol::Session session);
  void combine(protocol::Progress& progress);
  protocol::Fetched kept_entries(Index last) const;
  void say(protocol::Session session, protocol::ToSequencer message);

  Simulation& run_;
  const GuestId guest_;
  Random random_;
  Mangler mangle_{random_};
  // How often it tries each trick. Most runs leave some out, and so go deeper with the rest.
  std::vector<uint64_t> percents_;
  const decltype(Fabric::tamper) tamper_before_;

  std::map<Index, protocol::Entry> entries_;  // The latest that it was sent for each index.
  std::vector<protocol::ToSequencer> past_;
  std::vector<Said> delayed_;
  std::vector<protocol::Proposal> kept_back_;
  std::optional<Index> denies_after_;  // In this session.
  std::vector<Said> frame_;            // That it is writing.
};

}  // namespace tercet::sim
