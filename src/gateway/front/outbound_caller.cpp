#include "gateway/front/outbound_caller.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/base/probe.h"
#include "common/exchange/cut_response.h"
#include "common/exchange/unsent_call.h"
#include "common/exchange/untrusted_url.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/offload.h"
#include "gateway/front/call_history.h"
#include "gateway/front/call_repeats.h"
#include "gateway/front/call_target.h"
#include "gateway/front/response_pace.h"
#include "gateway/front/result_headers.h"
#include "platform/http/headers.h"
#include "platform/partners/content_coding.h"

namespace tercet::front {
namespace {

// Between two sendings, or two rounds of questions.
constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 1s;
// For the former gateways to answer one round.
constexpr Duration kInquiryPatience = 750ms;
// A former gateway may only be frozen, and is the sole witness of a call that cannot be repeated.
constexpr Duration kLongestSilence = 8s;
// A link to a former gateway that has broken by chance is back by then.
constexpr Duration kLeastInquiry = 250ms;
// A sending with less time than this would turn a refusal into a timeout.
constexpr Duration kLeastTime = 250ms;
// A response that has come just in time is not lost over its coding.
constexpr Duration kLeastTimeToUnpack = 5s;

constexpr ByteView kTooLateToRepeat =
    "the outcome is unknown: the call may have been sent before, too long ago to be repeated";

// A guest's own Host could reach another site behind an allowed address.
bool is_ours_to_say(const http::Header& header) {
  return header.is("host") || header.is(kHttp2Header) || header.is(kUntrustedUrlHeader);
}

// Host is spelt as in the call's URL, since a guest may have signed it. Firewalls refuse a request
// that lacks the other two.
Bytes headers_to_send(const Request& call) {
  const ByteView origin = net::split_url(call.target).origin;
  Bytes headers;
  http::append_header(headers, "Host", origin.substr(origin.rfind('/') + 1));
  http::append_end_to_end(headers, call.headers, is_ours_to_say);
  if (!http::find_header(headers, "user-agent"))
    http::append_header(headers, "User-Agent", "tercet");
  if (!http::find_header(headers, "accept")) http::append_header(headers, "Accept", "*/*");
  return headers;
}

// The guest did not repeat the call, and must not get another response because its gateway did.
bool tells_of_a_repeat(const http::Header& header) { return header.is("idempotent-replayed"); }

bool names_a_coding(const http::Header& header) { return header.is("content-encoding"); }

}  // namespace

// One call in one epoch. It always awaits exactly one thing: its timer, its turn, a response, or
// the unpacking of that.
// It destroys itself in end() or drop(), so nothing may follow those.
class OutboundCaller::PlacedCall {
 public:
  PlacedCall(OutboundCaller& caller, const GuestSpec& spec, const AllowedOrigins& origins,
             uint64_t number, const Call& call, gateway::CallHandler handler)
      : caller_(caller),
        clock_(caller.transport_->clock()),
        id_{spec.id, number, checksum(encode(call))},
        handler_(std::move(handler)),
        timeout_(std::clamp<Duration>(call.timeout - handler_.time_used, 0ns, kLongestTimeout)),
        has_own_key_(has_own_key(call.request)),
        is_webhook_(call.is_webhook && is_marked_as_webhook(call.request)),
        repeat_window_(
            repeat_window(spec, origins, call.request, handler_.inherited.value_or(kNever))) {}

  void start(std::list<PlacedCall>::iterator place, const GuestSpec& spec,
             const AllowedOrigins& origins, const Call& call, const Result<CallTarget>& target) {
    place_ = place;
    if (!target) {
      const ByteView doubt =
          handler_.inherited && spec.revision > 0
              ? "the outcome is unknown: the call may have been sent before an upgrade, but now "
              : "";
      return after(0ns, [this, why = Bytes(doubt) + target.error().message] {
        end(handler_.inherited ? Response{.body = why} : unsent_call(why));
      });
    }
    Bytes headers = headers_to_send(call.request);
    add_call_keys(origins, call, headers);
    encoded_ = encode(Request{call.request.method, target->url, headers, call.request.body});
    request_ = decode<Request>(encoded_).value();
    send_ = caller_.transport_->sender_for(target->path);
    tenant_ = spec.tenant;

    if (has_epoch_ended()) return drop();
    // In a continuation's first epoch, no gateway has heard of this guest.
    if (handler_.inherited && spec.archive.value.is_continuation() &&
        handler_.record->epoch() == Epoch{1})
      return after(0ns, [this] { has_epoch_ended() ? drop() : go_on_without_news(); });
    if (handler_.inherited) return inquire();
    caller_.turns_.take(id_.guest) ? send() : send_in_turn();
  }

