// cold::TreeCopy over a link. After its hello, the asker sends lists of PageNames, and is sent a
// list of answers for each, in order.
#pragma once

#include <deque>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "guest/cold/tree_copy.h"

namespace tercet::host {

// Given the bytes that have just moved, says when more may. Empty for no limit.
using TreePace = std::function<RealTime(size_t bytes)>;

// With a little room for the nodes and tables.
uint64_t most_cold_bytes(uint64_t quota_bytes);

class TreeGiver {
 public:
  TreeGiver(Loop& loop, Link& link, std::shared_ptr<cold::PageFile> file, TreePace pace = nullptr);

  // False if the link is to be closed. If a peer that `may_hold` asks for a root, that version is
  // kept for as long as it goes on asking.
  bool on_request(const SharedBytes& message, bool may_hold);

 private:
  void answer_next();

  Loop& loop_;
  Link& link_;
  const std::shared_ptr<cold::PageFile> file_;
  const TreePace pace_;
  const std::unique_ptr<Timer> timer_;
  std::shared_ptr<cold::TreeSource> held_;
  std::deque<std::vector<cold::PageName>> requests_;
  bool is_answering_ = false;
  Lifetime lifetime_;
};

// It gives up a giver that is false, slow or sends too much, and keeps what it has by then.
class TreeFetch {
 public:
  struct Order {
    cold::SharedVersion base;
    std::vector<cold::PageName> targets;
    uint64_t most_bytes = UINT64_MAX;
    TreePace pace;
    std::function<bool(size_t bytes)> take_room;  // Optional. False ends the fetch.
  };
  // Called later, once. It may destroy the fetch. Whether the version has the targets is for the
  // caller to see. An error is of this node's own file.
  using Done = std::function<void(Result<cold::SharedVersion>)>;

  TreeFetch(Loop& loop, std::unique_ptr<Link> link, Bytes hello, Order order, Done done);

 private:
  struct Exchange {
    std::vector<cold::PageName> names;
    SharedBytes answers;
  };
  struct Progress {
    std::vector<std::vector<cold::PageName>> requests;
    std::optional<Result<cold::SharedVersion>> outcome;
  };
  class Copier;

  void on_answers(SharedBytes answers);
  void give_up();
  void work();
  void on_progress(Progress progress);

  Loop& loop_;
  std::unique_ptr<Link> link_;  // Until it is given up.
  const TreePace pace_;
  const std::function<bool(size_t)> take_room_;
  uint64_t bytes_left_;
  Done done_;
  const std::shared_ptr<Copier> copier_;  // One job at a time uses it, off the loop.
  std::deque<std::vector<cold::PageName>> asked_;
  std::vector<Exchange> answered_;
  bool is_working_ = false;  // Or waiting for its pace.
  RealTime paced_until_;
  // The giver's time runs down only while it alone is awaited.
  Duration in_hand_;
  RealTime waiting_since_;
  const std::unique_ptr<Timer> patience_;
  std::unique_ptr<Timer> pause_;
  Lifetime lifetime_;
};

}  // namespace tercet::host
