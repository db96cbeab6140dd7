#include "platform/http/http2_pool.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "common/base/check.h"
#include "common/exchange/cut_response.h"
#include "common/exchange/unsent_call.h"
#include "platform/http/call_timer.h"
#include "platform/http/http2_session.h"
#include "platform/http/text.h"
#include "platform/os/address.h"

namespace tercet::http {
namespace {

constexpr size_t kHttp2HeadLimit = 64 << 10;
constexpr size_t kUsualResponseHead = 160;
// A server that does not read is written no more than this.
constexpr size_t kMostBacklog = 256 << 10;
constexpr int kMostRefusals = 3;
constexpr ByteView kNoHttp2 = "the server does not speak HTTP/2";
static_assert(Http2Session::kWaryWindow > Client::kLargeResponse);

}  // namespace

struct Http2Pool::Call {
  Client::Done done;
  Client::OnLarge on_large;
  Client::MoreTime more_time;
  RealTime deadline;
  Bytes method, url, headers, body;
  int refusals = 0;

  // The rest is of one sending.
  struct Sending {
    ByteView unsent;  // Of the body.
    OwnedResponse response;
    uint64_t reads_before = 0;
    size_t room = Client::kLargeResponse;  // Beyond this, `on_large` is called.
    bool may_have_left = false;
    bool has_head = false;  // Of the final response.
    bool was_reset = false;
    bool is_refused = false;  // The server has not read it.
    Bytes failure;
  } sending;

  Result<Response> outcome(bool is_lenient) const {
    const auto& [status, fields, content] = sending.response;
    if (sending.failure.empty()) return Response{status, fields, content};
    if (is_lenient && (!sending.may_have_left || sending.is_refused))
      return unsent_call(sending.failure);
    if (is_lenient && sending.has_head) return cut_response(status, sending.failure);
    return fail("{}", sending.failure);
  }
};

// One connection. Its callers hear nothing from inside nghttp2, but from report().
class Http2Pool::Channel final : private net::Stream::Reader, private Http2Session::Events {
 public:
  explicit Channel(Http2Pool& pool) : pool_(pool), stream_(pool.dial_()) {
    stream_->start(*this);
    if (size_t* count = pool_.options_.connection_count) ++*count;
  }
  ~Channel() {
    if (size_t* count = pool_.options_.connection_count) --*count;
  }

  std::list<Channel>::iterator place;
  RealTime idle_since;

  size_t load() const { return calls_.size(); }
  bool is_in_handshake() const { return reads_ == 0; }
  bool is_usable() const { return !retired_ && session_.takes_requests(); }
  bool has_room() const { return is_usable() && load() < session_.peers_most_streams(); }

  void send(std::unique_ptr<Call> call) {
    const auto [origin, target] = net::split_url(call->url);
    thread_local Bytes path, headers;
    path.assign(target.starts_with('/') ? "" : "/").append(target);
    headers.clear();
    append_end_to_end(headers, call->headers, [](const Header& each) { return each.is("host"); });
    const bool has_left_some_out = headers.size() != call->headers.size();
    // The last request on a connection says so as it would in HTTP/1.1.
    retired_ = has_left_some_out &&
               lists_token(find_header(call->headers, "connection").value_or(""), "close");
    const auto host = has_left_some_out ? find_header(call->headers, "host") : std::nullopt;
    if (!call->body.empty() || (call->method != "GET" && call->method != "HEAD"))
      append_header(headers, "content-length", Digits(call->body.size()));
    const StreamId stream =
        session_.send_request({{":method", call->method},
                               {":scheme", origin.substr(0, origin.find(':'))},
                               {":authority", host.value_or(origin.substr(origin.rfind('/') + 1))},
                               {":path", path}},
                              headers, !call->body.empty());

    call->sending = {.unsent = call->body, .reads_before = reads_};
    if (deadlines_.empty() || call->deadline < deadlines_.begin()->first) set_timer(call->deadline);
    deadlines_.emplace(call->deadline, stream);
    calls_[stream] = std::move(call);
    if (stream == 0) end(stream, "no more streams can be opened");
    report_soon();
  }

 private:
  bool is_lenient() const { return pool_.options_.is_lenient; }

  Call* find(StreamId stream) {
    const auto found = calls_.find(stream);
    return found == calls_.end() ? nullptr : found->second.get();
  }

  void end(StreamId stream, ByteView failure) {
    auto node = calls_.extract(stream);
    if (!node) return;
    node.mapped()->sending.failure = failure;
    deadlines_.erase({node.mapped()->deadline, stream});
    ended_.push_back(std::move(node.mapped()));
    idle_since = pool_.loop_.now();
  }

  void cancel(StreamId stream, ByteView failure) {
    session_.reset(stream, Http2Error::kCancel);
    end(stream, failure);
  }

