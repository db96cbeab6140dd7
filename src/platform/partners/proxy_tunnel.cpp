#include "platform/partners/proxy_tunnel.h"

#include <absl/strings/escaping.h>
#include <netdb.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/runtime/lifetime.h"
#include "platform/http/parser.h"
#include "platform/streams/address_race.h"

namespace tercet::net {
namespace {

std::string numbers_of(const Endpoint& endpoint) {
  char host[NI_MAXHOST];
  TERCET_CHECK(getnameinfo(endpoint.get(), endpoint.size, host, sizeof host, nullptr, 0,
                           NI_NUMERICHOST) == 0);
  return host;
}

// One CONNECT, until the proxy has answered it.
class TunnelRequest final : public StaggeredAttempts::Attempt, private Stream::Reader {
 public:
  // It may destroy the request. `surplus` came behind the proxy's agreement.
  using Done =
      std::function<void(const Attempt&, Result<std::unique_ptr<Stream>> tunnel, ByteView surplus)>;

  TunnelRequest(std::unique_ptr<Stream> to_proxy, const HostPort& target, ByteView headers,
                Done done)
      : stream_(std::move(to_proxy)), done_(std::move(done)) {
    answer_.expect_no_body(true);
    stream_->start(*this);
    stream_->write(
        fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n{1}\r\n", target.address(), headers));
  }

 private:
  static constexpr size_t kLongestAnswer = 16 << 10;

  void on_bytes(ByteView bytes) override {
    using enum http::Parser::Step;
    for (http::Parser::Step step; (step = answer_.advance(bytes)) != kNeedsMore;) {
      if (step == kError) return end(fail("the operator's proxy did not answer in HTTP"));
      const uint16_t status = answer_.status();
      if (status >= 300)
        return end(fail("the operator's proxy refused the connection with status {}", status));
      if (step == kMessage && status >= 200) return end(std::move(stream_), bytes);
    }
  }
  void on_end() override { end(fail("the operator's proxy closed the connection")); }
  // A tenant reads the reason, and is not told the proxy's address.
  void on_error(ByteView) override { end(fail("cannot reach the operator's proxy")); }

  void end(Result<std::unique_ptr<Stream>> tunnel, ByteView surplus = {}) {
    std::exchange(done_, {})(*this, std::move(tunnel), surplus);
  }

  std::unique_ptr<Stream> stream_;
  Done done_;
  http::Parser answer_{http::Parser::Side::kLaxResponses, kLongestAnswer, SIZE_MAX};
};

// Nothing that is written reaches the proxy until that has agreed. So several of the server's
// addresses may be tried, whatever the request is.
class TunnelStream final : public Stream {
 public:
  TunnelStream(EventLoop& loop, CallProxy proxy, HostPort server, const Resolve& resolve)
      : loop_(loop), proxy_(std::move(proxy)), server_(std::move(server)) {
    if (resolve) {
      resolve(server_, lifetime_.guard([this](const Endpoints& found) { try_endpoints(found); }));
    } else {
      race({Endpoint{}}, [this](const Endpoint&) { return ask_for(server_.host); });
    }
  }

  void start(Reader& reader) override {
    reader_ = &reader;
    if (below_) below_->start(reader);
  }
  void write(ByteView head, ByteView body) override {
    if (below_) return below_->write(head, body);
    early_.append(head).append(body);
  }
  size_t backlog() const override { return below_ ? below_->backlog() : early_.size(); }
  bool has_unread() const override { return below_ && below_->has_unread(); }
  void set_reading(bool reading) override {
    is_reading_ = reading;
    if (below_) below_->set_reading(reading);
  }
  void join(Party party) override {
    party_ = party;
    if (below_) below_->join(party);
  }
  void limit_each_read(size_t bytes) override {
    longest_read_ = bytes;
    if (below_) below_->limit_each_read(bytes);
  }
  bool is_connecting() const override { return !below_; }
  void finish() override {
    if (below_) below_->finish();
  }

