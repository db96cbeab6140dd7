#include "platform/loop/resolver.h"

#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <optional>

namespace tercet::net {
namespace {

constexpr size_t kMaxPreferred = 4096;
constexpr size_t kMaxLastAnswers = 16'384;

void put_first(const Endpoint& wanted, std::vector<Endpoint>& all) {
  std::stable_partition(all.begin(), all.end(), [&](const Endpoint& each) {
    return each.size == wanted.size && std::memcmp(each.get(), wanted.get(), each.size) == 0;
  });
}

void set_port(Endpoint& endpoint, uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  const in_port_t bytes = htons(port);
  std::memcpy(reinterpret_cast<char*>(&endpoint.storage) + offsetof(sockaddr_in, sin_port), &bytes,
              sizeof bytes);
}

}  // namespace

// It lasts until all of its threads have returned, and serves whoever asks meanwhile.
struct Resolver::LookUp {
  std::vector<Waiter> waiters;
  std::optional<NameAnswer> answer;
  bool is_urgent = false;
  bool is_remembered = false;
  int servers_asked = 0;
  std::vector<unsigned*> spares;  // The counts that its further threads are in.
  RealTime patient_until;
  std::unique_ptr<Timer> next_server;
  std::unique_ptr<Timer> patience;

  bool is_resolved() const { return answer && answer->endpoints; }
};

Resolver::Resolver(Loop& loop, Ask ask) : loop_(loop), ask_(std::move(ask)) {}

Resolver::~Resolver() = default;

void Resolver::resolve(const HostPort& where, Priority priority, Done done) {
  wait({where, priority, /*remembers=*/true, std::move(done)});
}

void Resolver::look_up(const HostPort& where, Done done) {
  wait({where, Priority::kOrdinary, /*remembers=*/false, std::move(done)});
}

void Resolver::prefer(const Address& name, const Endpoint& endpoint) {
  if (preferred_.size() == kMaxPreferred) preferred_.clear();
  preferred_[name] = endpoint;
}

void Resolver::abandon() {
  look_ups_.clear();
  urgent_spares_in_use_ = other_spares_in_use_ = 0;
}

void Resolver::wait(Waiter waiter) {
  const std::string host = waiter.where.host;
  std::unique_ptr<LookUp>& place = look_ups_[host];
  if (!place) place = std::make_unique<LookUp>(LookUp{.patient_until = loop_.now() + kPatience});
  LookUp& look_up = *place;
  look_up.is_urgent |= waiter.priority == Priority::kUrgent;
  look_up.is_remembered |= waiter.remembers;
  look_up.waiters.push_back(std::move(waiter));
  if (look_up.servers_asked == 0) {
    look_up.next_server = loop_.make_timer([=, this, &look_up] { ask_next_server(host, look_up); });
    look_up.patience = loop_.make_timer([this, &look_up] { stop_waiting(look_up); });
    ask_next_server(host, look_up);
  }
  look_up.patience->set(look_up.answer ? loop_.now() : look_up.patient_until);
}

void Resolver::ask_next_server(const std::string& host, LookUp& look_up) {
  if (look_up.servers_asked + 1 < kMostNameServers)
    look_up.next_server->set(loop_.now() + kBetweenServers);
  if (look_up.servers_asked > 0) {
    unsigned& in_use = look_up.is_urgent ? urgent_spares_in_use_ : other_spares_in_use_;
    if (in_use == kSpareThreads) return look_up.next_server->set(loop_.now() + kBetweenServers);
    ++in_use;
    look_up.spares.push_back(&in_use);
  }
  const int first = look_up.servers_asked++;
  ask_({host, 0}, first, std::bind_front(&Resolver::take_answer, this, host, first));
}

// Only the look-up in resolv.conf's own order may fail a name: a later server may be a public one,
// which knows no private names. That look-up goes on to the other servers by itself.
void Resolver::take_answer(const std::string& host, int first, NameAnswer answer) {
  LookUp& look_up = *look_ups_.at(host);
  const bool had_answer = look_up.answer.has_value();
  if (!look_up.is_resolved() && (answer.endpoints || first == 0)) {
    if (answer.is_denial) last_answers_.erase(host);
    if (answer.endpoints && look_up.is_remembered) remember(host, answer.endpoints);
    look_up.answer = std::move(answer);
    look_up.next_server->cancel();
  }
  // The thread that brings the answer counts as the name's own, and any other as a spare.
  if (had_answer || !look_up.answer) {
    --*look_up.spares.back();
    look_up.spares.pop_back();
  }
  const bool has_ended = look_up.answer && look_up.spares.empty();
  const auto outlives_waiters =
      has_ended ? look_ups_.extract(host) : decltype(look_ups_)::node_type{};
  if (look_up.answer) stop_waiting(look_up);
}

void Resolver::remember(const std::string& host, const Endpoints& endpoints) {
  last_answers_[host] = {endpoints, loop_.now()};
  if (last_answers_.size() <= kMaxLastAnswers) return;
  last_answers_.erase(std::ranges::min_element(last_answers_, {},
                                               [](const auto& each) { return each.second.when; }));
}

// Tells those for whom there is something to tell.
void Resolver::stop_waiting(LookUp& look_up) {
  for (Waiter& waiter : std::exchange(look_up.waiters, {})) {
    if (const Endpoints* last = look_up.is_resolved() ? nullptr : last_answer_for(waiter)) {
      tell(waiter, *last);
    } else if (look_up.answer) {
      tell(waiter, look_up.answer->endpoints);
    } else {
      look_up.waiters.push_back(std::move(waiter));
    }
  }
}

const Endpoints* Resolver::last_answer_for(const Waiter& waiter) const {
  const auto last = last_answers_.find(waiter.where.host);
  if (!waiter.remembers || last == last_answers_.end()) return nullptr;
  const bool is_recent = loop_.now() - last->second.when < kOldestAnswer;
  return is_recent || waiter.priority == Priority::kUrgent ? &last->second.endpoints : nullptr;
}

void Resolver::tell(const Waiter& waiter, Endpoints endpoints) const {
  if (endpoints) {
    for (Endpoint& each : *endpoints) set_port(each, waiter.where.port);
    const auto preferred = preferred_.find(waiter.where.address());
    if (preferred != preferred_.end()) put_first(preferred->second, *endpoints);
  }
  waiter.done(endpoints);
}

}  // namespace tercet::net
