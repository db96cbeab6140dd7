// Puts a guest's callers' tokens, present and former, into its log as CheckedToken inputs. They
// change outside the log, and replicas need them to know a repeat that shows another token than its
// first try did. See common/model/known_token.h.
#pragma once

#include <string>
#include <vector>

#include "common/model/assignment.h"

namespace tercet::gateway {

class TokenLog {
 public:
  TokenLog(const GuestSpec& spec, const Assignment& assignment);

  void on_new_spec(const GuestSpec& before, const GuestSpec& after);
  void on_assignment(const Assignment& assignment);

  // Whether some tokens need a batch of their own, ahead of the repeats that depend on them. Those
  // of a new guest can wait for its first batch.
  bool has_news() const { return has_news_; }
  // Appends an input for each token that the log may lack, and returns how many.
  size_t take(Bytes& inputs);
  void on_news_sealed(Index entry) { sealed_in_ = entry; }
  // Whether the entries before `end` hold all news.
  bool is_logged_before(Index end) const { return !has_news_ && sealed_in_ < end; }

 private:
  void add(const std::string& hash);

  std::vector<std::string> unlogged_;  // Their hashes, oldest first.
  std::vector<KnownToken> known_;      // The assignment's.
  bool has_news_ = false;
  Index sealed_in_ = 0;
};

}  // namespace tercet::gateway
