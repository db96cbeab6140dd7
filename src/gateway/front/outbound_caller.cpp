#include "gateway/front/outbound_caller.h"

#include <algorithm>
#include <charconv>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "platform/http/headers.h"
#include "platform/http/server.h"
#include "platform/net/address.h"

namespace tercet::front {
namespace {

// A loop that has been pressed for half a tick has no time to spare. One tenant's responses do not
// press it, or they would ration every other's calls.
constexpr Duration kBusy = 4ms;
// About as many as a machine has ports for, to one origin.
constexpr size_t kMostConnections = 20'000;
constexpr size_t kGuestsRemembered = 1 << 14;

// With its origin spelt as at deployment. Each spelling would get connections of its own, so a
// guest could use up the gateway's descriptors.
Result<std::string> allowed_url(const GuestSpec& spec, const Request& request) {
  const bool printable = std::ranges::all_of(
      request.target, [](char letter) { return letter > ' ' && letter <= '~'; });
  if (!printable || !http::is_token(request.method) || request.method == "CONNECT") {
    return fail("the call's method or URL is malformed");
  }
  const net::UrlParts url = net::split_url(request.target);
  const Result<net::Origin> origin = net::parse_origin(url.origin);
  TERCET_TRY(origin);
  for (const std::string& allowed : spec.allowed_calls) {
    const ByteView spelling = net::split_url(allowed).origin;
    const Result<net::Origin> each = net::parse_origin(spelling);
    if (each && *each == *origin) return std::string(spelling).append(url.target);
  }
  return fail("this guest was not deployed with leave to call {}", origin->server.address());
}

// A guest's own Host could reach another site behind an allowed address.
bool is_ours_to_say(const http::Header& header) { return header.is("host"); }

Bytes outbound_headers(const Call& call) {
  Bytes headers;
  http::append_end_to_end(headers, call.request.headers, is_ours_to_say);
  // A gateway that takes over repeats the call with the same key.
  if (!http::find_header(headers, "idempotency-key")) {
    http::append_header(headers, "Idempotency-Key",
                        fmt::format("\"tercet-{:016x}{:016x}\"", call.key.high, call.key.low));
  }
  return headers;
}

// A replay is the stored outcome, whatever its status.
bool is_refusal(const Response& response) {
  if (http::find_header(response.headers, "idempotent-replayed") == "true") return false;
  const uint16_t status = response.status;
  return status == 408 || status == 409 || status == 425 || status == 429 || status == 503;
}

bool is_outcome(const Response& result) { return result.status != 0 && !is_refusal(result); }

// A proxy may say 503 after its server has acted, and a server that keeps no keys would act on each
// repeat. A guest that chooses its own key knows that its server keeps them.
bool is_safe_to_repeat(const Response& refusal, bool has_own_key) {
  return refusal.status != 503 || has_own_key || http::find_header(refusal.headers, "retry-after");
}

// A server's 503 may mean "not saved", where a proxy's leaves that open.
bool say_the_same(const Response& one, const Response& other) {
  return one.status == other.status && one.body == other.body &&
         http::find_header(one.headers, "retry-after").has_value() ==
             http::find_header(other.headers, "retry-after").has_value();
}

bool comes_next(Epoch earlier, Epoch later) {
  return earlier != Epoch{} && later.value == earlier.value + 1;
}

Response as_result(const Result<Response>& response) {
  return response ? *response : Response{.body = response.error().message};
}

// Zero unless it is given in seconds.
Duration retry_after(const Response& response) {
  const ByteView text = http::find_header(response.headers, "retry-after").value_or("");
  uint32_t seconds = 0;
  std::from_chars(text.begin(), text.end(), seconds);
  return std::chrono::seconds(seconds);
}

// The guest did not repeat the call, and must not get another response because its gateway did.
bool tells_of_a_repeat(const http::Header& header) { return header.is("idempotent-replayed"); }

void report(const Result<Response>& response, const std::function<void(const Response&)>& done,
            bool is_repeat = false) {
  if (!response) return done({.body = response.error().message});
  Bytes headers;
  http::append_end_to_end(headers, response->headers, is_repeat ? tells_of_a_repeat : nullptr);
  if (headers.size() > kMaxHeaders) return done({.body = "the response's headers are too long"});
  done({response->status, headers, response->body});
}

}  // namespace

OutboundCaller::OutboundCaller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls, Inquire inquire)
    : loop_(loop),
      tls_(tls ? std::move(tls) : net::Tls::for_client({}).value_or(nullptr)),
      inquire_(std::move(inquire)),
      most_connections_(std::min(http::descriptors_for_calls(), kMostConnections)),
      // The rest is for unused connections, so that closing them all is rare.
      turns_(loop, most_connections_ / 4 * 3,
             [&loop] { return loop.poller().pressed_for(loop.now()) < kBusy; }) {}

http::Client& OutboundCaller::client_of(const std::string& tenant) {
  // The core thread has no guests' clients, so their parties are free for tenants.
  const http::Client::Options options{.tls = tls_,
                                      .body = kMaxBody,
                                      .idle = kIdle,
                                      .party = net::party_of(GuestId{clients_.size()}),
                                      .connection_count = &connections_};
  return clients_.try_emplace(tenant, loop_, options).first->second;
}