  // A connection that was silent for a whole timeout may be dead, and gets no more requests.
  void time_out() {
    while (!deadlines_.empty() && deadlines_.begin()->first <= judged_) {
      const StreamId stream = deadlines_.begin()->second;
      Call& call = *calls_.at(stream);
      if (const Duration more = call.sending.has_head && call.more_time
                                    ? call.more_time(call.sending.response.body.size())
                                    : 0ns;
          more > 0ns) {
        deadlines_.erase(deadlines_.begin());
        deadlines_.emplace(call.deadline = pool_.now() + more, stream);
        continue;
      }
      retired_ |= call.sending.reads_before == reads_;
      cancel(stream, "no response in time");
    }
    if (!deadlines_.empty()) set_timer(deadlines_.begin()->first);
    report();
  }

  // All that are overdue by now are judged together, once the loop has read that far.
  void set_timer(RealTime deadline) {
    const RealTime now = pool_.now();
    judged_ = std::max(deadline, now);
    timer_.set(pool_.loop_.now() + (judged_ - now));
  }

  void end_all(ByteView reason) {
    if (reads_ > 0 && !session_.has_peers_settings()) reason = kNoHttp2;
    retired_ = true;
    while (!calls_.empty()) {
      const StreamId stream = deadlines_.begin()->second;
      Call::Sending& sending = calls_.at(stream)->sending;
      const bool was_kept = is_lenient() && has_served_;
      // One that was waiting for a stream can have one elsewhere.
      sending.is_refused = was_kept && !sending.may_have_left;
      end(stream, was_kept && sending.response.status == 0 ? Client::kClosedOnReuse : reason);
    }
  }

  // The requests of one turn share a write.
  void report_soon() {
    if (std::exchange(reporting_soon_, true)) return;
    pool_.loop_.defer(lifetime_.guard([this] {
      reporting_soon_ = false;
      report();
    }));
  }

  void write_what_is_due() {
    thread_local Bytes out;
    while ((!calls_.empty() || !retired_) && stream_->backlog() < kMostBacklog) {
      out.clear();
      session_.take_output(out, kMostBacklog);
      if (out.empty()) return;
      stream_->write(out);
    }
  }

  // Writes, and tells the callers of what has ended. It may destroy the channel.
  void report() {
    write_what_is_due();
    if (session_.is_over()) end_all("the server closed the connection");
    for (const auto alive = lifetime_.observe(); !large_.empty();) {
      const StreamId stream = large_.back();
      large_.pop_back();
      ask_for_room(stream);
      if (alive.expired()) return;
    }

    auto ended = std::exchange(ended_, {});
    Http2Pool& pool = pool_;
    const auto alive = pool.lifetime_.observe();
    if (calls_.empty() && !is_usable()) pool.channels_.erase(place);
    for (std::unique_ptr<Call>& call : ended) {
      if (alive.expired()) return;
      if (call->sending.is_refused && ++call->refusals <= kMostRefusals) {
        pool.choose_channel().send(std::move(call));
      } else {
        call->done(call->outcome(pool.options_.is_lenient));
      }
    }
  }

  void ask_for_room(StreamId stream) {
    Call* const call = find(stream);
    if (!call || call->sending.response.body.size() <= call->sending.room) return;
    const auto [wanted, room] = Client::next_room(call->sending.room);
    call->sending.room = room;
    if (call->more_time) {
      deadlines_.erase({call->deadline, stream});
      deadlines_.emplace(call->deadline = std::min(call->deadline, pool_.now()), stream);
      set_timer(deadlines_.begin()->first);
    }
    const Task read_on = lifetime_.guard([this, stream, end = std::min(room, pool_.options_.body)] {
      const Call* const open = find(stream);
      if (!open) return;
      session_.grant(stream, end + 1 - std::min(end, open->sending.response.body.size()));
      report_soon();
    });
    const Client::OnLarge outlives_call = call->on_large;
    outlives_call ? outlives_call(wanted, read_on) : read_on();
  }

  void on_bytes(ByteView bytes) override {
    ++reads_;
    if (!session_.receive(bytes)) end_all("bad response");
    report();
  }

  void on_drained() override {
    if (session_.has_output()) report();
  }

  void on_error(ByteView reason) override {
    end_all(reason);
    report();
  }

  bool on_field(StreamId stream, const Header& field) override {
    Call* call = find(stream);
    if (!call || call->sending.has_head) return true;  // Trailers are left out.
    OwnedResponse& response = call->sending.response;
    if (field.name == ":status") {
      response = {};  // What came before was an interim response.
      response.headers.reserve(kUsualResponseHead);
      std::from_chars(field.value.begin(), field.value.end(), response.status);
    } else {
      append_header(response.headers, field.name, field.value);
    }
    if (response.headers.size() > kHttp2HeadLimit)
      cancel(stream, "bad response: Its head is too long");
    return true;
  }

