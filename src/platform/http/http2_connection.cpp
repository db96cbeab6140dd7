#include "platform/http/http2_connection.h"

#include "common/base/check.h"
#include "platform/http/text.h"
#include "platform/streams/shared_buffer.h"
#include "platform/streams/sliced_stream.h"

namespace tercet::http {
namespace {

// A client that minds the advertised limit counts 32 bytes for each field, and may not send a head
// that HTTP/1.1 would take. So the limit that is advertised is wider, and beyond it a head is taken
// for a compression bomb.
constexpr size_t kBombFactor = 3;
// A client may have a window's worth under way on a stream that has been refused.
constexpr int64_t kIgnoredBytesPerWasted = 16;

thread_local net::SharedBuffer frames;

}  // namespace

thread_local decltype(Http2Connection::spare_requests) Http2Connection::spare_requests;
thread_local decltype(Http2Connection::spare_exchanges) Http2Connection::spare_exchanges;

void Http2Connection::Incoming::clear() {
  request.clear();
  arrived = RealTime::min();
  paced = {};
  turn.reset();
  owes_continue = is_merged = is_changed = false;
}

void Http2Connection::Exchange::clear() {
  constexpr size_t kUsualReply = 256;
  stage = Stage::kReading;
  head_only = is_whole = is_cancelled = false;
  on_turn_wasted = nullptr;
  clear_buffer(reply, kUsualReply);
  shared_reply = {};
  unsent = {};
}

Http2Connection::Http2Connection(Loop& loop, ConnectionOwner& owner, const Limits& limits,
                                 uint64_t number, std::unique_ptr<net::Stream> stream)
    : loop_(loop),
      owner_(owner),
      limits_(limits),
      stream_(std::move(stream)),
      session_(Http2Session::Side::kServer, *this, limits.pipeline, kBombFactor * limits.head),
      allowance_(loop.now()),
      arrival_{
          .connection = number, .time = RealTime::min(), .merged = true, .opens_connection = true},
      waiting_since_(loop.now()),
      stall_(waiting_since_) {
  stream_->start(*this);
}

void Http2Connection::join(net::Party party) {
  if (stream_) stream_->join(party);
}

// Streams mostly end in the order in which they began, so their ids have no gaps.
Http2Connection::Exchanges::const_iterator Http2Connection::place_of(StreamId stream) const {
  if (exchanges_.empty()) return exchanges_.end();
  const auto guess =
      exchanges_.begin() +
      std::clamp<ptrdiff_t>((stream - exchanges_.front().id) / 2, 0, std::ssize(exchanges_) - 1);
  if (guess->id == stream) return guess;
  const auto found = std::ranges::lower_bound(exchanges_, stream, {}, &OpenStream::id);
  return found != exchanges_.end() && found->id == stream ? found : exchanges_.end();
}

// nghttp2 tells of one stream many times in a row.
Http2Connection::Exchange* Http2Connection::find(StreamId stream) const {
  if (stream != last_found_.first) {
    const auto place = place_of(stream);
    last_found_ = {stream, place == exchanges_.end() ? nullptr : place->exchange.get()};
  }
  return last_found_.second;
}

Http2Connection::Exchange* Http2Connection::find_incoming(StreamId stream) const {
  Exchange* exchange = find(stream);
  return exchange && exchange->incoming ? exchange : nullptr;
}

bool Http2Connection::has_ended(uint64_t number) const {
  const Exchange* exchange = find(static_cast<StreamId>(number));
  return client_ended_ || is_finished() || !exchange || exchange->is_cancelled;
}

void Http2Connection::change_request(Exchange& exchange, auto change) {
  Http2Request& request = exchange.incoming->request;
  request_bytes_ -= request.buffered();
  change(request);
  request_bytes_ += request.buffered();
}

void Http2Connection::note_change(StreamId stream, Exchange& exchange) {
  if (!std::exchange(exchange.incoming->is_changed, true)) changed_.push_back(stream);
}

void Http2Connection::let_go_of_request(Exchange& exchange) {
  if (!exchange.incoming) return;
  request_bytes_ -= exchange.incoming->request.buffered();
  spare_requests.give_back(std::move(exchange.incoming));
}

void Http2Connection::erase(StreamId stream) {
  const auto place = exchanges_.begin() + (place_of(stream) - exchanges_.cbegin());
  TERCET_CHECK(place != exchanges_.end());
  std::unique_ptr<Exchange> exchange = std::move(place->exchange);
  exchanges_.erase(place);
  last_found_ = {};
  if (exchange->is_cancelled) --cancelled_;
  if (exchange->on_turn_wasted) exchange->on_turn_wasted();
  let_go_of_request(*exchange);
  reply_bytes_ -= exchange->reply.size() + exchange->shared_reply.size();
  spare_exchanges.give_back(std::move(exchange));
  if (exchanges_.empty()) waiting_since_ = loop_.now();
}

// What the client sends.

void Http2Connection::on_bytes(ByteView bytes) {
  if (is_finished()) return;
  const auto self = shared_from_this();
  now_ = loop_.now();
  allowance_.refill(now_);
  unaccounted_ += std::ssize(bytes);
  const bool understood = session_.receive(bytes);
  just_ended_ = 0;
  if (unaccounted_ >= kIgnoredBytesPerWasted) {
    allowance_.take_waste(unaccounted_ / kIgnoredBytesPerWasted);
    unaccounted_ %= kIgnoredBytesPerWasted;
  }
  if (allowance_.is_overdrawn()) {
    owner_.note_malformed();
    say_farewell(Http2Error::kEnhanceYourCalm, "Too much was sent that is part of no request");
  } else if (!understood) {
    owner_.note_malformed();
    say_farewell(Http2Error::kProtocol, "This is not HTTP/2");
  }
  if (!is_finished() && session_.has_output()) hold_output();
  settle();
}

// Acknowledgements of pings and settings wait like any answer of the server's own, or go with the
// next reply. A large body cannot wait for each window.
void Http2Connection::hold_output() {
  if (reply_bytes_ > 0) {
    holds_output_ = false;
  } else if (!std::exchange(holds_output_, true)) {
    owner_.hold(loop_.received_at(), [weak = weak_from_this()] {
      const auto self = weak.lock();
      if (self && std::exchange(self->holds_output_, false)) self->settle_soon();
    });
  }
}

void Http2Connection::on_end() {
  client_ended_ = true;
  wind_down();
  settle_soon();
}

bool Http2Connection::on_frame_begun(size_t size, bool is_window_update) {
  if (Exchange* ahead = just_ended_ != 0 ? find_incoming(std::exchange(just_ended_, 0)) : nullptr)
    ahead->incoming->is_merged = true;
  unaccounted_ -= static_cast<int64_t>(size);
  return is_window_update ? allowance_.take_window_update() : allowance_.take_frame();
}

void Http2Connection::on_request_begun(StreamId stream) {
  if (phase_ != Phase::kOpen || exchanges_.size() >= limits_.pipeline) {
    return session_.reset(stream, Http2Error::kRefusedStream);
  }
  had_request_ = true;
  waiting_since_ = now_;
  TERCET_CHECK(exchanges_.empty() || exchanges_.back().id < stream);  // nghttp2 sees to that.
  Exchange& exchange =
      *exchanges_.emplace_back(OpenStream{stream, spare_exchanges.take()}).exchange;
  last_found_ = {stream, &exchange};
  exchange.since = now_;
  exchange.incoming = spare_requests.take();
  request_bytes_ += exchange.incoming->request.buffered();
}

bool Http2Connection::on_field(StreamId stream, const Header& field) {
  Exchange* exchange = find_incoming(stream);
  if (!exchange) return allowance_.take_waste(field.name.size() + field.value.size());
  Incoming& incoming = *exchange->incoming;
  if (field.name == ":method") exchange->head_only = field.value == "HEAD";
  if (field.name == "expect") incoming.owes_continue = lists_token(field.value, "100-continue");
  change_request(*exchange, [&](Http2Request& request) { request.add_field(field, limits_); });
  return incoming.request.head_size() <= kBombFactor * limits_.head || allowance_.forfeit();
}

void Http2Connection::on_fields_ended(StreamId stream) {
  Exchange* exchange = find_incoming(stream);
  if (!exchange) return;
  change_request(*exchange, [&](Http2Request& request) { request.end_head(limits_); });
  note_change(stream, *exchange);
}

void Http2Connection::on_data(StreamId stream, ByteView bytes) {
  Exchange* exchange = find_incoming(stream);
  if (!exchange) return;
  allowance_.note_upload(bytes.size());
  change_request(*exchange, [&](Http2Request& request) { request.add_to_body(bytes, limits_); });
  note_change(stream, *exchange);
}

void Http2Connection::on_message_ended(StreamId stream) {
  Exchange* exchange = find_incoming(stream);
  if (!exchange) return;
  exchange->is_whole = true;
  just_ended_ = stream;
  exchange->incoming->arrived = std::max(exchange->incoming->arrived, loop_.received_at());
  note_change(stream, *exchange);
}

void Http2Connection::on_stream_closed(StreamId stream, Http2Error) {
  Exchange* exchange = find(stream);
  if (!exchange) return;
  if (exchange->stage == Stage::kUnanswered) {
    if (!std::exchange(exchange->is_cancelled, true)) ++cancelled_;
    return;
  }
  // A few bytes can stand for a long head, which was then unpacked for nothing.
  const size_t unpacked =
      exchange->stage == Stage::kReading ? exchange->incoming->request.head_size() : 0;
  if (unpacked > Server::kUnpacedBytes) allowance_.take_waste(unpacked);
  erase(stream);
}

// Requests.

bool Http2Connection::attend_to(StreamId stream, Exchange& exchange) {
  Incoming& incoming = *exchange.incoming;
  if (exchange.stage != Stage::kReading || !incoming.request.has_head()) return true;
  if (const auto& fault = incoming.request.fault()) {
    owner_.note_malformed();
    refuse(stream, exchange, *fault);
    return true;
  }
  if (!has_its_turn(stream, exchange)) return true;
  if (!exchange.is_whole) {
    holds_output_ = false;
    if (std::exchange(incoming.owes_continue, false)) session_.send_continue(stream);
    session_.grant(
        stream, std::max(incoming.request.stated_bytes_to_come(), Http2Session::kUsualWindow / 2));
    return true;
  }
  if (!has_room()) {
    incoming.arrived = RealTime::max();
    return false;
  }
  arrival_.time = std::max(arrival_.time, std::min(incoming.arrived, now_));
  arrival_.merged = incoming.is_merged && !incoming.paced.is_large();
  owner_.handle(incoming.request.view(), await_answer(stream, exchange));
  arrival_.opens_connection = false;
  let_go_of_request(exchange);
  return true;
}

// While a request waits its window stays shut, so most of a large body stays with its client.
bool Http2Connection::has_its_turn(StreamId stream, Exchange& exchange) {
  Incoming& incoming = *exchange.incoming;
  if (incoming.turn) return false;
  const size_t size = incoming.request.expected_size();
  if (!incoming.paced.owes_for(size)) return true;
  if (const auto rejection = owner_.screen(incoming.request.view(), size)) {
    refuse(stream, exchange, {rejection->status, rejection->reason}, rejection->headers);
    return false;
  }
  std::optional<Server::Turn> turn =
      owner_.pace(incoming.request.view(), incoming.paced.charge(size),
                  {*this, weak_from_this(), static_cast<uint64_t>(stream)});
  if (!turn) {
    refuse(stream, exchange, {429, "Too many large requests are waiting for their turn"},
           "Retry-After: 1\r\n");
    return false;
  }
  if (!incoming.paced.waits_for(turn->at, loop_.now())) return true;
  exchange.on_turn_wasted = std::move(turn->on_wasted);
  incoming.arrived = turn->at;
  incoming.turn = loop_.make_timer([this, stream, &exchange] {
    note_change(stream, exchange);
    settle_soon();
    exchange.incoming->turn.reset();
  });
  incoming.turn->set(turn->at);
  return false;
}

Responder Http2Connection::await_answer(StreamId stream, Exchange& exchange) {
  exchange.stage = Stage::kUnanswered;
  ++unanswered_;
  return {*this, weak_from_this(), static_cast<uint64_t>(stream)};
}

void Http2Connection::refuse(StreamId stream, Exchange& exchange, Parser::Fault fault,
                             ByteView headers) {
  exchange.incoming->turn.reset();
  change_request(exchange, [](Http2Request& request) { request.drop(); });
  owner_.hold(loop_.received_at(), [=, client = await_answer(stream, exchange)] {
    client.send_problem(fault.status, fault.reason, headers);
  });
}

size_t Http2Connection::unsent_bytes() const {
  return reply_bytes_ + session_.buffered() + stream_->backlog();
}

// A reply takes memory until its end, but what has left of it holds up no request.
bool Http2Connection::has_room() const {
  if (unsent_bytes() < kMaxUnsent) return true;
  size_t unsent = unsent_bytes() - reply_bytes_;
  for (const auto& [stream, exchange] : exchanges_) unsent += exchange->unsent.size();
  return unsent < kMaxUnsent;
}

// Replies.

Bytes Http2Connection::take_body(uint64_t number) {
  Exchange* exchange = find_incoming(static_cast<StreamId>(number));
  TERCET_CHECK(exchange);
  Bytes body;
  change_request(*exchange, [&](Http2Request& request) { body = request.take_body(); });
  return body;
}

void Http2Connection::respond(uint64_t number, const Response& response, const SharedBytes* owner) {
  const auto stream = static_cast<StreamId>(number);
  Exchange* exchange = find(stream);
  if (is_finished() || !exchange || exchange->stage != Stage::kUnanswered) return;
  exchange->stage = Stage::kAnswered;
  holds_output_ = false;
  --unanswered_;
  allowance_.note_answer();
  if (exchange->is_cancelled) {
    erase(stream);
    return settle_soon();
  }

  exchange->on_turn_wasted = nullptr;
  if (!exchange->head_only && can_have_body(response.status)) {
    if (owner) exchange->shared_reply = owner->slice(response.body);
    if (!owner) exchange->reply = response.body;
    exchange->unsent = owner ? response.body : exchange->reply;
  }
  exchange->since = loop_.now();
  reply_bytes_ += exchange->unsent.size();
  const Digits status(response.status), length(response.body.size());
  const bool has_body = !exchange->unsent.empty();
  if (has_length(response.status, response.body, exchange->head_only)) {
    session_.send_response(stream,
                           {{":status", status}, {"date", date_text()}, {"content-length", length}},
                           response.headers, has_body);
  } else {
    session_.send_response(stream, {{":status", status}, {"date", date_text()}}, response.headers,
                           has_body);
  }
  // With more answers due, those of this turn share a write. And the next request must not reach
  // the handler from inside this call.
  settling_ || awaits_answers() || !changed_.empty() ? settle_soon() : settle();
}

ByteView* Http2Connection::unsent_body(StreamId stream) {
  Exchange* exchange = find(stream);
  return exchange ? &exchange->unsent : nullptr;
}

void Http2Connection::on_data_sent(StreamId stream, size_t bytes) {
  allowance_.note_download(bytes);
  if (Exchange* exchange = find(stream)) exchange->since = now_;
}

// The connection.

void Http2Connection::settle_soon() {
  if (settling_ || std::exchange(settling_soon_, true)) return;
  loop_.defer([weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->settling_soon_ = false;
    self->settle();
  });
}

void Http2Connection::settle() {
  now_ = loop_.now();
  attend_to_changes();
  // The client takes its cancelled streams for free, so it would retry here and be refused again
  // and again. This sends it to a new connection.
  if (phase_ == Phase::kOpen && cancelled_ > 0 && exchanges_.size() >= limits_.pipeline) {
    take_no_more_streams();
    hold_output();
  }
  if (!is_finished() && !holds_output_) write_frames();
  if (!is_finished() && session_.is_over() && stream_->backlog() == 0) linger();
  if (phase_ == Phase::kLingering && client_ended_) close();
  if (phase_ == Phase::kClosed) return;
  if (!is_finished() && !changed_.empty() && has_room()) settle_soon();
  count_buffered();
}

// What has to wait is kept for later, and no longer lies in the bytes that were read.
void Http2Connection::attend_to_changes() {
  settling_ = true;
  std::ranges::sort(changed_);
  size_t waiting = 0;
  for (const StreamId stream : changed_) {
    Exchange* exchange = find_incoming(stream);
    if (!exchange) continue;
    const bool is_done = is_finished() || attend_to(stream, *exchange);
    if (!is_done) changed_[waiting++] = stream;
    if (!exchange->incoming) continue;
    exchange->incoming->is_changed = !is_done;
    exchange->incoming->request.keep_body();
  }
  changed_.resize(waiting);
  settling_ = false;
}

void Http2Connection::count_buffered() {
  const size_t buffered = request_bytes_ + unsent_bytes() + stream_->held();
  if (buffered == buffered_) return;
  if (buffered_ == 0) buffering_since_ = loop_.now();
  owner_.note_buffered(std::exchange(buffered_, buffered), buffered);
}

// A slice at a time, and only into an empty stream, so that a small reply can pass a large one.
void Http2Connection::write_frames() {
  constexpr size_t kEnough = net::SlicedStream::kSlice * 3 / 4;
  if (stream_->backlog() > 0) return;
  Bytes out;
  frames.lend(out);
  session_.take_output(out, kEnough);
  written_ += out.size();
  if (!out.empty()) stream_->write(out);
  if (out.size() >= kEnough) settle_soon();
  frames.take_back(out);
}

void Http2Connection::say_farewell(Http2Error error, ByteView reason) {
  // A server's settings come before any other frame.
  if (written_ == 0) write_frames();
  stream_->write(session_.farewell(error, reason));
  linger();
}

// Closing with bytes unread could destroy the last frames in flight.
void Http2Connection::linger() {
  phase_ = Phase::kLingering;
  while (!exchanges_.empty()) erase(exchanges_.back().id);
  unanswered_ = 0;
  waiting_since_ = loop_.now();
  stream_->finish();
}

void Http2Connection::take_no_more_streams() {
  if (phase_ != Phase::kOpen) return;
  phase_ = Phase::kClosing;
  session_.go_away();
}

void Http2Connection::wind_down() {
  if (is_finished()) return;
  for (size_t place = 0; place < exchanges_.size();) {
    if (exchanges_[place].exchange->stage != Stage::kReading) {
      ++place;
      continue;
    }
    session_.reset(exchanges_[place].id, Http2Error::kRefusedStream);
    erase(exchanges_[place].id);
  }
  take_no_more_streams();
  settle_soon();
}

void Http2Connection::close() {
  const Phase before = std::exchange(phase_, Phase::kClosed);
  if (before == Phase::kClosed) return;
  if (before != Phase::kLingering && written_ > 0)
    stream_->write(session_.farewell(Http2Error::kNone, ""));
  stream_.reset();
  for (auto& [stream, exchange] : exchanges_) {
    if (exchange->incoming) exchange->incoming->turn.reset();
    if (exchange->on_turn_wasted) std::exchange(exchange->on_turn_wasted, nullptr)();
  }
  owner_.forget(*this);
}

bool Http2Connection::is_overdue(RealTime now) {
  const size_t backlog = stream_->backlog();
  if (stall_.look(now, written_, backlog) > limits_.reply) return true;

  const Duration waited = now - waiting_since_;
  if (phase_ == Phase::kLingering) return waited > kLinger;
  if (const ByteView slowness = find_slowness(now); !slowness.empty()) {
    say_farewell(Http2Error::kEnhanceYourCalm, slowness);
    return true;
  }
  if (!exchanges_.empty() || backlog > 0) return false;
  return waited > (had_request_ ? limits_.idle : std::min(limits_.request, limits_.idle));
}

ByteView Http2Connection::find_slowness(RealTime now) {
  for (const auto& [stream, held] : exchanges_) {
    Exchange& exchange = *held;
    const Duration waited = now - exchange.since;
    if (exchange.stage == Stage::kAnswered && !exchange.is_whole && exchange.unsent.empty()) {
      // Not at once, as RFC 9113 suggests: curl would then throw the refusal away.
      if (waited > std::min(kLinger, limits_.request)) session_.reset(stream, Http2Error::kNone);
      settle_soon();
    } else if (exchange.stage == Stage::kAnswered && waited > limits_.reply) {
      if (exchanges_.size() == 1) return "A reply has been given no window for too long";
      // The client's other requests are still owed their answers.
      session_.reset(stream, Http2Error::kCancel);
      exchange.since = now;
      settle_soon();
    }
    if (exchange.stage != Stage::kReading || exchange.is_whole ||
        waited - exchange.incoming->paced.waited() <= limits_.request)
      continue;
    if (!exchange.incoming->request.has_head()) return "A request's headers have taken too long";
    change_request(exchange, [](Http2Request& request) {
      request.refuse(408, "The request has taken too long to arrive");
    });
    note_change(stream, exchange);
    settle_soon();
  }
  return {};
}

}  // namespace tercet::http
