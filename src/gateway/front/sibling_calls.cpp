#include "gateway/front/sibling_calls.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/exchange/problems.h"
#include "common/exchange/siblings.h"
#include "common/exchange/unsent_call.h"
#include "common/exchange/untrusted_url.h"
#include "common/model/caller_identity.h"
#include "common/model/shard_choice.h"
#include "common/model/token_mark.h"
#include "gateway/front/call_repeats.h"
#include "gateway/front/client_origin.h"
#include "gateway/front/guest_prefix.h"
#include "gateway/front/idempotency_key.h"
#include "gateway/front/outbound_caller.h"
#include "gateway/front/result_headers.h"
#include "platform/http/headers.h"

namespace tercet::front {

// One call in one epoch. It destroys itself in end() or drop(), so nothing may follow those.
class SiblingCalls::SiblingCall {
 public:
  SiblingCall(SiblingCalls& owner, const GuestSpec& caller, std::string callee,
              gateway::CallHandler handler)
      : owner_(owner),
        guest_(caller.id),
        is_caller_restored_(caller.archive.value.restored_as != RestoredAs::kNothing),
        tenant_(caller.tenant),
        shard_(caller.shard.value),
        callee_(std::move(callee)),
        handler_(std::move(handler)),
        may_have_arrived_(handler_.inherited) {}

  void start(std::list<SiblingCall>::iterator place, const GuestSpec& caller, const Call& call) {
    place_ = place;
    const Request& request = call.request;
    const auto own_key = http::find_header(request.headers, "idempotency-key");
    has_own_key_ = own_key.has_value();
    Bytes scratch = as_uuid7(call.key);
    const Result<ByteView> key =
        own_key ? parse_idempotency_key(*own_key, scratch) : ByteView(scratch);
    if (!key) return after(0ns, [this, why = key.error().message] { end({.body = why}); });
    key_ = *key;
    Stamp made = stamp_of(as_uuid7(call.key));
    const ByteView first_sent = http::find_header(request.headers, kFirstSentHeader).value_or("");
    if (Stamp earlier = 0; absl::SimpleAtoi(Bytes(first_sent), &earlier) && earlier > 0) {
      made = std::min(made, earlier);
      may_have_arrived_ = is_later_attempt_ = true;
    }
    made_ = WallTime(std::chrono::milliseconds(made));

    Bytes headers;
    http::append_header(headers, "Host", callee_ + ".tercet");
    http::append_header(headers, "Tercet-Caller", caller.name);
    http::append_end_to_end(headers, request.headers, [](const http::Header& header) {
      return header.is("host") || header.is(kCallerHeader) || header.is(kFirstSentHeader) ||
             header.is(kUntrustedUrlHeader) || is_client_origin(header) ||
             is_await_header(header.name);
    });
    Bytes target(net::split_url(request.target).target);
    if (!target.starts_with('/')) target.insert(0, "/");
    if (headers.size() + target.size() > kMaxHeaders)
      return after(0ns, [this] { end({.body = "the call's URL and headers are too long"}); });
    encoded_ = encode(Request{request.method, target, headers, request.body});

    timeout_ = std::clamp<Duration>(call.timeout - handler_.time_used, 0ns,
                                    OutboundCaller::kLongestTimeout);
    deadline_.set(due_ = owner_.loop_.now() + timeout_);
    // The gateway is in the middle of releasing an output.
    after(0ns, [this] { send_in_turn(); });
  }

 private:
  static constexpr Duration kFirstPause = 50ms;
  static constexpr Duration kLongestPause = 400ms;
  // A gateway hears of a new guest within this time.
  static constexpr Duration kPatienceForAName = 2s;
  // To fetch a reply again for which there was no room.
  static constexpr Duration kTimeToFetch = 3s;
  static constexpr Duration kLifeOfAStray = kLongestWayToASibling + 500ms;
  // A batch is in the order of its connections, and no client's has so high a number.
  static constexpr uint64_t kFirstConnection = uint64_t{1} << 47;

  bool has_epoch_ended() const { return handler_.record && handler_.record->has_ended(); }

  void after(Duration wait, Task task) {
    // The task may replace the timer.
    timer_ = owner_.loop_.make_timer(
        [this, task = std::move(task)] { owner_.loop_.defer(lifetime_.guard(task)); });
    timer_->set(owner_.loop_.now() + wait);
  }

  void send_in_turn() {
    CallTurns& turns = owner_.turns_;
    if (turns.take(guest_)) return send();
    const auto begin = [this, alive = lifetime_.observe(), &turns, guest = guest_] {
      alive.expired() ? turns.end(guest) : send();
    };
    turns.await(guest_, {begin, [] {}, timeout_});
  }

