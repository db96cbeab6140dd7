// Whoever has broken into one host. The host runs on, but the intruder changes what it sends, and
// dials other nodes with its certificate.
#pragma once

#include <deque>

#include "cluster/membership/proxy_messages.h"
#include "protocol/core/messages.h"
#include "sim/mangle.h"
#include "sim/simulation.h"

namespace tercet::sim {

class Intruder {
 public:
  // It changes `percent` of the host's messages.
  Intruder(Simulation& run, Machine& host, uint64_t percent);
  ~Intruder();

  // One attempt, on a link of its own, at `victim`: a guest that its host has never held. It is a
  // violation if any answer holds that guest's secrets.
  void attack(const cluster::GuestRecord& victim);

 private:
  void tamper(const std::string& to, Bytes& message);
  Bytes forge_frame(const Bytes& frame);
  void forge_log(protocol::ToSequencer& message);
  template <class Message>
  void mangle_as(Bytes& message);

  enum class Asks : uint8_t { kAsAReplica, kAsAnother };
  Link& dial(const Machine& node, const cluster::GuestRecord& victim, Asks asks);
  void ask_a_host(const cluster::GuestRecord& victim);
  void pose_to_a_controller(const cluster::GuestRecord& victim);
  void ask_a_proxy(const cluster::GuestRecord& victim);
  cluster::ToProxy::Body forge_call(const cluster::GuestRecord& victim);
  Bytes forge_kept_report(const cluster::GuestRecord& victim);

  Simulation& run_;
  Machine& host_;
  const uint64_t percent_;
  Random random_;
  Mangler mangle_{random_};
  Index invented_ = 0;              // How many entries it has last claimed beyond its log.
  std::optional<Index> cut_after_;  // Where it has last claimed that its log ends, if too early.
  Process process_;
  const decltype(Fabric::tamper) tamper_before_;
  std::deque<std::unique_ptr<Link>> links_;
};

}  // namespace tercet::sim
