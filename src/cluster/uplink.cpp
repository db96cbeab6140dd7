#include "cluster/uplink.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/overloaded.h"
#include "cluster/keys.h"

namespace tercet::cluster {
namespace {

// After this long without an answer, the link or the news of who leads is presumed stale.
constexpr Duration kPatience = 2s;
constexpr int kDeafAfterBeats = 5;
constexpr Duration kReconnect = 20ms;
constexpr size_t kMaxBacklog = 4 << 20;

}  // namespace

uint64_t draw_incarnation(Loop& loop) { return (checksum(loop.random_bytes(16)) >> 12) + 1; }

Uplink::Uplink(const Context& context, Identity self, Mirror& followed, Handler handler)
    : context_(context),
      self_(std::move(self)),
      followed_(followed),
      handler_(std::move(handler)),
      leader_mirror_(context, keys::kLeader, [this](const auto&) { follow_leader(); }),
      timer_(context.loop.make_timer([this] { beat(); })) {
  register_self();
  timer_->set(context.loop.now() + heartbeat_period(self_.hello.role));
}

// A node that hears nothing falls silent. Else a gateway that can send but not receive would look
// well to the leader, and keep guests that it cannot serve.
void Uplink::send(const ToLeader& message) {
  const bool deaf = beats_unheard_ > kDeafAfterBeats;
  if (link_ && !deaf && link_->backlog() < kMaxBacklog) link_->send(encode(message));
}

void Uplink::announce_leaving() {
  leaving_ = true;
  beat();
}

// The write is conditional, so that a dead predecessor's delayed one cannot land on top of it.
// A process that has registered once never takes the record back from a successor.
void Uplink::register_self() {
  if (std::exchange(registering_, true)) return;
  const auto finish = [this](const Result<Store::Outcome>& outcome) {
    registering_ = false;
    if (outcome && outcome->committed) registered_ = true;
  };
  const auto write = [this, finish](const Result<Store::Listing>& listing) {
    if (!listing) return finish(Store::Outcome{});
    const bool exists = !listing->items.empty() && listing->items.front().key == self_.key;
    if (exists && registered_) return finish(Store::Outcome{});
    context_.store.commit(
        {{{self_.key, exists ? listing->items.front().modified : 0}}, {{self_.key, self_.record}}},
        lifetime_.guard(finish));
  };
  context_.store.list(self_.key, lifetime_.guard(write));
}

void Uplink::follow_leader() {
  const auto leader = context_.read<ControllerRecord>(leader_mirror_.get(keys::kLeader));
  if (!leader || (leader_ && leader_->incarnation == leader->incarnation)) return;
  leader_ = leader;
  unanswered_ = 0;  // The old leader's silence is not held against the new one.
  disconnect();
  beat();
}

void Uplink::connect() {
  link_ = context_.network.connect(leader_->address);
  link_->start({.on_message = [this](SharedBytes message) { receive(message); },
                .on_close =
                    [this] {
                      // Hurry, or the leader will take a link that broke for a node that died.
                      if (accepted()) timer_->set(context_.loop.now() + kReconnect);
                      disconnect();
                    }});
  send(self_.hello);
}

void Uplink::disconnect() {
  link_.reset();
  beats_unheard_ = 0;
  accepted_in_ = 0;
}

void Uplink::beat() {
  const Duration period = heartbeat_period(self_.hello.role);
  timer_->set(context_.loop.now() + period);
  if (!registered_) register_self();
  if (++unanswered_ > kPatience / period) {
    unanswered_ = 0;
    disconnect();
    leader_mirror_.refresh();
  }
  if (!link_ && leader_) connect();
  send(Heartbeat{followed_.revision(), leaving_});
  beats_unheard_ += link_ != nullptr;
}

void Uplink::receive(const SharedBytes& message) {
  const auto decoded = decode<FromLeader>(message);
  if (!decoded) return disconnect();
  std::visit(Overloaded{[this](const Echo& echo) { hear(echo); }, handler_.on_quiesce}, *decoded);
}

void Uplink::hear(const Echo& echo) {
  unanswered_ = beats_unheard_ = 0;
  if (echo.behind) {
    handler_.on_behind();
    followed_.refresh();
  }
  if (!echo.registered) {
    accepted_in_ = 0;
    register_self();
  } else if (std::exchange(accepted_in_, echo.term) != echo.term) {
    handler_.on_accept();
  }
}

}  // namespace tercet::cluster