 private:
  using Unpacked = tl::expected<Bytes, http::CodingFault>;

  // One round of questions.
  struct Inquiry {
    CallHistory history;
    RealTime began;
    size_t unanswered = 0;
  };

  bool has_epoch_ended() const { return handler_.record && handler_.record->has_ended(); }
  Duration elapsed() const { return clock_.now() - began_; }
  Duration time_left() const { return timeout_ - elapsed(); }

  // A freeze counts here. So does a sleep of the machine, which only its calendar shows.
  bool may_repeat() const {
    const Loop& loop = caller_.loop_;
    return std::max({loop.now() - first_sent_, loop.wall_time() - first_sent_by_calendar_, 0ns}) <
           repeat_window_;
  }

  // No CallTimer: tens of thousands of those, each waiting for the loop to read, keep it from that.
  void after(Duration wait, Task task) {
    timer_ = caller_.loop_.make_timer(std::move(task));
    timer_->set(caller_.loop_.now() + wait);
  }

  // Asking the former gateways.

  void inquire() {
    TERCET_CHECK(handler_.record && sendings_ == 0);
    if (has_epoch_ended()) return drop();
    // Results come from a former gateway no faster than they would from their servers.
    if (handler_.record->room().is_full()) {
      last_under_way_ = last_silence_ = clock_.now();
      keep_former_gateways();
      return after(kFirstPause, [this] { inquire(); });
    }
    inquiry_ = std::make_shared<Inquiry>(
        Inquiry{{handler_.record->epoch(), handler_.inherited.value()}, clock_.now()});
    const auto hear = [this, asked = std::weak_ptr(inquiry_)](const gateway::CallNews& news) {
      const std::shared_ptr<Inquiry> inquiry = asked.lock();
      if (!inquiry) return;
      inquiry->history.add(news);
      // A gateway that had the guest long ago, and is silent, need not be waited for.
      if (--inquiry->unanswered == 0 || inquiry->history.result() ||
          inquiry->history.was_never_sent())
        conclude_inquiry();
    };
    inquiry_->unanswered = caller_.inquire_ ? caller_.inquire_(id_, hear) : 0;
    const Task conclude = [this] { conclude_inquiry(); };
    if (inquiry_->unanswered == 0) return after(0ns, conclude);
    inquiry_timer_ = std::make_unique<http::CallTimer>(caller_.loop_, false, conclude, &clock_);
    inquiry_timer_->set(caller_.loop_.now() + kInquiryPatience);
  }

  // One that is stopping leaves once nobody asks it. A question with another checksum brings no
  // result.
  void keep_former_gateways() {
    if (!caller_.inquire_ || !handler_.record->is_reminder_due(clock_.now())) return;
    caller_.inquire_({id_.guest, id_.number, ~id_.checksum}, [](const gateway::CallNews&) {});
  }

  void conclude_inquiry() {
    const std::shared_ptr<Inquiry> inquiry = std::move(inquiry_);
    const CallHistory& history = inquiry->history;
    inquiry_timer_.reset();
    if (has_epoch_ended()) return drop();
    if (const std::optional<Response> result = history.result()) {
      TERCET_PROBE("calls: a former gateway handed a result over");
      // A gateway in between may have repeated it.
      return take_outcome(in_doubt(*result), /*has_room=*/true);
    }
    if (history.was_never_sent()) {
      TERCET_PROBE("calls: no former gateway had sent one");
      return send_anew();
    }
    if (is_worth_asking_again(*inquiry))
      return after(std::clamp<Duration>(elapsed(), kFirstPause / 10, kFirstPause),
                   [this] { inquire(); });
    if (history.is_under_way()) return end({.body = "no response in time"});
    go_on_without_news();
  }

  void go_on_without_news() {
    if (!may_repeat()) {
      TERCET_PROBE("calls: one was not sent again, and its outcome is unknown");
      if (repeat_window_ > 0ns) return end({.body = kTooLateToRepeat});
      return end({.body = "the outcome is unknown: a gateway that was lost may have sent the call, "
                          "and it is not known to be safe to repeat"});
    }
    is_repeat_ = true;
    send_anew();
  }

