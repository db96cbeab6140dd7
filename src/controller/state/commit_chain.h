// The leader's only way of writing its decisions to etcd.
//
// Each transaction holds only if the pulse key is as the one before left it, and rewrites that
// key; so does an election. The pulse's revision thus stands for the whole state that a decision
// was checked against: the check and the commit are one transaction, and a leader that has been
// deposed can commit nothing. One transaction is in flight, and the next takes all that waits.
// So a backlog is committed in large transactions, whose round trips and syncs it shares.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "cluster/membership/context.h"
#include "common/runtime/lifetime.h"
#include "controller/state/requests.h"

namespace tercet::controller {

class CommitChain {
 public:
  struct Handler {
    // With every key that the transaction wrote.
    std::function<void(const std::vector<Store::Write>&, Store::Revision)> on_commit;
    Task on_deposed;
  };

  // `pulse` was written at `revision`.
  CommitChain(const cluster::Context& context, cluster::PulseRecord pulse, Store::Revision revision,
              Handler handler);

  // Commits `writes` together, and after everything appended before.
  void append(std::vector<Store::Write> writes);
  // What was appended last holds only if etcd has no such key. If it has, somebody has written
  // behind this leader's back: it is deposed, and the next one reads what is there.
  void require_absent(std::string key) { steps_.back().absent_key = std::move(key); }
  // Commits `writes` together with those that were appended last, if those have not left yet.
  void amend(std::vector<Store::Write> writes);
  // Commits all that `change` appends in one transaction.
  void together(const Task& change);
  // Calls `done` once all that has been appended is committed, or when that has taken too long.
  void when_committed(Done<> done);
  // Tells everybody who waits that the outcome is unknown.
  void fail_waiters();
  void tick();

  GuestId take_guest_id();
  // Later ids will be higher.
  void note_guest_id(GuestId id);
  void set_calendar(WallTime now) { pulse_.calendar = now; }
  void note_register_is_claimed() { pulse_.has_register = true; }
  // etcd is away. Decide nothing more: it would be out of date by the time it took effect.
  bool stalled() const;
  // And for so long that callers should wait no more.
  bool stuck() const;
  // The error of the last commit, in brackets after a space, if it had one. etcd may only be full.
  std::string why_not() const;
  // Since etcd last confirmed a commit. While all is well, it confirms one with every pulse.
  Duration silence() const { return context_.loop.now() - confirmed_at_; }
  // No other controller had been elected by then: the last commit that held was sent at that time.
  RealTime led_at() const { return led_at_; }
  // All that was appended before then has been committed.
  RealTime committed_until() const {
    return steps_.empty() ? context_.loop.now() : steps_.front().appended_at;
  }
  // Of the last commit that etcd has confirmed.
  Store::Revision revision() const { return revision_; }

 private:
  struct Step {
    std::vector<Store::Write> writes;
    RealTime appended_at;
    Done<> done;
    bool sent = false;
    std::string absent_key;
    size_t followers = 0;  // So many of the next steps go in the same transaction.
  };

  void send_next();
  void send();
  void inquire();
  void finish(Store::Revision revision);

  const cluster::Context& context_;
  cluster::PulseRecord pulse_;
  bool has_taken_guest_id_ = false;
  Store::Revision revision_;
  const Handler handler_;
  std::deque<Step> steps_;
  std::optional<Store::Transaction> in_flight_;
  size_t steps_in_flight_ = 0;
  RealTime sent_at_;
  RealTime confirmed_at_;
  RealTime led_at_;
  std::string last_error_;
  std::unique_ptr<Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