void OutboundCaller::place(const GuestSpec& spec, uint64_t number, const Call& call,
                           gateway::CallHandler handler) {
  const bool may_have_been_sent = handler.may_have_been_sent;
  Result<std::string> url = allowed_url(spec, call.request);
  if (!url && may_have_been_sent && spec.revision > 0) {
    url = fail("the outcome is unknown: the call may have been sent before an upgrade, but now {}",
               url.error().message);
  }
  if (!url) {
    return loop_.defer(lifetime_.guard([error = url.error(), done = std::move(handler.on_end)] {
      report(tl::unexpected(error), done);
    }));
  }

  if (!may_have_been_sent) note_new_call(spec.id, number, handler);
  const CallId id{spec.id, number, checksum(encode(call))};
  const auto [entry, is_new] = under_way_.try_emplace(id);
  // In an epoch between, another gateway may have sent it.
  const bool is_alone =
      !may_have_been_sent || (!is_new && comes_next(entry->second.alone_through, handler.epoch));
  entry->second.alone_through = is_alone ? handler.epoch : Epoch{};
  entry->second.handler = std::move(handler);
  const Duration timeout = std::clamp<Duration>(call.timeout, 0ns, kLongestTimeout);
  if (std::optional<Kept>& kept = entry->second.kept) {
    kept->is_repeat |= may_have_been_sent;
    kept->deadline = loop_.now() + timeout;
  }
  if (!is_new && (is_alone || entry->second.kept)) return ask_for_room(entry->second);
  vigil_.emplace(loop_.poller());
  const Bytes headers = outbound_headers(call);
  const Request request{call.request.method, *url, headers, call.request.body};
  if (!may_have_been_sent && turns_.take(spec.id)) return send(id, spec.tenant, request, timeout);
  entry->second.kept = Kept{spec.tenant, encode(request), loop_.now() + timeout, may_have_been_sent,
                            http::find_header(call.request.headers, "idempotency-key").has_value()};
  is_new ? send_in_turn(id) : ask_for_room(entry->second);
}

void OutboundCaller::note_new_call(GuestId guest, uint64_t number,
                                   const gateway::CallHandler& handler) {
  if (newest_.size() >= kGuestsRemembered && !newest_.contains(guest)) {
    std::erase_if(newest_, [](const auto& each) {
      return !each.second.has_ended || each.second.has_ended();
    });
  }
  Newest& newest = newest_[guest];
  if (newest.epoch != handler.epoch) newest = {handler.epoch, number, handler.has_ended};
  newest.number = std::max(newest.number, number);
}

gateway::CallNews OutboundCaller::past_of(const CallId& id) const {
  for (const LeftResults* results : {&left_, &refusals_}) {
    if (const gateway::CallNews news = results->find(id); news.result) return news;
  }
  const auto found = newest_.find(id.guest);
  if (found == newest_.end()) return {};
  const auto& [epoch, number, has_ended] = found->second;
  return {.alone_through = id.number > number && has_ended && has_ended() ? epoch : Epoch{}};
}

gateway::CallNews OutboundCaller::news_of(const CallId& id) const {
  gateway::CallNews news = past_of(id);
  const auto call = under_way_.find(id);
  // Nobody reads on in a large response once its guest has left.
  news.is_under_way = call != under_way_.end() && call->second.is_sent && !call->second.read_on;
  return news;
}

void OutboundCaller::send_in_turn(const CallId& id) {
  const Kept& kept = under_way_.at(id).kept.value();
  const auto begin = [this, id, &kept] {
    const gateway::CallHandler& handler = under_way_.at(id).handler;
    const auto& may_send = kept.refusal ? handler.is_confirmed : handler.is_current;
    if (!may_send || may_send()) {
      return send(id, kept.tenant, decode<Request>(kept.request).value(),
                  kept.deadline - loop_.now());
    }
    turns_.end(id.guest);
    if (loop_.now() + kFirstPause + kLeastTime < kept.deadline) {
      return after(id, kFirstPause, [this, id] { send_in_turn(id); });
    }
    after(id, 0ns, [this, id, &kept] {
      kept.refusal ? end_in_doubt(id)
                   : end(id, fail("the guest's gateway lost touch with its hosts for too long"));
    });
  };
  if (turns_.take(id.guest)) return begin();
  const auto give_up = [this, id] {
    end(id, fail("the gateway had no room for the call in time"));
  };
  turns_.await(id.guest, {begin, give_up, kept.deadline - loop_.now()});
}

void OutboundCaller::after(const CallId& id, Duration wait, Task task) {
  std::unique_ptr<Timer>& timer = under_way_.at(id).kept.value().timer;
  timer = loop_.make_timer(std::move(task));
  timer->set(loop_.now() + wait);
}

