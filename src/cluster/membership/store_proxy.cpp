#include "cluster/membership/store_proxy.h"

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/overloaded.h"

namespace tercet::cluster {
namespace {

constexpr unsigned kMaxUnderWay = 8;
// After so long in the queue, a call is failed. The host will ask again.
constexpr Duration kLongestWait = 2s;
// An etcd that is down refuses at once, and would be asked without end.
constexpr Duration kRestAfterFailure = 50ms;

// Each is several times what an honest host needs.
constexpr size_t kMaxSessions = 2;
constexpr size_t kMaxStrangers = 1024;
constexpr size_t kMaxWaiting = 64;
constexpr size_t kMaxWatches = 8;
constexpr size_t kMaxCallSize = 512 << 10;
constexpr size_t kMaxProxyBacklog = 16 << 20;
constexpr uint32_t kReadsPerSecond = 100;
constexpr uint32_t kWritesPerSecond = 10;

constexpr Duration kComplaintGap = 1s;

// A host that does not read is sent no more, and its link is closed when it next speaks.
void send(Link& link, uint64_t number, FromProxy::Body body) {
  if (link.backlog() <= kMaxProxyBacklog) link.send(encode(FromProxy{number, std::move(body)}));
}

}  // namespace

StoreProxy::StoreProxy(Context context)
    : context_(std::move(context)), rest_(context_.loop.make_timer([this] {
        for (const Task& fail_call : std::exchange(resting_, {})) fail_call();
      })) {}

void StoreProxy::accept(std::unique_ptr<Link> link) {
  if (strangers_.size() == kMaxStrangers) strangers_.erase(strangers_.begin());
  const uint64_t number = ++accepted_;
  const auto greet = [this, number](const SharedBytes& message) {
    std::unique_ptr<Link> greeted = std::move(strangers_.extract(number).mapped());
    if (message.size() > kMaxCallSize) return;
    const auto first = decode_message<ToController>(message);
    const auto* hello = first ? std::get_if<ProxyHello>(&*first) : nullptr;
    if (hello) serve(std::move(greeted), *hello);
  };
  link->start({.on_message = greet, .on_close = [this, number] { strangers_.erase(number); }});
  strangers_[number] = std::move(link);
}

void StoreProxy::serve(std::unique_ptr<Link> link, const ProxyHello& hello) {
  if (!check_name("host", hello.host) || !link->peer_may_be(the_node(Role::kHost, hello.host)))
    return;
  const HostId host{hello.host};
  if (hello.format != kLinkFormat) {
    refuse(host, fmt::format("it speaks format {} and this node {}: run the same release",
                             hello.format, kLinkFormat));
    return;
  }
  const HostRights rights(host, link->peer());
  const auto session = std::make_shared<Session>(Session{std::move(link), rights});
  session->link->start({.on_message = [this, weak = std::weak_ptr(session)](
                                          SharedBytes message) { receive(weak.lock(), message); },
                        .on_close = [this, self = session.get()] { close(*self); }});
  auto& sessions = account_of(host).sessions;
  if (sessions.size() == kMaxSessions) sessions.pop_front();
  sessions.push_back(session);
  if (accounts_.size() < 2 * crowd_) return send(*session->link, 0, Crowd{crowd_});
  crowd_ = accounts_.size();
  broadcast(Crowd{crowd_});
}

void StoreProxy::broadcast(const FromProxy::Body& body) {
  for (const auto& [host, account] : accounts_) {
    for (const std::shared_ptr<Session>& session : account.sessions) send(*session->link, 0, body);
  }
}

StoreProxy::Account& StoreProxy::account_of(const HostId& host) {
  if (const auto found = accounts_.find(host); found != accounts_.end()) return found->second;
  return accounts_
      .emplace(host, Account{{}, TokenBucket(kReadsPerSecond), TokenBucket(kWritesPerSecond)})
      .first->second;
}

void StoreProxy::close(Session& session) {
  auto& sessions = account_of(session.rights.host()).sessions;
  sessions.erase(std::ranges::find(sessions, &session, &std::shared_ptr<Session>::get));
}

void StoreProxy::receive(const std::shared_ptr<Session>& session, const SharedBytes& message) {
  if (message.size() > kMaxCallSize || session->link->backlog() > kMaxProxyBacklog ||
      session->waiting.size() == kMaxWaiting || session->watches.size() > kMaxWatches) {
    return close(*session);
  }
  auto call = decode_message<ToProxy>(message);
  if (!call) return close(*session);
  const uint64_t number = call->number;
  if (const auto* list = std::get_if<ListCall>(&call->body);
      list && session->rights.may_follow(list->prefix) &&
      list->prefix != session->rights.own_prefix()) {
    return join_shared_listing(session, number, list->prefix);
  }
  std::visit(Overloaded{[&](const ProxyPing& ping) { send(*session->link, number, ping); },
                        [&](const WatchCall& watch) { follow(*session, number, watch); },
                        [&](const WatchEnd&) { session->watches.erase(number); },
                        [&](const auto&) {
                          if (session->waiting.empty()) turns_.push_back(session);
                          session->waiting.push_back({std::move(*call), context_.loop.now()});
                          take_turns();
                        }},
             call->body);
}

void StoreProxy::follow(Session& session, uint64_t number, const WatchCall& call) {
  const HostId& host = session.rights.host();
  if (!session.rights.may_follow(call.prefix)) {
    return send(*session.link, number, refuse(host, "it may not follow that"));
  }
  const auto end = [&session, number] {
    send(*session.link, number, WatchEnd{});
    session.watches.erase(number);
  };
  if (!account_of(host).reads.take(context_.loop.now())) return end();
  // Nothing may follow changes that were left out.
  const auto pass_on = [&session, number,
                        has_gap = false](std::vector<Store::Item> changes) mutable {
    if (has_gap) return;
    has_gap = session.link->backlog() > kMaxProxyBacklog;
    session.link->send(encode(FromProxy{
        number, has_gap ? FromProxy::Body(WatchEnd{}) : WatchChanges{std::move(changes)}}));
  };
  session.watches[number] = watch_for(call.prefix).follow(call.prefix, call.after, {pass_on, end});
  if (!session.watches[number]) end();
}

SharedWatch& StoreProxy::watch_for(const std::string& prefix) {
  const std::string& whole =
      prefix.starts_with(keys::kReplicaConfigs) ? keys::kReplicaConfigs : prefix;
  return shared_watches_.try_emplace(whole, context_.store, whole).first->second;
}

void StoreProxy::join_shared_listing(const std::shared_ptr<Session>& session, uint64_t number,
                                     const std::string& prefix) {
  const HostId& host = session->rights.host();
  if (!account_of(host).reads.take(context_.loop.now()))
    return send(*session->link, number, refuse(host, "it reads too often"));
  shared_listings_[prefix].next.emplace_back(
      [weak = std::weak_ptr(session), number](FromProxy::Body body) {
        if (const std::shared_ptr<Session> asker = weak.lock())
          send(*asker->link, number, std::move(body));
      });
  start_shared_listing(prefix);
}

void StoreProxy::start_shared_listing(const std::string& prefix) {
  SharedListing& shared = shared_listings_[prefix];
  if (shared.next.empty() || std::exchange(shared.is_under_way, true)) return;
  const Answer answer_all = [this, prefix,
                             askers = std::exchange(shared.next, {})](const FromProxy::Body& body) {
    for (const Answer& answer : askers) answer(body);
    shared_listings_[prefix].is_under_way = false;
    start_shared_listing(prefix);
  };
  list(prefix, answer_all, [this, prefix, answer_all](const Store::Listing& listing) {
    watch_for(prefix).open(listing.revision);
    answer_all(listing);
  });
}

// A refusal ends its turn at once, from inside this loop.
void StoreProxy::take_turns() {
  if (std::exchange(is_taking_turns_, true)) return;
  while (under_way_ < kMaxUnderWay && !turns_.empty()) {
    const std::shared_ptr<Session> session = turns_.front().lock();
    turns_.pop_front();
    if (!session) continue;
    ++under_way_;
    const Waiting next = std::move(session->waiting.front());
    const Answer answer = [this, weak = std::weak_ptr(session),
                           number = next.call.number](FromProxy::Body body) {
      if (const std::shared_ptr<Session> asker = weak.lock()) {
        send(*asker->link, number, std::move(body));
        asker->waiting.pop_front();
        if (!asker->waiting.empty()) turns_.push_back(asker);
      }
      --under_way_;
      take_turns();
    };
    if (context_.loop.now() - next.since > kLongestWait) {
      answer(CallFailure{"etcd is slow"});
    } else if (const auto* list = std::get_if<ListCall>(&next.call.body)) {
      carry_out(session->rights, *list, answer);
    } else {
      carry_out(session->rights, std::get<Store::Transaction>(next.call.body), answer);
    }
  }
  is_taking_turns_ = false;
}

void StoreProxy::carry_out(const HostRights& rights, const ListCall& call, const Answer& answer) {
  const std::string& prefix = call.prefix;
  const bool whole = rights.may_follow(prefix);
  if (!whole && !rights.may_read_key(prefix)) {
    return answer(refuse(rights.host(), "it may not read that"));
  }
  if (!account_of(rights.host()).reads.take(context_.loop.now())) {
    return answer(refuse(rights.host(), "it reads too often"));
  }
  list(prefix, answer, [this, prefix, whole, answer](Store::Listing listing) {
    if (whole) {
      watch_for(prefix).open(listing.revision);
    } else {
      std::erase_if(listing.items, [&](const Store::Item& item) { return item.key != prefix; });
    }
    answer(std::move(listing));
  });
}

void StoreProxy::carry_out(const HostRights& rights, const Store::Transaction& transaction,
                           const Answer& answer) {
  if (!account_of(rights.host()).writes.take(context_.loop.now())) {
    return answer(refuse(rights.host(), "it writes too often"));
  }
  list(rights.own_prefix(), answer, [this, rights, transaction, answer](const Store::Listing& own) {
    if (const Result<> allowed = rights.check(transaction, own); !allowed) {
      return answer(refuse(rights.host(), allowed.error().message));
    }
    context_.store.commit(transaction, lifetime_.guard([answer](const Result<Store::Outcome>& got) {
      answer(got ? FromProxy::Body(*got) : CallFailure{got.error().message});
    }));
  });
}

// Only a failure goes to `answer`.
void StoreProxy::list(const std::string& prefix, const Answer& answer,
                      std::function<void(Store::Listing)> done) {
  context_.store.list(
      prefix, lifetime_.guard([this, answer, done = std::move(done)](Result<Store::Listing> got) {
        if (got) return done(std::move(*got));
        if (resting_.empty()) rest_->set(context_.loop.now() + kRestAfterFailure);
        resting_.push_back(std::bind_front(answer, CallFailure{got.error().message}));
      }));
}

CallFailure StoreProxy::refuse(const HostId& host, const std::string& reason) {
  const RealTime now = context_.loop.now();
  if (RealTime& next = account_of(host).next_complaint; now >= next) {
    next = now + kComplaintGap;
    context_.log(fmt::format("refused a call of {} to etcd: {}", host, reason));
  }
  return {reason, /*is_refusal=*/true};
}

}  // namespace tercet::cluster
