// The sending end of the attack. It holds one of the probe's seats, or two, and when a replica is
// moved away from it, it moves too.
#pragma once

#include "tools/lab/leak/attacks.h"
#include "tools/lab/leak/neighbour.h"
#include "tools/lab/leak/schedule.h"

namespace tercet::leak {

class Sender {
 public:
  Sender(const client::Cluster& cluster, const api::Status& status, const Attack& attack,
         const api::GuestStatus& probe, ByteView probe_wasm);

  // Takes up its position.
  Result<> prepare();
  // Returns when the schedule ends.
  Result<> send(const Schedule& schedule);

  uint64_t moves() const { return moves_; }
  // Symbols that it could not send, or not on time.
  uint64_t missed() const { return missed_; }

 private:
  void follow();
  Result<> chase(bool bit, RealTime until);
  Result<> settle_neighbour();
  Result<> signal(bool bit, RealTime until);
  Result<> inject(const std::string& id, api::Fault fault, RealTime until) const;

  const client::Cluster& cluster_;
  const api::Status& status_;
  const Attack& attack_;
  const api::GuestStatus probe_;
  const ByteView probe_wasm_;
  std::vector<std::string> seats_;  // Ours come first.
  std::unique_ptr<Neighbour> neighbour_;
  uint64_t moves_ = 0;
  uint64_t missed_ = 0;
};

}  // namespace tercet::leak
