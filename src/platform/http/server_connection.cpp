#include "platform/http/server_connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/check.h"
#include "platform/http/headers.h"
#include "platform/http/http2_session.h"
#include "platform/http/problem.h"
#include "platform/http/text.h"
#include "platform/os/address.h"
#include "platform/streams/shared_buffer.h"

namespace tercet::http {
namespace {

constexpr size_t kLongestCopiedBody = 4096;

thread_local net::SharedBuffer replies;

void append_head(Bytes& out, const Response& response, bool keep_alive, bool version_1_0,
                 bool head_only = false) {
  append_all(out, "HTTP/1.1 ", Digits(response.status), " ", reason_phrase(response.status),
             "\r\nDate: ", date_text(), "\r\n", response.headers);
  if (has_length(response.status, response.body, head_only)) {
    append_header(out, "Content-Length", Digits(response.body.size()));
  }
  if (!keep_alive || version_1_0)
    append_header(out, "Connection", keep_alive ? "keep-alive" : "close");
  out.append("\r\n");
}

}  // namespace

void Responder::send(const Response& response, const SharedBytes* owner) const {
  if (const auto connection = alive_.lock()) connection->respond(number_, response, owner);
}

SharedBytes Responder::take_body() const {
  TERCET_CHECK(peek() != nullptr);
  return SharedBytes(connection_->take_body(number_));
}

void Responder::send_problem(uint16_t status, ByteView detail, ByteView headers) const {
  // Refusals must be cheap, and in a flood nearly every one is the same as the last.
  thread_local struct {
    uint16_t status = 0;
    Bytes detail, headers, body;
  } last;
  if (status != last.status || detail != last.detail) {
    last.status = status;
    last.detail = detail;
    last.body = print_problem(status, detail);
  }
  last.headers.assign("Content-Type: application/problem+json\r\n").append(headers);
  send({status, last.headers, last.body});
}

void Responder::join(net::Party party) const {
  if (Connection* connection = peek()) connection->join(party);
}

void Responder::wind_down() const {
  if (const auto connection = alive_.lock()) connection->wind_down();
}

net::ClientSource Responder::source() const {
  const Connection* connection = peek();
  return connection ? connection->source : net::ClientSource::kUnknown;
}

ByteView Responder::client_ip() const {
  const Connection* connection = peek();
  return connection ? ByteView(connection->client_ip) : "";
}

Arrival Responder::arrival() const {
  const Connection* connection = peek();
  Arrival arrival = connection ? connection->arrival() : Arrival{};
  arrival.request = static_cast<uint32_t>(number_);
  return arrival;
}

bool Responder::has_ended() const {
  const Connection* connection = peek();
  return !connection || connection->has_ended(number_);
}

void Responder::prefetch() const {
  if (const Connection* connection = peek()) connection->prefetch_for_answer();
}

ServerConnection::ServerConnection(Loop& loop, ConnectionOwner& owner, const Limits& limits,
                                   uint64_t number, std::unique_ptr<net::Stream> stream)
    : loop_(loop),
      owner_(owner),
      limits_(limits),
      stream_(std::move(stream)),
      parser_(Parser::Side::kRequests, limits.head, limits.body),
      arrival_{number, RealTime::min()},
      waiting_since_(loop.now()),
      stall_(waiting_since_) {
  stream_->start(*this);
}

void ServerConnection::join(net::Party party) {
  if (stream_) stream_->join(party);
}

void ServerConnection::on_bytes(ByteView bytes) {
  if (!takes_requests()) return;
  const auto self = shared_from_this();
  if (preface_heard_ && switches_to_http2(bytes)) return;
  arrive_at(loop_.received_at());
  if (unparsed_.empty()) take_requests(bytes);
  unparsed_.append(bytes);
  settle();
}

// No request of HTTP/1 has the preface's method. Less than that is harmless to the parser.
bool ServerConnection::switches_to_http2(ByteView bytes) {
  const size_t heard = *std::exchange(preface_heard_, std::nullopt);
  const ByteView awaited = kHttp2Preface.substr(heard, ByteView("PRI ").size() - heard);
  if (bytes.starts_with(awaited)) {
    owner_.switch_to_http2(*this, std::move(stream_),
                           Bytes(kHttp2Preface.substr(0, heard)).append(bytes));
    return true;
  }
  if (awaited.starts_with(bytes)) preface_heard_ = heard + bytes.size();
  return false;
}

void ServerConnection::prefetch() const { net::prefetch_object(*this); }

void ServerConnection::prefetch_for_answer() const {
  prefetch();
  if (stream_) stream_->prefetch_for_writing();
}

void ServerConnection::on_drained() { settle_soon(); }

void ServerConnection::on_held_changed() { shared_from_this()->count_buffered(); }

void ServerConnection::on_end() {
  client_ended_ = true;
  if (on_turn_wasted_) std::exchange(on_turn_wasted_, nullptr)();
  settle_soon();
}

void ServerConnection::on_error(ByteView) {
  if (on_turn_wasted_) std::exchange(on_turn_wasted_, nullptr)();
  close();
}

void ServerConnection::take_requests(ByteView& input) {
  parsing_ = true;
  for (bool more = !input.empty() || parser_.is_inside_body(); more && takes_requests();) {
    if (parser_.is_inside_body() && !may_read_on(input.size())) break;
    const bool between_requests = !parser_.is_inside_message();
    if (between_requests && !has_room()) break;

    const Parser::Step step = parser_.advance(input);
    if (between_requests && parser_.is_inside_message()) waiting_since_ = loop_.now();
    if (step == Parser::Step::kError) {
      owner_.note_malformed();
      refuse(parser_.fault());
    }
    arrival_.merged = !input.empty();
    if (step == Parser::Step::kMessage) take_request();
    if (step == Parser::Step::kHead && input.empty() && !parser_.is_version_1_0()) {
      if (lists_token(find_header(parser_.headers(), "expect").value_or(""), "100-continue"))
        ask_for_body();
    }
    more = !input.empty() || step == Parser::Step::kHead;
  }
  if (!takes_requests()) input = {};
  parsing_ = false;
}

bool ServerConnection::may_read_on(size_t in_hand) {
  if (turn_) return false;
  const size_t size = parser_.expected_size(in_hand);
  if (!paced_.owes_for(size)) return true;
  if (const auto rejection = owner_.screen(request_in_hand(), size)) {
    refuse({rejection->status, rejection->reason}, rejection->headers);
    return false;
  }
  std::optional<Server::Turn> turn = owner_.pace(request_in_hand(), paced_.charge(size),
                                                 {*this, weak_from_this(), requests_taken()});
  if (!turn) {
    refuse({429, "Too many large requests are waiting for their turn"}, "Retry-After: 1\r\n");
    return false;
  }
  if (!paced_.waits_for(turn->at, loop_.now())) return true;
  on_turn_wasted_ = std::move(turn->on_wasted);
  arrive_at(turn->at);
  turn_ = loop_.make_timer([this] {
    settle_soon();
    turn_.reset();
  });
  turn_->set(turn->at);
  return false;
}

Request ServerConnection::request_in_hand() const {
  ByteView target = parser_.target();
  if (!target.starts_with('/')) target = net::split_url(target).target;
  return {parser_.method(), target, parser_.headers(), parser_.body()};
}

void ServerConnection::take_request() {
  const Request request = request_in_hand();
  arrival_.opens_connection = requests_taken() == 0;
  owes_continue_ = false;
  paced_ = {};
  const bool keep_alive = parser_.keeps_alive() && phase_ == Phase::kOpen;
  exchanges_.push_back({request.method == "HEAD", keep_alive, parser_.is_version_1_0()});
  if (!keep_alive) phase_ = Phase::kClosing;

  owner_.handle(request, {*this, weak_from_this(), requests_taken() - 1});
  parser_.drop_message();
}

void ServerConnection::refuse(const Parser::Fault& fault, ByteView headers) {
  phase_ = Phase::kClosing;
  parser_.drop_message();
  exchanges_.push_back({});
  const Responder client(*this, weak_from_this(), requests_taken() - 1);
  owner_.hold(arrival_.time, [=] { client.send_problem(fault.status, fault.reason, headers); });
}

void ServerConnection::ask_for_body() {
  owner_.hold(arrival_.time, [weak = weak_from_this(), request = requests_taken()] {
    const auto self = weak.lock();
    if (!self || self->requests_taken() != request) return;
    self->owes_continue_ = true;
    self->settle_soon();
  });
}

// A large request takes many ticks to seal, and one that is pipelined behind it must not pass it.
Bytes ServerConnection::take_body(uint64_t) {
  awaits_large_ = true;
  return parser_.take_body();
}

bool ServerConnection::has_room() const {
  return !awaits_large_ && exchanges_.size() < limits_.pipeline &&
         gathered_.size() + out_of_turn_bytes_ + stream_->backlog() < kMaxUnsent;
}

void ServerConnection::respond(uint64_t number, const Response& response,
                               const SharedBytes* owner) {
  if (phase_ == Phase::kClosed || number < first_number_) return;
  Exchange& exchange = exchanges_[number - first_number_];
  if (exchange.reply) return;
  on_turn_wasted_ = nullptr;
  const ByteView body = exchange.head_only || !can_have_body(response.status) ? "" : response.body;

  if (number > first_number_) {
    append_head(exchange.reply.emplace(), response, exchange.keep_alive, exchange.version_1_0,
                exchange.head_only);
    out_of_turn_bytes_ += exchange.reply->append(body).size();
    return settle_soon();
  }

  // With more answers due, those of this turn share a write.
  if (gathered_.empty()) replies.lend(gathered_);
  append_head(gathered_, response, exchange.keep_alive, exchange.version_1_0, exchange.head_only);
  finish_exchange();
  if (body.size() <= kLongestCopiedBody) {
    gathered_.append(body);
  } else if (owner) {
    write_gathered();
    written_ += body.size();
    stream_->write_shared(owner->slice(body));
  } else {
    write_gathered(body);
  }
  while (!exchanges_.empty() && exchanges_.front().reply) {
    gathered_.append(*exchanges_.front().reply);
    out_of_turn_bytes_ -= exchanges_.front().reply->size();
    finish_exchange();
  }
  // The next request must not reach the handler from inside this call.
  parsing_ || awaits_answers() || !unparsed_.empty() ? settle_soon() : settle();
}

void ServerConnection::finish_exchange() {
  exchanges_.pop_front();
  ++first_number_;
  awaits_large_ = awaits_large_ && awaits_answers();
  if (!awaits_answers() && !parser_.is_inside_message()) waiting_since_ = loop_.now();
}

void ServerConnection::write_gathered(ByteView body) {
  written_ += gathered_.size() + body.size();
  stream_->write(gathered_, body);
  replies.take_back(gathered_);
}

void ServerConnection::settle_soon() {
  if (parsing_ || std::exchange(settling_soon_, true)) return;
  loop_.defer([weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->settling_soon_ = false;
    Bytes waiting = std::exchange(self->unparsed_, {});
    ByteView input = waiting;
    if (!input.empty()) self->arrive_at(self->loop_.now());
    self->take_requests(input);
    self->unparsed_ = input;
    self->settle();
  });
}

void ServerConnection::settle() {
  if (phase_ == Phase::kClosed) return;
  if (takes_requests() && !awaits_answers() && std::exchange(owes_continue_, false)) {
    gathered_.append("HTTP/1.1 100 Continue\r\n\r\n");
  }
  if (!gathered_.empty()) write_gathered();

  const bool wants_bytes = unparsed_.empty() && !turn_;
  if (takes_requests() && client_ended_ && wants_bytes) phase_ = Phase::kClosing;
  if (phase_ == Phase::kClosing && !awaits_answers() && stream_->backlog() == 0) {
    phase_ = Phase::kLingering;
    waiting_since_ = loop_.now();
    stream_->finish();
  }
  if (phase_ == Phase::kLingering && client_ended_) return close();

  if (reading_ != wants_bytes) stream_->set_reading(reading_ = wants_bytes);
  if (!unparsed_.empty() && !turn_ && has_room()) settle_soon();
  count_buffered();
}

void ServerConnection::count_buffered() {
  const size_t buffered = parser_.buffered() + unparsed_.size() + out_of_turn_bytes_ +
                          stream_->backlog() + stream_->held();
  if (buffered == buffered_) return;
  if (buffered_ == 0) buffering_since_ = loop_.now();
  owner_.note_buffered(std::exchange(buffered_, buffered), buffered);
}

bool ServerConnection::has_request_begun() const {
  return parser_.is_inside_message() || !unparsed_.empty() || stream_->has_unread();
}

void ServerConnection::wind_down() {
  if (phase_ != Phase::kOpen) return;
  // "Connection: close" tells a client that nothing which it has sent since was taken. Without it,
  // a close leaves the outcome unknown. A client that has only just connected is about to send.
  const bool can_say_so = awaits_answers() && !exchanges_.back().reply;
  if (!can_say_so && (has_request_begun() || requests_taken() == 0)) {
    phase_ = Phase::kLastRequest;
    winding_down_since_ = loop_.now();
    return;
  }
  phase_ = Phase::kClosing;
  turn_.reset();
  if (can_say_so) exchanges_.back().keep_alive = false;
  settle_soon();
}

void ServerConnection::limit_last_request(RealTime now) {
  const bool has_begun = has_request_begun();
  if (now - winding_down_since_ <= (has_begun ? kLastRequestEnds : kLastRequestBegins)) return;
  turn_.reset();
  phase_ = Phase::kClosing;
  if (has_begun)
    refuse({503, "This server is stopping, and has not taken the request"}, "Retry-After: 1\r\n");
  settle_soon();
}

void ServerConnection::close() {
  if (std::exchange(phase_, Phase::kClosed) == Phase::kClosed) return;
  stream_.reset();
  turn_.reset();
  owner_.forget(*this);
}

// Its owner closes it next, so that a slow client keeps no place while it takes its answer.
void ServerConnection::say_too_slow() {
  const Bytes body = print_problem(408, "The request has taken too long to arrive");
  Bytes head;
  append_head(head, {408, "Content-Type: application/problem+json\r\n", body}, false, false);
  stream_->write(head, body);
}

bool ServerConnection::is_overdue(RealTime now) {
  const size_t backlog = stream_->backlog();
  if (stall_.look(now, written_, backlog) > limits_.reply) return true;

  if (phase_ == Phase::kLastRequest) {
    limit_last_request(now);
    return false;
  }
  const Duration waited = now - waiting_since_;
  if (phase_ == Phase::kLingering) return waited > kLinger;
  if (phase_ == Phase::kOpen && parser_.is_inside_message()) {
    const bool is_slow = waited - paced_.waited() > limits_.request;
    if (is_slow && !awaits_answers()) say_too_slow();
    return is_slow;
  }
  if (awaits_answers() || backlog > 0) return false;
  return waited > (first_number_ == 0 ? std::min(limits_.request, limits_.idle) : limits_.idle);
}

}  // namespace tercet::http
