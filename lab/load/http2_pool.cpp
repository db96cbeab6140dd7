#include "lab/load/http2_pool.h"

#include "common/base/check.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <set>
#include <vector>

#include "platform/http/call_timer.h"
#include "platform/http/http2_session.h"
#include "platform/http/text.h"
#include "platform/os/address.h"

namespace tercet::http {
namespace {

constexpr size_t kHttp2HeadLimit = 64 << 10;

}  // namespace

// One connection. Its callers hear nothing from inside nghttp2, but from report().
class Http2Pool::Channel final : private net::Stream::Reader, private Http2Session::Events {
 public:
  explicit Channel(Http2Pool& pool) : pool_(pool), stream_(pool.dial_()) { stream_->start(*this); }

  std::list<Channel>::iterator place;
  RealTime idle_since;

  size_t load() const { return calls_.size(); }
  bool is_in_handshake() const { return reads_ == 0; }
  bool is_usable() const { return !retired_ && session_.takes_requests(); }
  bool has_room() const { return is_usable() && load() < session_.peers_most_streams(); }

  void send(const Request& request, Duration timeout, Client::Done done) {
    const auto [origin, target] = net::split_url(request.target);
    const Bytes path = (target.starts_with('/') ? "" : "/") + Bytes(target);
    Bytes headers;
    append_end_to_end(headers, request.headers);
    if (!request.body.empty())
      append_header(headers, "content-length", Digits(request.body.size()));
    const StreamId stream =
        session_.send_request({{":method", request.method},
                               {":scheme", origin.substr(0, origin.find(':'))},
                               {":authority", origin.substr(origin.rfind('/') + 1)},
                               {":path", path}},
                              headers, !request.body.empty());
    // The last request on a connection says so as it would in HTTP/1.1.
    retired_ = lists_token(find_header(request.headers, "connection").value_or(""), "close");

    Call& call = calls_[stream];
    call.done = std::move(done);
    call.reads_before = reads_;
    call.unsent = call.request_body = request.body;
    call.deadline = pool_.loop_.now() + timeout;
    if (deadlines_.empty() || call.deadline < deadlines_.begin()->first) set_timer(call.deadline);
    deadlines_.emplace(call.deadline, stream);
    if (stream == 0) end(stream, "no more streams can be opened");

    // The requests of one turn share a write.
    if (std::exchange(reporting_soon_, true)) return;
    pool_.loop_.defer(lifetime_.guard([this] {
      reporting_soon_ = false;
      report();
    }));
  }

 private:
  struct Call {
    Client::Done done;
    RealTime deadline;
    Bytes request_body;
    ByteView unsent;
    OwnedResponse response;
    Bytes failure;
    uint64_t reads_before = 0;
  };

  Call* find(StreamId stream) {
    const auto found = calls_.find(stream);
    return found == calls_.end() ? nullptr : &found->second;
  }

  void end(StreamId stream, ByteView failure) {
    auto node = calls_.extract(stream);
    if (!node) return;
    node.mapped().failure = failure;
    deadlines_.erase({node.mapped().deadline, stream});
    ended_.push_back(std::move(node.mapped()));
    idle_since = pool_.loop_.now();
  }

  // A connection that was silent for a whole timeout may be dead, and gets no more requests.
  void time_out() {
    while (!deadlines_.empty() && deadlines_.begin()->first <= judged_) {
      const StreamId stream = deadlines_.begin()->second;
      retired_ |= calls_.at(stream).reads_before == reads_;
      session_.reset(stream, Http2Error::kCancel);
      end(stream, "no response in time");
    }
    if (!deadlines_.empty()) set_timer(deadlines_.begin()->first);
    report();
  }

  // All that are overdue by now are judged together, once the loop has read that far.
  void set_timer(RealTime deadline) { timer_.set(judged_ = std::max(deadline, pool_.loop_.now())); }

  void end_all(ByteView failure) {
    retired_ = true;
    while (!calls_.empty()) end(calls_.begin()->first, failure);
  }

  // Writes what is due, and tells the callers of what has ended. It may destroy the channel.
  void report() {
    Bytes out;
    if (!calls_.empty() || !retired_) session_.take_output(out, SIZE_MAX);
    if (!out.empty()) stream_->write(out);
    if (session_.is_over()) end_all("the server closed the connection");

    const std::vector<Call> ended = std::exchange(ended_, {});
    const auto alive = pool_.lifetime_.observe();
    if (calls_.empty() && !is_usable()) pool_.channels_.erase(place);
    for (const Call& call : ended) {
      if (alive.expired()) return;
      const OwnedResponse& response = call.response;
      call.done(call.failure.empty()
                    ? Result<Response>({response.status, response.headers, response.body})
                    : fail("{}", call.failure));
    }
  }

  void on_bytes(ByteView bytes) override {
    ++reads_;
    if (!session_.receive(bytes)) end_all("bad response");
    report();
  }

  void on_error(ByteView reason) override {
    end_all(reason);
    report();
  }

  bool on_field(StreamId stream, const Header& field) override {
    Call* call = find(stream);
    if (!call) return true;
    OwnedResponse& response = call->response;
    if (field.name == ":status") {
      response = {};  // What came before was an interim response.
      std::from_chars(field.value.begin(), field.value.end(), response.status);
    } else {
      append_header(response.headers, field.name, field.value);
    }
    return response.headers.size() <= kHttp2HeadLimit;
  }

  void on_data(StreamId stream, ByteView bytes) override {
    Call* call = find(stream);
    if (!call || call->response.body.append(bytes).size() <= pool_.options_.body) return;
    session_.reset(stream, Http2Error::kCancel);
    end(stream, "bad response: The body is too long");
  }

  void on_message_ended(StreamId stream) override {
    const Call* call = find(stream);
    if (call && !call->unsent.empty()) session_.reset(stream, Http2Error::kCancel);
    end(stream, {});
  }

  void on_stream_closed(StreamId stream, Http2Error error) override {
    if (find(stream))
      end(stream, fmt::format("the stream was reset, with error {}", uint32_t(error)));
  }

  ByteView* unsent_body(StreamId stream) override {
    Call* call = find(stream);
    return call ? &call->unsent : nullptr;
  }

  Http2Pool& pool_;
  const std::unique_ptr<net::Stream> stream_;
  Http2Session session_{Http2Session::Side::kClient, *this, 0, kHttp2HeadLimit};
  std::map<StreamId, Call> calls_;
  // One timer serves them all. A loop that is behind would do little but ask one for each again.
  std::set<std::pair<RealTime, StreamId>> deadlines_;
  CallTimer timer_{pool_.loop_, pool_.options_.excuses_waiting, [this] { time_out(); }};
  RealTime judged_;  // What the timer is set to.
  std::vector<Call> ended_;
  uint64_t reads_ = 0;
  bool reporting_soon_ = false;
  bool retired_ = false;
  Lifetime lifetime_;
};

Http2Pool::Http2Pool(Loop& loop, const Client::Options& options, Dial dial)
    : loop_(loop), options_(options), dial_(std::move(dial)) {}

Http2Pool::~Http2Pool() = default;

void Http2Pool::send(const Request& request, Duration timeout, Client::Done done,
                     Client::OnLarge on_large, Client::Reuse, Client::MoreTime) {
  TERCET_CHECK(!on_large);
  Channel& channel = choose_channel();
  if (channel.load() < options_.waiting) return channel.send(request, timeout, std::move(done));
  loop_.defer(lifetime_.guard(
      [done = std::move(done)] { done(fail("too many requests are waiting for a connection")); }));
}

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
