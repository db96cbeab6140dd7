#include "cluster/membership/remote_store.h"

#include <algorithm>

#include "cluster/records/messages.h"
#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::cluster {
namespace {

constexpr Duration kPingPeriod = 500ms;
// Patience grows, because when a fleet starts, the controllers are slow with its handshakes, and to
// dial again would add to them.
constexpr unsigned kLeastPatience = 2;
constexpr unsigned kMostPatience = 16;
// Hosts that have nothing to ask do not all move to a new leader at once, for it has a failover to
// attend to. It tells them of any change meanwhile.
constexpr Duration kMoveSpreadPerHost = 8ms;

template <class T>
Result<T> expect(FromProxy::Body answer) {
  if (T* wanted = std::get_if<T>(&answer)) return std::move(*wanted);
  const auto* failure = std::get_if<CallFailure>(&answer);
  return fail("{}", failure ? failure->reason : "the proxy's answer makes no sense");
}

}  // namespace

class RemoteStore::RemoteWatch final : public Watch {
 public:
  RemoteWatch(RemoteStore& store, uint64_t number) : store_(store), number_(number) {}
  ~RemoteWatch() override {
    const auto entry = store_.watches_.extract(number_);
    if (entry && !entry.mapped().is_orphan)
      store_.link_->send(encode(ToProxy{number_, WatchEnd{}}));
  }

 private:
  RemoteStore& store_;
  const uint64_t number_;
};

RemoteStore::RemoteStore(Loop& loop, Network& network, std::string host,
                         std::vector<Address> proxies)
    : loop_(loop),
      network_(network),
      host_(std::move(host)),
      given_(std::move(proxies)),
      patience_(kLeastPatience),
      pulse_(loop.make_timer([this] { check_pulse(); })),
      move_(loop.make_timer([this] {
        is_moving_ = false;
        if (!leader_.empty() && address_ != leader_) connect(leader_);
        break_orphans();
      })) {
  TERCET_CHECK(!given_.empty());
}

Context RemoteStore::context(Network& network, Task on_rollback) {
  Context context{loop_, network, *this};
  context.on_rollback = on_rollback_ = std::move(on_rollback);
  context.on_controllers = [this](std::vector<Address> all) { controllers_ = std::move(all); };
  context.on_leader = std::bind_front(&RemoteStore::prefer, this);
  return context;
}

void RemoteStore::list(const std::string& prefix, std::function<void(Result<Listing>)> done) {
  call(ListCall{prefix}, [done = std::move(done)](FromProxy::Body answer, bool) {
    done(expect<Listing>(std::move(answer)));
  });
}

// If the conditions of a repeat fail, that may be the work of its first copy.
void RemoteStore::commit(Transaction transaction, std::function<void(Result<Outcome>)> done) {
  call(std::move(transaction), [done = std::move(done)](FromProxy::Body answer, bool was_repeated) {
    const Result<Outcome> outcome = expect<Outcome>(std::move(answer));
    const bool doubtful = was_repeated && outcome && !outcome->committed;
    done(doubtful ? fail("a proxy was lost, and the outcome is not known") : outcome);
  });
}

std::unique_ptr<Store::Watch> RemoteStore::watch(const std::string& prefix, Revision after,
                                                 WatchHandler handler) {
  const uint64_t number = ++last_number_;
  watches_[number] = {std::make_shared<WatchHandler>(std::move(handler)), !link_};
  link_ ? link_->send(encode(ToProxy{number, WatchCall{prefix, after}})) : move_soon();
  return std::make_unique<RemoteWatch>(*this, number);
}

void RemoteStore::call(ToProxy::Body body, decltype(Call::done) done) {
  const uint64_t number = ++last_number_;
  if (calls_.empty()) pulse_->set(loop_.now() + kPingPeriod);
  Call& made = calls_[number] = {encode(ToProxy{number, std::move(body)}), std::move(done)};
  if (!leader_.empty() && address_ != leader_) return connect(leader_);
  if (!link_) return connect(candidates().at(next_candidate_ % candidates().size()));
  ++made.links;
  link_->send(made.message);
}

// The present proxy may have gone with the last leader's machine, and would never say so. That
// holds even at the new leader's own address, where the link may be to its predecessor.
void RemoteStore::prefer(const Address& leader, Revision term) {
  leader_ = leader;
  const bool is_new = std::exchange(term_, term) != term;
  if (address_ != leader) return calls_.empty() ? move_soon() : connect(leader);
  if (is_new) call(ProxyPing{}, [](const FromProxy::Body&, bool) {});
}