  void send() {
    has_turn_ = true;
    if (has_epoch_ended()) return drop();
    const Cluster& cluster = owner_.cluster_;
    if (!cluster.find) return end({.body = "only a guest on a cluster can call another"});
    if (handler_.is_current && !handler_.is_current())
      return send_again("the caller was recovering");
    // Another tenant's guest is as one that does not exist, in words and in time.
    Callee callee = cluster.find(callee_);
    const Request request = decode<Request>(encoded_).value();
    if (const GuestSpec* any = callee.spec; any && any->shard.value && any->tenant == tenant_) {
      const Result<std::string> name = choose_shard(*any, any->name == callee_, request.headers);
      if (!name) return end({.body = name.error().message});
      callee = cluster.find(*name);
      if (callee.spec && !are_of_one_service(*any, *callee.spec)) callee = {};
    }
    if (!callee.spec || callee.spec->tenant != tenant_) {
      obstacle_ = "this tenant has no guest named " + callee_;
      const RealTime now = owner_.clock_.now();
      if (!missing_since_) missing_since_ = now;
      // One that was sent the call, or was lost together with its caller, may yet be restored. It
      // is then the only witness.
      const bool awaits_restore = may_have_arrived_ && (sent_to_ || is_caller_restored_);
      if (awaits_restore || now - *missing_since_ < kPatienceForAName || !cluster.are_all_listed())
        return send_again(obstacle_);
      return give_up();
    }
    missing_since_.reset();
    // The shards of one service stand or fall together, and may need each other to start.
    if (is_unopened_shard(*callee.spec) &&
        !(shard_ && shard_->is_beside(*callee.spec->shard.value)))
      return send_again("the deployment of " + callee_ + " has not ended");
    if (may_have_arrived_ && is_a_namesake(*callee.spec)) return end_at_a_namesake();
    if (may_have_arrived_ &&
        owner_.loop_.wall_time() - made_ >= repeat_window(request, *callee.spec))
      return end_as_forgotten();

    Bytes storage;
    ClientInput input{key_, request, identify_caller(*callee.spec, request.headers, {}, storage)};
    // A key that Tercet made has the date in it, which is enough for the guest that it went to.
    const bool needs_date = handler_.inherited || has_own_key_ || sent_to_ != callee.spec->id;
    if (may_have_arrived_ && needs_date && made_ != WallTime{}) input.made_at = made_;
    sent_to_ = callee.spec->id;
    succession_ = succession_of(*callee.spec);
    has_forgotten_nothing_ = owner_.loop_.wall_time() - callee.spec->born <
                             surely_remembered_for(callee.spec->key_lifetime);
    sent_at_ = owner_.loop_.now();
    is_repeat_ = std::exchange(may_have_arrived_, true);
    if (is_repeat_) TERCET_PROBE("calls: one to a sibling was sent again");
    cluster.submit(callee.spec->id, input, gateway::Await::kReply,
                   lifetime_.guard([this](const gateway::Answer& answer) { hold(answer); }),
                   {.connection = kFirstConnection + guest_.value, .token = kSiblingToken});
  }

  // Whether an earlier sending would have gone to another guest, whose keys this one lacks.
  bool is_a_namesake(const GuestSpec& callee) const {
    if (!sent_to_ || sent_to_ == callee.id) return false;
    const ArchiveSettings& archive = callee.archive.value;
    // A fork refuses every key that it lacks and that is older than itself.
    return archive.restored_as == RestoredAs::kNothing ||
           (archive.is_continuation() && succession_of(callee) != succession_);
  }

  void end_at_a_namesake() {
    end({.body = "the outcome is unknown: " + callee_ + " was stopped and deployed anew"});
  }

  void end_as_forgotten() {
    end({.body = "the outcome is unknown: " + callee_ + " no longer has its reply"});
  }

  // When the answer came here may depend on the callee's hosts. When it is to leave does not.
  void hold(const gateway::Answer& answer) {
    const RealTime now = owner_.loop_.now();
    after(std::max(answer.leave_at.value_or(now), now) - now,
          [this, kept = gateway::KeptAnswer(answer)] { take(kept.answer()); });
  }

  void take(const gateway::Answer& answer) {
    using enum gateway::Verdict;
    timer_.reset();
    if (has_epoch_ended()) return drop();
    if (answer.verdict != kReplied) {
      may_have_arrived_ = is_repeat_ || answer.verdict == kUnknown;
      if (answer.verdict == kUnknown) strays_gone_at_ = owner_.loop_.now() + kLifeOfAStray;
      return send_again(std::string(answer.reason));
    }
    const Response& response = answer.reply.response;
    // A repeat's failure is believed only if it is marked as the callee's. Tercet's own refusals,
    // whatever their words, say nothing of an earlier sending, and are never recorded under the
    // key. The callee's failure is, so it comes back as a replay when it is asked for again.
    if (is_repeat_ && !answer.reply.replayed && response.status >= 400) {
      // A webhook is for whichever guest has the name, and this one has never had it.
      if (response.body == problem::kOlderThanGuest.body && is_later_attempt_ &&
          has_forgotten_nothing_) {
        made_ = owner_.loop_.wall_time();
        return send_again(callee_ + " was deployed anew");
      }
      // These two will not change, so the caller is spared the wait for its timeout.
      if (response.body == problem::kOlderThanGuest.body) return end_at_a_namesake();
      if (response.body == problem::kKeyTooOld.body) return end_as_forgotten();
      // That shows that no sending had been carried out, and stands once none can still arrive.
      const bool is_declined = says_nothing_was_done(response);
      if (is_declined) pause_ = std::max(pause_, strays_gone_at_ - owner_.loop_.now());
      if (!is_declined || sent_at_ < strays_gone_at_)
        return send_again(fmt::format("a repeat of it got {}", response.status));
    }
    if (response.status < 200 || response.status > 599)
      return end({.body = "the guest replied with a status that HTTP does not allow"});
    if (response.body.size() > http::Client::kLargeResponse && !find_room()) return;

    Bytes headers = headers_of_result(
        response, [](const http::Header& header) { return header.is("idempotent-replayed"); });
    rewrite_locations(headers, callee_, with_siblings_origin);
    // The guest is told only of what may be its own repeat. See PlacedCall::take_outcome().
    if (answer.reply.replayed && has_own_key_ && (!is_repeat_ || response.status >= 400))
      http::append_header(headers, "Idempotent-Replayed", "true");
    if (headers.size() > kMaxHeaders) return end({.body = "the response's headers are too long"});
    end({response.status, headers, response.body});
  }