  bool is_worth_asking_again(const Inquiry& inquiry) {
    const RealTime now = clock_.now();
    if (inquiry.history.is_under_way()) {
      last_under_way_ = last_silence_ = now;
      // That gateway times the call, and its clock may have stood.
      return elapsed() < timeout_ + kLongestSilence;
    }
    // A link that is given up for its silence answers too, but late.
    const bool is_silent = inquiry.unanswered > 0 || inquiry.history.may_yet_be_sent() ||
                           now - inquiry.began > kFirstPause;
    if (is_silent) last_silence_ = now;
    if (may_repeat()) return is_silent && now - last_under_way_ < kInquiryPatience;
    return now - last_silence_ < kLeastInquiry && now - last_under_way_ < kLongestSilence;
  }

  // Sending.

  void send_anew() {
    began_ = clock_.now();
    send_in_turn();
  }

  void send_in_turn() {
    if (caller_.turns_.take(id_.guest)) return send_if_current();
    const auto give_up = [this] {
      has_epoch_ended() ? drop() : end(unsent_call("the gateway had no room for the call in time"));
    };
    caller_.turns_.await(id_.guest, {[this] { send_if_current(); }, give_up, time_left()});
  }

  // Requires a turn, as send() does.
  void send_if_current() {
    const auto& may_send = refusal_ != 0 ? handler_.is_confirmed : handler_.is_current;
    const bool is_too_late = is_repeat_ && !may_repeat();
    if (!has_epoch_ended() && !is_too_late && (!may_send || may_send())) return send();
    caller_.turns_.end(id_.guest);
    if (has_epoch_ended()) return drop();
    if (is_too_late) return end({.body = kTooLateToRepeat});
    // The timeout is for the server, so it does not run while a first sending waits for the hosts.
    if (sendings_ == 0) return after(kFirstPause, [this] { send_anew(); });
    if (time_left() > kFirstPause + kLeastTime)
      return after(kFirstPause, [this] { send_in_turn(); });
    end_in_doubt();
  }

  void send() {
    TERCET_CHECK(is_repeat_ ? repeat_window_ > 0ns : sendings_ == 0);
    if (is_repeat_) {
      TERCET_PROBE("calls: one was sent again");
    } else {
      first_sent_ = caller_.loop_.now();
      first_sent_by_calendar_ = caller_.loop_.wall_time();
    }
    ++sendings_;
    has_room_ = false;
    pace_ = {};
    due_ = timeout_;
    if (handler_.record) handler_.record->on_sending(id_);
    using enum http::Client::Reuse;
    send_(
        request_, time_left(), [this](const auto& response) { take_response(response); },
        [this](size_t bytes, Task read_on) { ask_for_room(bytes, std::move(read_on)); },
        request_.method == "GET" && sendings_ == 1 ? kAnyConnection : kCautious,
        [this](size_t bytes) { return look_at_response(bytes); });
  }

  // How long until the next look, or zero to give it up.
  Duration look_at_response(size_t bytes) {
    const Duration age = elapsed();
    if (age >= due_) due_ = age + take_time_stuck();
    if (!stuck_before_) return due_ - age;
    gateway::ResponseRoom& room = handler_.record->room();
    const bool has_stalled = pace_.has_stalled(bytes, clock_.now());
    has_given_way_ =
        is_webhook_ ? room.is_crowded() : has_stalled && room.is_in_the_way(id_.number);
    if (!has_given_way_ && age < due_) return std::min(due_ - age, ResponsePace::kBetweenLooks);
    room.note_abandoned(id_.number, bytes);
    return 0ns;
  }

  // A response may have lain unread because its guest took no results, or because other origins had
  // all the room. That is not its server's time.
  Duration take_time_stuck() {
    if (!stuck_before_) return 0ns;
    follow_crowding();
    const Duration stuck = handler_.record->room().time_stuck();
    const Duration since = std::max(stuck - *std::exchange(stuck_before_, stuck),
                                    std::exchange(time_crowded_out_, {}));
    return since > 0ns || crowded_out_since_ ? std::max(since, kLeastTime) : 0ns;
  }

  void follow_crowding() {
    const RealTime now = clock_.now();
    time_crowded_out_ += now - std::exchange(crowded_out_since_, std::nullopt).value_or(now);
    if (handler_.record->room().is_crowded_out(id_.number)) crowded_out_since_ = now;
  }

  void ask_for_room(size_t bytes, Task read_on) {
    has_room_ = bytes >= kMaxBody;
    if (!handler_.on_large) return read_on();
    if (!handler_.record) return handler_.on_large(bytes, std::move(read_on));
    if (!stuck_before_) stuck_before_ = handler_.record->room().time_stuck();
    pace_.pause();
    handler_.on_large(bytes, lifetime_.guard([this, read_on = std::move(read_on)] {
      pace_.resume();
      follow_crowding();
      read_on();
    }));
    follow_crowding();
  }

