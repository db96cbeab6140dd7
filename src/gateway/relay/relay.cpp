#include "gateway/relay/relay.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/exchange/siblings.h"
#include "common/model/format3_checked_key.h"
#include "common/model/token_mark.h"

namespace tercet::gateway {
namespace {

constexpr size_t kMaxHeldOfGuest = 16 << 20;
constexpr size_t kMaxHeld = 128 << 20;
constexpr Duration kBusyReviewPeriod = 20ms;
constexpr Duration kIdleReviewPeriod = 1s;
constexpr Duration kWatchfulFor = 10s;
constexpr Duration kUnusedLinkLife = 10min;
// For the others to hear that we are leaving, and for what they had sent by then to arrive.
constexpr Duration kNotice = 100ms;
// A batch is in the order of its connections. Those of other gateways follow the owner's own.
constexpr int kTagShift = 48;

size_t cost_of(const Bytes& input) { return input.size() + 128; }

}  // namespace

Relay::Relay(Loop& loop, Network& network, const std::string& id, Duration allowance,
             Intake& intake, Handler handler)
    : loop_(loop),
      network_(network),
      connection_tag_((checksum(id) | 1) << kTagShift),
      allowance_(allowance),
      intake_(intake),
      handler_(std::move(handler)),
      listener_(loop, allowance, std::bind_front(&Relay::take, this),
                std::bind_front(&Relay::withdraw, this), handler_.news_of,
                [this](GuestId guest) {
                  const Owner owner = handler_.find(guest).value_or(Owner{});
                  return RelayListener::Terms{owner.bandwidth_mib};
                }),
      uploads_(loop, handler_.admits, std::bind_front(&Relay::take_admitted, this)),
      timer_(loop.make_timer([this] { review(); })) {}

Result<Address> Relay::listen(const Address& address, std::string url) {
  return listener_.listen(network_, address, std::move(url));
}

void Relay::pass_on(GuestId guest, Epoch ended, const ClientInput& input, Await await,
                    Respond respond, Arrival arrival) {
  if (arrival.time == RealTime::max()) arrival.time = loop_.now();
  Errand errand{guest, await, arrival, ended, ended, std::move(respond)};
  // An epoch ends in the middle of a change to the routes, and a guest that is local is not here
  // only when it has just lost its epoch. In both cases find() is not to be believed yet.
  const std::optional<Owner> owner = ended == Epoch{} ? handler_.find(guest) : std::nullopt;
  if (owner && owner->is_local) errand.submit_after = owner->epoch;
  if (!owner || held_.contains(guest) || !dispatch(errand, input)) hold(std::move(errand), input);
}

void Relay::take(const PassedRequest& request, AcceptedToken token, Respond respond) {
  ++counters_.taken;
  note_activity();
  if (request.await == Await::kClaimedReply)
    return take_in_turn(request, token, std::move(respond));
  intake_.offer(request.guest, {request.connection, request.request}, request.input,
                std::move(respond),
                [this, kept = request, token](const ClientInput& input, Respond in_turn) mutable {
                  kept.input = input;
                  take_in_turn(kept, token, std::move(in_turn));
                });
}

void Relay::take_in_turn(const PassedRequest& request, AcceptedToken token, Respond respond) {
  const bool is_sibling = token.mark == kSiblingToken;
  if (!uploads_.has_one_ahead_of(request) &&
      handler_.admits(request.guest, size_of(request.input), loop_.now() - request.due)) {
    return take_admitted(request, token, std::move(respond));
  }
  // A sibling's call could not wait that long: see kLongestWayToASibling.
  const std::optional<Owner> owner = handler_.find(request.guest);
  if (!owner || is_sibling)
    return respond({.verdict = Verdict::kRateLimited, .reason = UploadLines::kOverAllowance});
  uploads_.add(request, token, owner->bandwidth_mib, std::move(respond));
}

void Relay::take_admitted(const PassedRequest& request, AcceptedToken token, Respond respond) {
  // Of two gateways that disagree about the token, the one that has heard more is right.
  const std::optional<Owner> known = token.mark == 0 ? std::nullopt : handler_.find(request.guest);
  // But the mark stays on a key that lacks its token, so that the guest's frontend refuses it.
  // And on a sibling's call, whose reply must wait for the archive.
  const bool needs_mark = token.mark == kSiblingToken || (is_mark_of_a_token(token.mark) &&
                                                          CheckedKey::lacks_token(request.input));
  if (known && known->version < token.version && !needs_mark &&
      !handler_.accepts(request.guest, token.mark))
    token.mark = kNewerToken;
  Errand errand{.guest = request.guest,
                .await = request.await,
                .arrival = {.connection = request.connection,
                            .time = request.due,
                            .request = request.request,
                            .token = token.mark},
                .pass_after = request.epoch,
                .respond = std::move(respond)};
  if (held_.contains(request.guest) || !dispatch(errand, request.input)) {
    hold(std::move(errand), request.input);
  }
}

bool Relay::dispatch(Errand& errand, const ClientInput& input) {
  const std::optional<Owner> owner = handler_.find(errand.guest);
  if (!owner) {
    // Only another gateway can know of a guest before we do.
    if (errand.pass_after > errand.submit_after) return false;
    errand.respond({.verdict = Verdict::kUnavailable, .reason = "the guest has stopped"});
    return true;
  }
  const uint64_t token = errand.arrival.token;
  // A request that no gateway has checked still has its token, for the frontend to check.
  const bool is_accepted = token == kNewerToken || handler_.accepts(errand.guest, token);
  if (!is_accepted && token != kNoToken) {
    errand.respond({.verdict = Verdict::kUnavailable, .reason = kTokenHasChanged});
    return true;
  }
  if (token == kSiblingToken && errand.arrival.time < loop_.now() - kLongestWayToASibling &&
      !input.is_file_order) {
    errand.respond({.verdict = Verdict::kUnavailable, .reason = "it was too long on its way"});
    return true;
  }
  if (owner->is_local) {
    if (owner->epoch <= errand.submit_after) return false;
    handler_.submit(errand.guest, input, errand.await, std::move(errand.respond), errand.arrival);
    return true;
  }
  if (owner->address.empty() || owner->epoch <= errand.pass_after) return false;
  note_activity();
  RelayPeer& peer = peer_at(owner->address);
  if (!peer.prepare()) return false;
  peer.pass_on({.guest = errand.guest,
                .epoch = owner->epoch,
                .connection = tagged(errand.arrival.connection),
                .request = errand.arrival.request,
                .due = errand.arrival.time,
                .await = errand.await,
                .input = input},
               {token, is_accepted ? owner->version : 0}, owner->bandwidth_mib,
               std::move(errand.respond));
  return true;
}

void Relay::hold(Errand errand, const ClientInput& input) {
  Bytes encoded = encode(input);
  const size_t cost = cost_of(encoded);
  HeldOfGuest& held = held_[errand.guest];
  if (held.errands.empty()) review_soon();
  if ((held.bytes > 0 && held.bytes + cost > kMaxHeldOfGuest) || held_bytes_ + cost > kMaxHeld) {
    return errand.respond({.verdict = Verdict::kUnavailable,
                           .reason = "too many requests are waiting for the guest's gateway"});
  }
  held.bytes += cost;
  held_bytes_ += cost;
  held.errands.push_back({std::move(errand), std::move(encoded), loop_.now() + kPatience});
}

void Relay::withdraw(const Withdrawal& withdrawal) {
  intake_.withdraw(withdrawal);
  handler_.withdraw(withdrawal);
  uploads_.withdraw(withdrawal);
  if (const auto held = held_.find(withdrawal.guest); held != held_.end()) {
    for (HeldErrand& each : std::exchange(held->second.errands, {})) {
      if (!withdrawal.covers(each.errand.arrival)) {
        held->second.errands.push_back(std::move(each));
        continue;
      }
      held->second.bytes -= cost_of(each.input);
      held_bytes_ -= cost_of(each.input);
      each.errand.respond({.verdict = Verdict::kUnavailable, .reason = kClientHasGone});
    }
  }
  Withdrawal passed = withdrawal;
  for (Withdrawal::Name& name : passed.names) name.connection = tagged(name.connection);
  std::ranges::sort(passed.names);
  for (auto& [address, peer] : peers_) peer.withdraw(passed);
}

bool Relay::inquire(ByteView address, const CallId& call, HearCallNews hear) {
  note_activity();
  return peer_at(address).inquire(call, std::move(hear));
}

uint64_t Relay::tagged(uint64_t connection) const {
  return connection >> kTagShift ? connection : connection | connection_tag_;
}

RelayPeer& Relay::peer_at(ByteView address) {
  if (const auto found = peers_.find(address); found != peers_.end()) return found->second;
  return peers_
      .try_emplace(Address(address), loop_, network_, Address(address), allowance_, counters_,
                   [this] { review_soon(); })
      .first->second;
}

void Relay::drain(Task drained) {
  listener_.announce_leaving();
  drained_ = std::move(drained);
  drain_from_ = loop_.now() + (listener_.has_links() ? kNotice : 0ns);
  review_soon();
}

void Relay::note_activity() {
  if (std::exchange(active_at_, loop_.now())) return;
  if (handler_.set_watchful) handler_.set_watchful(true);
  review_soon();
}

void Relay::review_soon() { timer_->set(loop_.now()); }

void Relay::review() {
  const RealTime now = loop_.now();
  const bool has_superseded = give_up_superseded();
  const bool is_busy = !held_.empty() || drained_ || has_superseded;
  if (is_busy || active_at_ || !peers_.empty()) {
    timer_->set(now + (is_busy ? kBusyReviewPeriod : kIdleReviewPeriod));
  }
  for (auto next = held_.begin(); next != held_.end();) {
    review_held(next->second, now);
    next = next->second.errands.empty() ? held_.erase(next) : std::next(next);
  }
  std::erase_if(peers_, [now](const auto& each) {
    return !each.second.awaits_answers() && now - each.second.last_wanted() > kUnusedLinkLife;
  });
  if (active_at_ && now - *active_at_ > kWatchfulFor && is_idle()) {
    active_at_.reset();
    if (handler_.set_watchful) handler_.set_watchful(false);
  }
  // Deferred, so that the last answers are written first.
  if (drained_ && now >= drain_from_ && is_idle()) loop_.defer(std::exchange(drained_, nullptr));
}

bool Relay::give_up_superseded() {
  const auto epoch_of = [this](GuestId guest) {
    const std::optional<Owner> owner = handler_.find(guest);
    return owner ? owner->epoch : Epoch{};
  };
  bool has_more = false;
  for (auto& [address, peer] : peers_) has_more |= peer.give_up_superseded(epoch_of);
  return has_more;
}

// Those that come back from submit() join the end of the line, and wait for the next review.
void Relay::review_held(HeldOfGuest& held, RealTime now) {
  for (size_t left = held.errands.size(); left > 0; --left) {
    HeldErrand& first = held.errands.front();
    if (!dispatch(first.errand, decode<ClientInput>(first.input).value())) {
      if (now < first.until) return;
      first.errand.respond(
          {.verdict = Verdict::kUnavailable, .reason = "the guest cannot take requests just now"});
    }
    held.bytes -= cost_of(first.input);
    held_bytes_ -= cost_of(first.input);
    held.errands.pop_front();
  }
}

bool Relay::is_idle() const {
  return held_.empty() && !listener_.owes_answers() &&
         std::ranges::none_of(peers_,
                              [](const auto& each) { return each.second.awaits_answers(); });
}

}  // namespace tercet::gateway