std::vector<Address> RemoteStore::candidates() const {
  std::vector<Address> all = controllers_;
  for (const Address& address : given_) {
    if (std::ranges::count(all, address) == 0) all.push_back(address);
  }
  return all;
}

void RemoteStore::connect(Address address) {
  disconnect();
  address_ = std::move(address);
  link_ = network_.connect(address_, [](const NodeIdentity& peer) {
    return peer.role == Role::kController || peer.role == Role::kGateway;
  });
  link_->start({.on_message = [this](SharedBytes message) { receive(message); },
                .on_close = [this] { try_next(); }});
  link_->send(encode(ToController(ProxyHello{.host = host_})));
  for (auto& [number, waiting] : calls_) {
    ++waiting.links;
    link_->send(waiting.message);
  }
}

void RemoteStore::disconnect() {
  link_.reset();
  address_.clear();
  is_answered_ = false;
  unanswered_pings_ = 0;
  for (auto& [number, subscription] : watches_) subscription.is_orphan = true;
  if (!watches_.empty()) move_soon();
}

// A call fails once every proxy has had its turn.
void RemoteStore::try_next() {
  if (address_ == leader_) leader_.clear();
  const std::vector<Address> all = candidates();
  next_candidate_ = std::ranges::find(all, address_) - all.begin() + 1;
  disconnect();
  std::vector<Call> failed;
  for (auto at = calls_.begin(); at != calls_.end();) {
    const auto entry = at++;
    if (entry->second.links >= all.size())
      failed.push_back(std::move(calls_.extract(entry).mapped()));
  }
  if (!calls_.empty()) connect(leader_.empty() ? all[next_candidate_ % all.size()] : leader_);
  for (const Call& each : failed) each.done(CallFailure{"no controller or gateway answers"}, false);
}

// Counting pings, not time, discounts this host's own pauses.
void RemoteStore::check_pulse() {
  if (calls_.empty()) return;
  pulse_->set(loop_.now() + kPingPeriod);
  const bool is_only_busy = address_ == leader_ && link_->is_acknowledged();
  if (++unanswered_pings_ <= (is_only_busy ? kMostPatience : patience_))
    return link_->send(encode(ToProxy{0, ProxyPing{}}));
  patience_ = std::min(2 * patience_, kMostPatience);
  try_next();
}

void RemoteStore::receive(const SharedBytes& message) {
  auto decoded = decode<FromProxy>(message);
  if (!decoded) return try_next();
  unanswered_pings_ = 0;
  patience_ = kLeastPatience;
  if (!std::exchange(is_answered_, true)) break_orphans();
  auto& [number, body] = *decoded;
  if (const auto* crowd = std::get_if<Crowd>(&body)) crowd_ = std::max(crowd_, crowd->hosts);
  if (std::holds_alternative<RolledBack>(body)) return on_rollback_();
  if (calls_.contains(number)) return finish(number, std::move(body));

  const auto watch = watches_.find(number);
  if (watch == watches_.end()) return;
  auto* changes = std::get_if<WatchChanges>(&body);
  if (!changes) return end_watch(number);
  const std::shared_ptr<WatchHandler> handler = watch->second.handler;
  handler->on_changes(std::move(changes->items));
}

// A proxy may be cut off from etcd. If it leads, it will not for long.
void RemoteStore::finish(uint64_t number, FromProxy::Body answer) {
  const Call finished = std::move(calls_.extract(number).mapped());
  const auto* failure = std::get_if<CallFailure>(&answer);
  if (failure && !failure->is_refusal && address_ != leader_) try_next();
  finished.done(std::move(answer), finished.links > 1);
}

void RemoteStore::end_watch(uint64_t number) {
  if (const auto entry = watches_.extract(number)) entry.mapped().handler->on_broken();
}

void RemoteStore::move_soon() {
  if (std::exchange(is_moving_, true)) return;
  const Duration spread = crowd_ * kMoveSpreadPerHost;
  move_->set(loop_.now() + Duration(checksum(loop_.random_bytes(8)) % spread.count()));
}

// They are not taken up again, because only a listing shows whether etcd has gone back in time.
void RemoteStore::break_orphans() {
  std::vector<uint64_t> orphans;
  for (const auto& [number, subscription] : watches_) {
    if (subscription.is_orphan) orphans.push_back(number);
  }
  for (const uint64_t number : orphans) end_watch(number);
}

}  // namespace tercet::cluster