  void take_response(const Result<Response>& response) {
    keeps_turn_ = true;
    if (!response) {
      end_turn();
      const ByteView why = response.error().message;
      if (why != http::Client::kClosedOnReuse || !may_repeat()) return end({.body = why});
      // At once the first time, but a server that drops every request must not be flooded.
      return std::exchange(is_repeat_, true) ? repeat_later(0ns) : send_in_turn();
    }
    if (has_given_way_)
      return end({0, response->headers, "its response was slow, and others waited for room"});
    if (response->status == 0) return end(*response);
    const RepeatVerdict verdict =
        is_repeat_ ? judge_repeat(request_.method, *response) : RepeatVerdict::kOutcome;
    if (verdict == RepeatVerdict::kOutcome) return take_outcome(*response, has_room_);
    end_turn();
    refusal_ = response->status;
    if (verdict == RepeatVerdict::kUnknown) return end_in_doubt();
    repeat_later(retry_after(response->headers, caller_.loop_.wall_time()));
  }

  // A call keeps its turn while its response waits to be unpacked, which bounds those.
  void end_turn() {
    if (std::exchange(keeps_turn_, false))
      caller_.turns_.end_with_result(id_.guest, handler_.record.get());
  }

  void repeat_later(Duration at_least) {
    const Duration pause =
        std::max(std::exchange(pause_, std::min(2 * pause_, kLongestPause)), at_least);
    const Duration spare = time_left() - kLeastTime - kFirstPause;
    if (spare < std::max(kFirstPause, at_least)) return end_in_doubt();
    after(std::min(pause, spare), [this] { send_in_turn(); });
  }

  // Ending.

  // A guest that asks for a coding by Accept-Encoding undoes it by itself.
  void take_outcome(const Response& response, bool has_room) {
    // A call with the guest's own key may be its retry, whose failure it believes only if marked.
    const bool needs_mark = has_own_key_ && response.status >= 400;
    const Bytes headers =
        headers_of_result(response, is_repeat_ && !needs_mark ? tells_of_a_repeat : nullptr);
    if (headers.size() > kMaxHeaders)
      return end(cut_response(response.status, "the response's headers are too long"));
    const Response outcome{response.status, headers, response.body};
    const bool is_coded = !outcome.body.empty() && http::find_header(headers, "content-encoding") &&
                          !http::find_header(request_.headers, "accept-encoding");
    if (!is_coded) return end(outcome);
    coded_ = std::make_shared<const Bytes>(encode(outcome));
    decompress(has_room);
  }

  // Its server chooses what that costs: a few kilobytes can take a second.
  void decompress(bool has_room) {
    const size_t most = has_room ? kMaxBody : http::Client::kLargeResponse;
    Job job = make_job(
        [weak = std::weak_ptr(coded_), most]() -> Unpacked {
          const std::shared_ptr<const Bytes> kept = weak.lock();
          if (!kept) return {};
          const Response coded = decode<Response>(*kept).value();
          return http::decode_content(coded.headers, coded.body, most);
        },
        lifetime_.guard([this, has_room](const Unpacked& body) { take_unpacked(body, has_room); }));
    caller_.transport_->offload(tenant_, net::split_url(request_.target).origin,
                                std::move(job.work), std::move(job.done));
    give_up_unpacking_at(elapsed() + std::max(time_left(), kLeastTimeToUnpack));
  }

  void give_up_unpacking_at(Duration age) {
    after(age - elapsed(), [this, age] {
      if (elapsed() < age) return give_up_unpacking_at(age);
      end(cut_response(decode<Response>(*coded_).value().status,
                       "bad response: Its server's compressed bodies take too long to unpack"));
    });
  }

  void take_unpacked(const Unpacked& body, bool has_room) {
    const Response coded = decode<Response>(*coded_).value();
    if (body) {
      Bytes headers;
      http::append_end_to_end(headers, coded.headers, names_a_coding);
      return end({coded.status, headers, *body});
    }
    if (body.error() == http::CodingFault::kUnknown) return end(coded);
    if (body.error() == http::CodingFault::kDamaged)
      return end(cut_response(coded.status, "bad response: Its compressed body is damaged"));
    if (has_room) return end(cut_response(coded.status, "bad response: The body is too long"));
    // A kilobyte may unpack to a mebibyte, so it waits for room as a large response does.
    end_turn();
    drop_if_unclaimed();
    ask_for_room(kMaxBody, lifetime_.guard([this] { decompress(/*has_room=*/true); }));
  }