  void on_fields_ended(StreamId stream) override {
    if (Call* call = find(stream)) call->sending.has_head = call->sending.response.status >= 200;
  }

  void on_data(StreamId stream, ByteView bytes) override {
    Call* call = find(stream);
    if (!call) return;
    const size_t size = call->sending.response.body.append(bytes).size();
    if (size > pool_.options_.body) return cancel(stream, "bad response: The body is too long");
    if (is_lenient() && size > call->sending.room && size - bytes.size() <= call->sending.room)
      large_.push_back(stream);
  }

  void on_message_ended(StreamId stream) override {
    const Call* call = find(stream);
    if (call && !call->sending.unsent.empty()) session_.reset(stream, Http2Error::kCancel);
    has_served_ = true;
    end(stream, {});
  }

  void on_reset_by_peer(StreamId stream) override {
    if (Call* call = find(stream)) call->sending.was_reset = true;
  }

  // By RFC 9113, section 8.7, a refused stream was not processed. That is believed of one beyond a
  // GOAWAY's last. But HAProxy also resets a stream so when its backend dies amid the request.
  void on_stream_closed(StreamId stream, Http2Error error) override {
    Call* const call = find(stream);
    if (!call) return;
    if (!session_.has_peers_settings()) return end(stream, kNoHttp2);
    Call::Sending& sending = call->sending;
    if (is_lenient() && error == Http2Error::kRefusedStream && sending.response.status == 0) {
      if (sending.was_reset) return end(stream, Client::kClosedOnReuse);
      sending.is_refused = true;
    }
    end(stream, fmt::format("the stream was reset, with error {}", uint32_t(error)));
  }

  void on_head_sent(StreamId stream) override {
    if (Call* call = find(stream)) call->sending.may_have_left = true;
  }

  ByteView* unsent_body(StreamId stream) override {
    Call* call = find(stream);
    return call ? &call->sending.unsent : nullptr;
  }

  Http2Pool& pool_;
  const std::unique_ptr<net::Stream> stream_;
  Http2Session session_{
      is_lenient() ? Http2Session::Side::kWaryClient : Http2Session::Side::kClient, *this, 0,
      kHttp2HeadLimit};
  absl::flat_hash_map<StreamId, std::unique_ptr<Call>> calls_;
  // One timer serves them all. A loop that is behind would do little but ask one for each again.
  absl::btree_set<std::pair<RealTime, StreamId>> deadlines_;
  CallTimer timer_{pool_.loop_, pool_.options_.excuses_waiting, [this] { time_out(); },
                   pool_.options_.clock};
  RealTime judged_;  // What the timer is set to.
  std::vector<std::unique_ptr<Call>> ended_;
  std::vector<StreamId> large_;  // Their responses have passed their room.
  uint64_t reads_ = 0;
  bool has_served_ = false;
  bool reporting_soon_ = false;
  bool retired_ = false;
  Lifetime lifetime_;
};

Http2Pool::Http2Pool(Loop& loop, const Client::Options& options, Dial dial)
    : loop_(loop), options_(options), dial_(std::move(dial)) {}

Http2Pool::~Http2Pool() = default;

void Http2Pool::send(const Request& request, Duration timeout, Client::Done done,
                     Client::OnLarge on_large, Client::Reuse, Client::MoreTime more_time) {
  TERCET_CHECK(!on_large || options_.is_lenient);
  Channel& channel = choose_channel();
  if (channel.load() < options_.waiting) {
    return channel.send(
        std::make_unique<Call>(Call{std::move(done), std::move(on_large), std::move(more_time),
                                    now() + timeout, Bytes(request.method), Bytes(request.target),
                                    Bytes(request.headers), Bytes(request.body)}));
  }
  loop_.defer(lifetime_.guard(
      [done = std::move(done)] { done(fail("too many requests are waiting for a connection")); }));
}

RealTime Http2Pool::now() const { return options_.clock ? options_.clock->now() : loop_.now(); }

Http2Pool::Channel& Http2Pool::choose_channel() {
  Channel* emptiest = nullptr;
  size_t handshakes = 0;
  for (Channel& channel : channels_) {
    if (channel.has_room()) return channel;
    handshakes += channel.is_in_handshake();
    if (channel.is_usable() && (!emptiest || channel.load() < emptiest->load()))
      emptiest = &channel;
  }
  if (emptiest && (channels_.size() >= options_.connections || handshakes >= options_.handshakes))
    return *emptiest;
  const auto place = channels_.emplace(channels_.end(), *this);
  place->place = place;
  return *place;
}

bool Http2Pool::tidy(RealTime now) {
  channels_.remove_if([&](const Channel& channel) {
    return channel.load() == 0 && now - channel.idle_since >= options_.idle;
  });
  return channels_.empty();
}

}  // namespace tercet::http
