// A gateway's whole path for a client's bytes: the connection, the parser and the front, with a
// guest that echoes. However the bytes are cut up and whenever the answers come, the same inputs
// must reach the guest, and each request must get exactly one well-formed response.
#include <random>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "gateway/front/front.h"
#include "platform/http/headers.h"
#include "platform/http/server_connection.h"

namespace tercet {
namespace {

constexpr http::Limits kLimits{.body = 200, .head = 400, .pipeline = 3};

struct Wire final : net::Stream {
  explicit Wire(Bytes& sent) : sent(sent) {}

  void start(Reader& given) override { reader = &given; }
  void write(ByteView head, ByteView body) override { sent.append(head).append(body); }
  size_t backlog() const override { return 0; }
  void set_reading(bool) override {}
  void finish() override {}

  Bytes& sent;
  Reader* reader = nullptr;
};

class Session final : http::ConnectionOwner, front::Directory {
 public:
  // With seed 0 the bytes come in one piece.
  Session(ByteView bytes, unsigned seed) : random_(seed) {
    auto wire = std::make_unique<Wire>(sent_);
    const Wire& client = *wire;
    ConnectionOwner& owner = *this;
    const auto connection =
        std::make_shared<http::ServerConnection>(loop(), owner, kLimits, 1, std::move(wire));

    while (!bytes.empty()) {
      // On the heap, so that the sanitizer sees any view that is kept too long.
      const ByteView part = bytes.substr(0, seed == 0 ? bytes.size() : 1 + random_() % 24);
      const std::vector<char> piece(part.begin(), part.end());
      bytes.remove_prefix(part.size());
      client.reader->on_bytes({piece.data(), piece.size()});
      if (!unanswered_.empty() && random_() % 4 == 0) answer_one();
    }
    client.reader->on_end();
    while (!closed_) {
      if (!unanswered_.empty()) answer_one();
      turn();
    }
    check_responses();
  }

  std::vector<Bytes> inputs;

 private:
  static net::EventLoop& loop() {
    static net::EventLoop shared;
    return shared;
  }

  static void turn() {
    loop().defer([] { loop().stop(); });
    loop().run();
  }

  void handle(const Request& request, http::Responder responder) override {
    is_head_.push_back(request.method == "HEAD");
    front_.handle(request, std::move(responder));
  }
  std::optional<http::Server::Turn> pace(const Request& head, size_t,
                                         const http::Responder& responder) override {
    front_.identify(head, responder);
    return RealTime::min();
  }
  void switch_to_http2(http::Connection& from, std::unique_ptr<net::Stream> stream,
                       ByteView) override {
    abandoned_ = std::move(stream);
    from.close();
  }
  void note_buffered(size_t, size_t) override {}
  void note_malformed() override { is_head_.push_back(false); }
  void forget(http::Connection&) override { closed_ = true; }

  Location locate(ByteView name) const override {
    if (name.size() > 1) return Misdirected{};
    return Here{&spec_};
  }

  void submit(GuestId, const ClientInput& input, gateway::Await, gateway::Respond respond,
              Arrival) {
    const Request& request = input.request;
    TERCET_CHECK(input.key.size() <= kMaxKey && request.target.starts_with('/'));
    TERCET_CHECK(request.body.size() <= kLimits.body);
    TERCET_CHECK(!http::find_header(request.headers, "transfer-encoding"));
    inputs.push_back(encode(input));
    // The body stands in for whatever a hostile guest might give as headers.
    unanswered_.push_back([respond, body = Bytes(request.body)] {
      respond({gateway::Verdict::kReplied,
               {false, {static_cast<uint16_t>(199 + body.size()), body, body}}});
    });
    if (random_() % 2 == 0) answer_one();
  }

  void answer_one() {
    std::swap(unanswered_[random_() % unanswered_.size()], unanswered_.back());
    const Task answer = std::move(unanswered_.back());
    unanswered_.pop_back();
    answer();
  }

  void check_responses() {
    ByteView rest = sent_;
    for (const bool is_head : is_head_) {
      skip_continue(rest);
      http::Parser parser(http::Parser::Side::kResponses, 1 << 20, 1 << 20);
      parser.expect_no_body(is_head);
      TERCET_CHECK(parser.advance(rest) == http::Parser::Step::kHead);
      TERCET_CHECK(parser.advance(rest) == http::Parser::Step::kMessage);
    }
    skip_continue(rest);
    TERCET_CHECK(rest.empty());
  }

  static void skip_continue(ByteView& responses) {
    constexpr ByteView kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    if (responses.starts_with(kContinue)) responses.remove_prefix(kContinue.size());
  }

  std::minstd_rand random_;
  const GuestSpec spec_;
  front::Front front_{*this, [this](auto... arguments) { submit(arguments...); }};
  std::vector<Task> unanswered_;
  std::vector<bool> is_head_;  // For each response that is due.
  Bytes sent_;
  std::unique_ptr<net::Stream> abandoned_;  // HTTP/2 has a fuzzer of its own.
  bool closed_ = false;
};

}  // namespace
}  // namespace tercet

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const tercet::ByteView bytes(reinterpret_cast<const char*>(data), size);
  TERCET_CHECK(tercet::Session(bytes, 0).inputs == tercet::Session(bytes, size).inputs);
  return 0;
}