  // An epoch that has ended makes room only as its successor takes results, and may have none.
  void drop_if_unclaimed() {
    after(gateway::FormerEpochs::kLifetime,
          [this, had_ended = has_epoch_ended()] { had_ended ? drop() : drop_if_unclaimed(); });
  }

  void end_in_doubt() {
    if (refusal_ == 0) return end({.body = http::Client::kClosedOnReuse});
    end({.body = fmt::format(
             "the outcome is unknown: the call may have been sent before, and its repeat got {}",
             refusal_)});
  }

  void end(const Response& result) {
    end_turn();
    handler_.on_end(is_repeat_ ? in_doubt(result) : result);
    caller_.calls_.erase(place_);
  }

  // The guest's next gateway goes on with it.
  void drop() {
    TERCET_CHECK(has_epoch_ended() && !keeps_turn_);
    if (sendings_ > 0) handler_.record->forget(id_.number);
    caller_.calls_.erase(place_);
  }

  OutboundCaller& caller_;
  RunningClock& clock_;
  const RunningClock::User clock_user_{clock_};
  const gateway::CallId id_;
  const gateway::CallHandler handler_;
  const Duration timeout_;
  const bool has_own_key_;
  const bool is_webhook_;  // Not a stored call, so nobody reads its body.
  const Duration repeat_window_;
  std::list<PlacedCall>::iterator place_;
  CallTransport::Send send_;
  std::string tenant_;
  Bytes encoded_;
  Request request_;                     // As it is sent. Its views are into `encoded_`.
  std::shared_ptr<const Bytes> coded_;  // A Response that is to be unpacked.

  RealTime first_sent_ = caller_.loop_.now() - handler_.age;  // At the earliest, in any epoch.
  WallTime first_sent_by_calendar_ = caller_.loop_.wall_time() - handler_.age;
  RealTime began_ = clock_.now();
  RealTime last_under_way_ = began_;  // By a former gateway's word.
  RealTime last_silence_ = began_;
  unsigned sendings_ = 0;                 // In this epoch.
  bool is_repeat_ = false;                // An earlier sending may have been carried out.
  bool has_room_ = false;                 // For a large response to this sending.
  bool keeps_turn_ = false;               // Though that response has come.
  uint16_t refusal_ = 0;                  // The status that the last repeat got.
  std::optional<Duration> stuck_before_;  // ResponseRoom::time_stuck(), once it has asked for room.
  ResponsePace pace_;
  Duration due_{};  // Its timeout, as it has been put off for this sending.
  bool has_given_way_ = false;
  std::optional<RealTime> crowded_out_since_;
  Duration time_crowded_out_{};  // That has yet to be added to its timeout.
  Duration pause_ = kFirstPause;
  std::shared_ptr<Inquiry> inquiry_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<http::CallTimer> inquiry_timer_;
  Lifetime lifetime_;
};

OutboundCaller::OutboundCaller(Loop& loop, std::unique_ptr<CallTransport> transport,
                               Inquire inquire)
    : loop_(loop),
      transport_(std::move(transport)),
      inquire_(std::move(inquire)),
      turns_(
          loop, transport_->places(), [this] { return transport_->has_time_to_spare(); },
          &transport_->clock()),
      siblings_(loop, transport_->clock(), turns_) {
  turns_.set_lender({std::bind_front(&CallTransport::borrow_place, transport_.get()),
                     std::bind_front(&CallTransport::return_place, transport_.get())});
}

OutboundCaller::OutboundCaller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls)
    : OutboundCaller(loop, CallTransport::over_http(loop, {std::move(tls)}), nullptr) {}

OutboundCaller::~OutboundCaller() = default;

void OutboundCaller::place(const GuestSpec& spec, uint64_t number, const Call& call,
                           gateway::CallHandler handler) {
  const AllowedOrigins& origins = origins_.of(spec, handler.inherited.has_value(), loop_.now());
  const Result<CallTarget> target = target_of(spec, origins, call.request, handler.inherited);
  if (target && target->sibling)
    return siblings_.place(spec, *target->sibling, call, std::move(handler));
  const auto placed =
      calls_.emplace(calls_.end(), *this, spec, origins, number, call, std::move(handler));
  placed->start(placed, spec, origins, call, target);
}

}  // namespace tercet::front
