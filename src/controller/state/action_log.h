// Writes the history of who did what. Each entry is in the same transaction as its change.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "cluster/membership/mirror.h"
#include "controller/state/commit_chain.h"

namespace tercet::controller {

class ActionLog {
 public:
  // `mirror` must hold all that earlier leaders wrote.
  ActionLog(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain);

  // Call it straight after the change has been appended to the chain.
  void note(const Actor& by, Action action);
  // How many entries each book has been given.
  const std::map<std::string, uint64_t>& written() const { return written_; }

 private:
  // A book whose count in etcd is damaged.
  struct Uncounted {
    std::deque<std::pair<Actor, Action>> waiting;
    std::unique_ptr<Timer> retry;
  };

  void count_entries(const std::string& book);

  const cluster::Context& context_;
  CommitChain& chain_;
  std::map<std::string, uint64_t> written_;
  std::map<std::string, Uncounted> uncounted_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
