// Gives the steps of a recorded log to a replica.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "guest/replica/replica.h"
#include "old_data/logs/log.h"

namespace tercet::recorded {

using SharedProgram = std::shared_ptr<const replica::Program>;

class LogPlayer {
 public:
  // `log` only says which programs its modules' names stand for.
  LogPlayer(std::span<const Action> log, std::function<SharedProgram(const std::string&)> load);

  // Fails at a step of Hashes unless the replica has those.
  Result<> play(const Action& action);
  // Takes a snapshot. Only at a reached horizon.
  Hashes hashes(bool with_backup);
  // The last snapshot. Playing it goes on with a replica that is built from it.
  const StartFromSnapshot& snapshot() const { return snapshot_; }
  replica::Replica& replica() { return *replica_; }

 private:
  Result<> take(const Start& start);
  Result<> take(const StartFromSnapshot& start);
  Result<> take(const Hashes& expected);
  Result<std::unique_ptr<replica::Replica>> restore() const;
  Result<> provide_modules(replica::Replica& replica) const;

  std::function<SharedProgram(const std::string&)> load_;
  std::map<std::string, std::string> programs_;
  StartFromSnapshot snapshot_;
  cold::SharedVersion cold_;  // As of `snapshot_`.
  std::unique_ptr<replica::Replica> replica_;
  Bytes outputs_;
};

}  // namespace tercet::recorded