void OutboundCaller::take_response(const CallId& id, const Result<Response>& response) {
  turns_.end(id.guest);
  UnderWay& call = under_way_.at(id);
  call.is_sent = false;
  const bool was_large = std::exchange(call.read_on, nullptr) != nullptr;
  if (call.kept && call.kept->is_repeat && response && is_refusal(*response)) {
    call.kept->refusal = encode(*response);
    return call.kept->has_inquired ? repeat_later(id) : inquire(id);
  }
  if (call.handler.is_current && !call.handler.is_current() && !was_large) {
    left_.keep(id, as_result(response), call.alone_through, loop_.now());
  } else if (response && is_refusal(*response) && !was_large) {
    refusals_.keep(id, *response, call.alone_through, loop_.now());
  }
  end(id, response);
}

void OutboundCaller::inquire(const CallId& id) {
  Kept& kept = under_way_.at(id).kept.value();
  kept.inquiry = std::make_shared<Inquiry>();
  // This gateway may have had the guest before, too.
  note_news(id, past_of(id));
  const auto hear = [this, id, asked = std::weak_ptr(kept.inquiry)](const gateway::CallNews& news) {
    const std::shared_ptr<Inquiry> inquiry = asked.lock();
    if (!inquiry) return;
    note_news(id, news);
    if (--inquiry->unanswered == 0) after(id, 0ns, [this, id] { conclude_inquiry(id); });
  };
  kept.inquiry->unanswered = inquire_ ? inquire_(id, hear) : 0;
  after(id, kept.inquiry->unanswered > 0 ? kInquiryPatience : 0ns,
        [this, id] { conclude_inquiry(id); });
}

void OutboundCaller::note_news(const CallId& id, const gateway::CallNews& news) {
  const UnderWay& call = under_way_.at(id);
  const Kept& kept = call.kept.value();
  Inquiry& inquiry = *kept.inquiry;
  inquiry.is_under_way |= news.is_under_way;
  if (!news.result) {
    // This gateway's sending may have been the first after all.
    if (!inquiry.result && comes_next(news.alone_through, call.handler.epoch))
      inquiry.result = kept.refusal;
    return;
  }
  // A later sending may have been carried out where the first was not: that of a gateway between,
  // which may be dead by now, or this gateway's own, if a proxy gave it 503.
  if (is_refusal(*news.result)) {
    const Response own = decode<Response>(kept.refusal.value()).value();
    if (!comes_next(news.alone_through, call.handler.epoch)) return;
    if (own.status == 503 && !say_the_same(own, *news.result)) return;
  }
  if (!inquiry.result || is_outcome(*news.result)) inquiry.result = encode(*news.result);
}

void OutboundCaller::conclude_inquiry(const CallId& id) {
  Kept& kept = under_way_.at(id).kept.value();
  const std::shared_ptr<Inquiry> inquiry = std::move(kept.inquiry);
  if (inquiry->result) {
    const Response result = decode<Response>(*inquiry->result).value();
    if (is_outcome(result) || !inquiry->is_under_way) return end(id, result);
  }
  if (!inquiry->is_under_way) {
    kept.has_inquired = true;
    return repeat_later(id);
  }
  if (loop_.now() >= kept.deadline) return end(id, fail("no response in time"));
  after(id, kFirstPause, [this, id] { inquire(id); });
}

void OutboundCaller::repeat_later(const CallId& id) {
  Kept& kept = under_way_.at(id).kept.value();
  const Response refusal = decode<Response>(kept.refusal.value()).value();
  const Duration pause = std::max(kept.pause, retry_after(refusal));
  kept.pause = std::min(2 * kept.pause, kLongestPause);
  const Duration left = kept.deadline - kLeastTime - kFirstPause - loop_.now();
  if (left < std::max(kFirstPause, retry_after(refusal)) ||
      !is_safe_to_repeat(refusal, kept.has_own_key)) {
    return end_in_doubt(id);
  }
  after(id, std::min(pause, left), [this, id] { send_in_turn(id); });
}

void OutboundCaller::end_in_doubt(const CallId& id) {
  const uint16_t status =
      decode<Response>(under_way_.at(id).kept.value().refusal.value()).value().status;
  end(id, fail("the outcome is unknown: the call may have been sent before, and its repeat got {}",
               status));
}

void OutboundCaller::send(const CallId& id, const std::string& tenant, const Request& request,
                          Duration timeout) {
  if (connections_ >= most_connections_) {
    for (auto& [name, client] : clients_) client.close_unused_connections();
  }
  under_way_.at(id).is_sent = true;
  client_of(tenant).send(request, timeout,
                         std::bind_front(&OutboundCaller::take_response, this, id),
                         [this, id](Task read_on) {
                           UnderWay& large = under_way_.at(id);
                           large.read_on = std::move(read_on);
                           ask_for_room(large);
                         });
}

void OutboundCaller::end(const CallId& id, const Result<Response>& response) {
  const UnderWay call = std::move(under_way_.extract(id).mapped());
  report(response, call.handler.on_end, call.kept && call.kept->is_repeat);
  if (under_way_.empty()) vigil_.reset();
}

void OutboundCaller::ask_for_room(const UnderWay& call) {
  if (!call.read_on) return;
  call.handler.on_large ? call.handler.on_large(call.read_on) : call.read_on();
}

}  // namespace tercet::front