  // If there is none, the reply waits in the callee's key table, and is asked for again. It
  // came in time, so the call does not time out meanwhile.
  bool find_room() {
    if (has_room_ || !handler_.on_large) return true;
    handler_.on_large(kMaxBody, lifetime_.guard([this] {
      has_room_ = true;
      if (!std::exchange(awaits_room_, false)) return;
      deadline_.set(std::max(due_, owner_.loop_.now() + kTimeToFetch));
      after(0ns, [this] { send_in_turn(); });
    }));
    awaits_room_ = !has_room_;
    if (awaits_room_) end_turn();
    return has_room_;
  }

  void send_again(std::string obstacle) {
    obstacle_ = std::move(obstacle);
    end_turn();
    after(std::exchange(pause_, std::min(2 * pause_, kLongestPause)), [this] { send_in_turn(); });
  }

  void end_turn() {
    if (std::exchange(has_turn_, false))
      owner_.turns_.end_with_result(guest_, handler_.record.get());
  }

  void give_up() {
    if (has_epoch_ended()) return drop();
    if (awaits_room_) return deadline_.set(owner_.loop_.now() + kTimeToFetch);
    if (may_have_arrived_ && missing_since_ && !sent_to_)
      return end({.body = "the outcome is unknown: " + obstacle_});
    end({.body = may_have_arrived_ ? "no response in time"
                                   : "the call was not carried out: " + obstacle_});
  }

  void end(const Response& result) {
    handler_.on_end(result.status == 0 && !may_have_arrived_ ? unsent_call(result.body) : result);
    drop();
  }

  // Unless it has ended, the guest's next gateway goes on with it.
  void drop() {
    end_turn();
    owner_.calls_.erase(place_);
  }

  SiblingCalls& owner_;
  const RunningClock::User clock_user_{owner_.clock_};
  const GuestId guest_;
  const bool is_caller_restored_;
  const std::string tenant_;
  const std::optional<Shard> shard_;  // The caller's.
  const std::string callee_;
  const gateway::CallHandler handler_;
  std::optional<RealTime> missing_since_;  // The callee has not been listed since then.
  std::optional<GuestId> sent_to_;
  GuestId succession_;  // Of that guest.
  WallTime made_;       // By the caller's calendar.
  std::list<SiblingCall>::iterator place_;
  Bytes key_;
  Bytes encoded_;  // The Request that the callee gets.
  Duration timeout_{};
  RealTime due_;
  RealTime sent_at_;
  // No sending whose outcome is unknown can reach the callee's gateway after this.
  RealTime strays_gone_at_ = owner_.loop_.now() + kLifeOfAStray;
  Duration pause_ = kFirstPause;
  std::string obstacle_ = "the gateway had no room for it in time";

  bool has_own_key_ = false;
  bool is_later_attempt_ = false;       // Of a webhook: see kFirstSentHeader.
  bool has_forgotten_nothing_ = false;  // The callee is younger than its keys' lifetime.
  bool may_have_arrived_;   // Some sending, of any epoch, may reach the callee or have done so.
  bool is_repeat_ = false;  // That was so before the last one.
  bool has_turn_ = false;
  bool has_room_ = false;  // For a large reply.
  bool awaits_room_ = false;
  std::unique_ptr<Timer> timer_;
  http::CallTimer deadline_{owner_.loop_, false, [this] { give_up(); }, &owner_.clock_};
  Lifetime lifetime_;
};

SiblingCalls::SiblingCalls(Loop& loop, RunningClock& clock, CallTurns& turns)
    : loop_(loop), clock_(clock), turns_(turns) {}

SiblingCalls::~SiblingCalls() = default;

void SiblingCalls::place(const GuestSpec& caller, const std::string& callee, const Call& call,
                         gateway::CallHandler handler) {
  const auto placed = calls_.emplace(calls_.end(), *this, caller, callee, std::move(handler));
  placed->start(placed, caller, call);
}

}  // namespace tercet::front
