#include "platform/partners/proxy_tunnel.h"

#include <absl/strings/escaping.h>
#include <netdb.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/runtime/lifetime.h"
#include "platform/http/parser.h"

namespace tercet::net {
namespace {

// Every proxy has IPv4, and many have nothing else.
std::string numbers_of_one(const std::vector<Endpoint>& endpoints) {
  const auto four = std::ranges::find_if(
      endpoints, [](const Endpoint& each) { return each.storage.ss_family == AF_INET; });
  const Endpoint& chosen = four == endpoints.end() ? endpoints.front() : *four;
  char host[NI_MAXHOST];
  TERCET_CHECK(
      getnameinfo(chosen.get(), chosen.size, host, sizeof host, nullptr, 0, NI_NUMERICHOST) == 0);
  return host;
}

// Nothing that is written reaches the proxy until that has agreed.
class TunnelStream final : public Stream, private Stream::Reader {
 public:
  TunnelStream(EventLoop& loop, const CallProxy& proxy, const HostPort& server,
               const Resolve& resolve) {
    const auto open = [this, &loop, proxy](const HostPort& target) {
      stand_on(dial(loop, proxy.server));
      below_->write(fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n{1}\r\n", target.address(),
                                proxy.headers));
    };
    answer_->expect_no_body(true);
    if (!resolve) {
      open(server);
      return;
    }
    resolve(server, lifetime_.guard([this, &loop, open,
                                     port = server.port](const Endpoints& found) {
      found ? open({numbers_of_one(*found), port}) : stand_on(failed_stream(loop, found.error()));
      is_unresolved_ = !found;
    }));
  }

  void start(Stream::Reader& reader) override { reader_ = &reader; }
  void write(ByteView head, ByteView body) override {
    if (!is_connecting()) return below_->write(head, body);
    early_.append(head).append(body);
  }
  size_t backlog() const override { return is_connecting() ? early_.size() : below_->backlog(); }
  bool has_unread() const override { return !is_connecting() && below_->has_unread(); }
  void set_reading(bool reading) override {
    is_reading_ = reading;
    if (!is_connecting()) below_->set_reading(reading);
  }
  void join(Party party) override {
    party_ = party;
    if (below_) below_->join(party);
  }
  void limit_each_read(size_t bytes) override {
    if (below_) below_->limit_each_read(bytes);
  }
  bool is_connecting() const override { return answer_ != nullptr; }
  void finish() override {
    if (below_) below_->finish();
  }

 private:
  static constexpr size_t kLongestAnswer = 16 << 10;

  void stand_on(std::unique_ptr<Stream> below) {
    below_ = std::move(below);
    if (party_) below_->join(*party_);
    below_->start(*this);
  }

  void on_bytes(ByteView bytes) override {
    using enum http::Parser::Step;
    const auto alive = lifetime_.observe();
    while (!alive.expired() && is_connecting()) {
      const http::Parser::Step step = answer_->advance(bytes);
      if (step == kNeedsMore) return;
      if (step == kError) return fail_now("the operator's proxy did not answer in HTTP");
      const uint16_t status = answer_->status();
      if (status >= 300)
        return fail_now(
            fmt::format("the operator's proxy refused the connection with status {}", status));
      if (step == kMessage && status >= 200) on_agreed();
    }
    if (!alive.expired() && !bytes.empty()) reader_->on_bytes(bytes);
  }

  void on_agreed() {
    answer_.reset();
    below_->set_reading(is_reading_);
    reader_->on_connected();
    if (early_.empty()) return;
    below_->write(std::exchange(early_, {}));
    if (below_->backlog() == 0) reader_->on_drained();
  }

  void on_drained() override {
    if (!is_connecting()) reader_->on_drained();
  }
  void on_end() override {
    is_connecting() ? fail_now("the operator's proxy closed the connection") : reader_->on_end();
  }
  // A tenant reads the reason, and is not told the proxy's address.
  void on_error(ByteView reason) override {
    if (!is_connecting() || is_unresolved_) return reader_->on_error(reason);
    fail_now("cannot reach the operator's proxy");
  }

  void fail_now(const std::string& reason) {
    below_.reset();
    reader_->on_error(reason);
  }

  std::unique_ptr<Stream> below_;
  Stream::Reader* reader_ = nullptr;
  std::unique_ptr<http::Parser> answer_ =
      std::make_unique<http::Parser>(http::Parser::Side::kLaxResponses, kLongestAnswer, SIZE_MAX);
  Bytes early_;
  std::optional<Party> party_;
  bool is_reading_ = true;
  bool is_unresolved_ = false;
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