 private:
  void try_endpoints(Endpoints found) {
    if (!found) {
      failure_ = found.error().message;
      return loop_.defer(lifetime_.guard([this] { report_failure(); }));
    }
    // Every proxy has IPv4, and many have nothing else.
    std::stable_partition(found->begin(), found->end(),
                          [](const Endpoint& each) { return each.storage.ss_family == AF_INET; });
    race(*found, [this](const Endpoint& each) { return ask_for(numbers_of(each)); });
  }

  void race(const std::vector<Endpoint>& endpoints, StaggeredAttempts::Begin begin) {
    attempts_.emplace(loop_, endpoints, std::move(begin), [this] { report_failure(); });
  }

  std::unique_ptr<TunnelRequest> ask_for(const std::string& host) {
    std::unique_ptr<Stream> to_proxy = dial(loop_, proxy_.server);
    if (party_) to_proxy->join(*party_);
    return std::make_unique<TunnelRequest>(std::move(to_proxy), HostPort{host, server_.port},
                                           proxy_.headers,
                                           std::bind_front(&TunnelStream::conclude, this));
  }

  void conclude(const StaggeredAttempts::Attempt& attempt, Result<std::unique_ptr<Stream>> tunnel,
                ByteView surplus) {
    if (!tunnel) {
      failure_ = tunnel.error().message;
      return attempts_->note_failure(attempt);
    }
    attempts_.reset();
    below_ = std::move(*tunnel);
    below_->start(*reader_);
    if (party_) below_->join(*party_);
    below_->limit_each_read(longest_read_);
    below_->set_reading(is_reading_);
    const auto alive = lifetime_.observe();
    reader_->on_connected();
    if (!early_.empty()) {
      below_->write(std::exchange(early_, {}));
      if (below_->backlog() == 0) reader_->on_drained();
    }
    if (!alive.expired() && !surplus.empty()) reader_->on_bytes(surplus);
  }

  void report_failure() { reader_->on_error(std::exchange(failure_, {})); }

  EventLoop& loop_;
  const CallProxy proxy_;
  const HostPort server_;
  std::optional<StaggeredAttempts> attempts_;
  std::string failure_;            // Of the last attempt.
  std::unique_ptr<Stream> below_;  // Once the proxy has agreed. It then reports to the reader.
  Reader* reader_ = nullptr;
  Bytes early_;
  std::optional<Party> party_;
  size_t longest_read_ = SIZE_MAX;
  bool is_reading_ = true;
  Lifetime lifetime_;
};

}  // namespace

Result<CallProxy> CallProxy::parse(ByteView url, ByteView credentials,
                                   const std::vector<std::string>& origins) {
  if (url.find('@') != ByteView::npos)
    return fail("anyone can read a command line: give the proxy's password with --call-proxy-auth");
  if (url.ends_with('/')) url.remove_suffix(1);
  const Result<Origin> where =
      parse_origin(url.find("://") == ByteView::npos ? "http://" + Bytes(url) : Bytes(url));
  if (!where || where->secure)
    return fail("--call-proxy takes http://HOST:PORT, and '{}' is not of that form", url);
  CallProxy proxy{where->server};
  if (!credentials.empty()) {
    if (credentials.find(':') == ByteView::npos)
      return fail("the file of --call-proxy-auth must hold USER:PASSWORD");
    proxy.headers =
        fmt::format("Proxy-Authorization: Basic {}\r\n", absl::Base64Escape(Bytes(credentials)));
  }
  for (const std::string& text : origins) {
    const Result<OriginPattern> pattern = OriginPattern::parse(text);
    TERCET_TRY(pattern);
    proxy.origins.push_back(*pattern);
  }
  return proxy;
}

bool CallProxy::is_for(const Origin& origin) const {
  return origins.empty() || std::ranges::any_of(origins, [&](const OriginPattern& each) {
           return each.covers(origin);
         });
}

std::unique_ptr<Stream> dial_through(EventLoop& loop, const CallProxy& proxy,
                                     const HostPort& server, const Resolve& resolve) {
  return std::make_unique<TunnelStream>(loop, proxy, server, resolve);
}

}  // namespace tercet::net
