// Says until when a gateway may give a client a final refusal: that there is no such guest, or that
// its token is wrong. That takes routes which are up to date, from an etcd that is no old copy.
//
// A watch of etcd is silent both when nothing changes and when the gateway is frozen or cut off. So
// etcd is asked a small question a few times a second, and each answer counts from when it was
// asked for. After a gap the watch may be behind, and the guests must be listed anew first.
//
// Only a leader can tell an old copy: see controller/recovery/etcd_voucher.h. Its word lasts, so
// that the gateway needs no controller from then on. If etcd is put back later, a mirror finds that
// out, unless all that was lost was written during a gap. So a gap with a leader at work voids it.
#pragma once

#include <functional>
#include <memory>

#include "cluster/membership/gateway_agent.h"
#include "cluster/records/keys.h"

namespace tercet::gateway {

class DirectoryAge {
 public:
  // `on_fresh` is given each new fresh_until().
  DirectoryAge(Loop& loop, Store& store, cluster::GatewayAgent& agent,
               std::function<void(RealTime)> on_fresh)
      : loop_(loop), store_(store), agent_(agent), on_fresh_(std::move(on_fresh)) {
    agent_.on_vouch([this](Store::Revision from) { hear(from); });
    ask();
  }

  RealTime fresh_until() const { return fresh_until_; }
  // Some leader has answered, if only that it cannot vouch for etcd yet.
  bool has_heard_a_leader() const { return has_heard_a_leader_; }

  // Call it when the routes have changed.
  void review() {
    if (!is_listed() || vouched_from_ == 0 || directory_.followed() < vouched_from_) return;
    fresh_until_ = answered_until_;
    on_fresh_(fresh_until_);
  }

 private:
  static constexpr Duration kFreshFor = 1s;
  static constexpr Duration kBetweenQuestions = 200ms;

  bool is_listed() const { return directory_.listed_at() >= gap_ended_; }

  void ask() {
    store_.list(cluster::keys::kPulse,
                lifetime_.guard([this, asked = loop_.now()](const Result<Store::Listing>& answer) {
                  timer_->set(asked + kBetweenQuestions);
                  if (answer)
                    on_answer(asked, answer->items.empty() ? 0 : answer->items[0].modified);
                }));
  }

  void on_answer(RealTime asked, Store::Revision pulse) {
    const bool has_pulse_changed = std::exchange(last_pulse_, pulse) != pulse;
    if (asked - std::exchange(last_answered_, asked) > kFreshFor) {
      gap_ended_ = asked;
      if (has_pulse_changed) vouched_from_ = 0;
    }
    answered_until_ = asked + kFreshFor;
    if (vouched_from_ == 0) agent_.ask_for_vouch();
    if (!is_listed() || directory_.followed() < vouched_from_) directory_.refresh();
    review();
  }

  void hear(Store::Revision from) {
    has_heard_a_leader_ = true;
    if (from == 0 || vouched_from_ != 0) return;
    vouched_from_ = from;
    review();
  }

  Loop& loop_;
  Store& store_;
  cluster::GatewayAgent& agent_;
  cluster::DirectoryFollower& directory_ = agent_.directory();
  const std::function<void(RealTime)> on_fresh_;
  const std::unique_ptr<Timer> timer_ = loop_.make_timer([this] { ask(); });
  RealTime last_answered_ = loop_.now();
  RealTime gap_ended_ = RealTime::min();
  RealTime answered_until_;
  RealTime fresh_until_;
  Store::Revision last_pulse_ = 0;
  Store::Revision vouched_from_ = 0;  // Zero while no leader's word counts.
  bool has_heard_a_leader_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
