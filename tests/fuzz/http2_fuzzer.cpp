// An HTTP/2 connection under a script of frames, good and bad, with answers and waits between them.
// Whatever reaches the handler is within the limits and safe to print as HTTP/1.1, the client gets
// whole frames, and nothing stays counted as buffered.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/base/check.h"
#include "platform/http/http2_connection.h"
#include "support/http2_frames.h"

namespace tercet {
namespace {

using test::Frame;

constexpr http::Limits kLimits{.body = 6000, .head = 400, .pipeline = 4};

struct Socket final : net::Stream {
  Socket(Bytes& sent, const size_t& unsent) : sent(sent), unsent(unsent) {}

  void start(Reader& given) override { reader = &given; }
  void write(ByteView head, ByteView body) override { sent.append(head).append(body); }
  size_t backlog() const override { return unsent; }
  void set_reading(bool) override {}
  void finish() override {}

  Bytes& sent;
  const size_t& unsent;
  Reader* reader = nullptr;
};

class Script final : http::ConnectionOwner {
 public:
  explicit Script(FuzzedDataProvider& data) : data_(data) {
    auto socket = std::make_unique<Socket>(sent_, unsent_);
    const Socket& client = *socket;
    ConnectionOwner& owner = *this;
    connection_ =
        std::make_shared<http::Http2Connection>(loop(), owner, kLimits, 1, std::move(socket));
    reader_ = client.reader;
    say(test::http2_greeting());
    while (!closed_ && data_.remaining_bytes() > 0) act();

    connection_->close();
    while (!unanswered_.empty()) answer_one();
    turn();
    ByteView rest = sent_;
    test::take_frames(rest);
    TERCET_CHECK(closed_ && rest.empty() && buffered_ == 0);
  }

 private:
  static net::EventLoop& loop() {
    static net::EventLoop shared;
    return shared;
  }

  static void turn() {
    loop().defer([] { loop().stop(); });
    loop().run();
  }

  int choose(int count) { return data_.ConsumeIntegralInRange(0, count - 1); }
  Bytes text() { return data_.ConsumeRandomLengthString(300); }
  uint32_t some_stream() { return last_stream_ - 2 * choose(4); }

  Bytes fields() {
    Bytes block;
    for (int left = choose(4); left > 0; --left) {
      const char* const kNames[] = {"content-length", "cookie", "expect", "host", "a", ":path"};
      const Bytes name = choose(8) == 0 ? text() : kNames[choose(std::size(kNames))];
      const Bytes values[] = {std::to_string(choose(8) * 1000), "100-continue", Bytes(150, 'v')};
      block += test::pack(name, choose(4) == 0 ? text() : values[choose(std::size(values))]);
    }
    return block;
  }

  Frame make_frame() {
    const auto end = static_cast<uint8_t>(choose(2));
    switch (choose(12)) {
      case 0:
        return {Frame::Type(choose(12)), data_.ConsumeIntegral<uint8_t>(), some_stream(), text()};
      case 1:
        return {Frame::kReset, 0, some_stream(), Frame::number(8)};
      case 2:
        return {Frame::kWindowUpdate, 0, end ? some_stream() : 0,
                Frame::number(1 + choose(70'000))};
      case 3:
        return {Frame::kSettings, 0, 0, Frame::number(1 + choose(6), 2) + Frame::number(choose(3))};
      case 4:
        return {Frame::kHeaders, Frame::kWhole, some_stream(), fields()};
      case 5:
      case 6:
      case 7:
        return {Frame::kData, end, some_stream(), Bytes(choose(6) * 1000, 'b')};
      default:
        last_stream_ += 2;
        const Bytes head = test::pack_request(choose(4) == 0 ? "HEAD" : "POST", "/" + text());
        return {Frame::kHeaders, uint8_t(Frame::kEndHeaders | end), last_stream_, head + fields()};
    }
  }

  void act() {
    switch (choose(24)) {
      case 0:
        return connection_->wind_down();
      case 1:
        if (connection_->is_overdue(loop().now() + choose(3) * 20s)) connection_->close();
        return;
      case 2:
        unsent_ = unsent_ > 0 ? 0 : choose(2) * http::Connection::kMaxUnsent + 1;
        if (unsent_ == 0) reader_->on_drained();
        return;
      case 3:
        return choose(8) == 0 ? reader_->on_end() : turn();
      case 4:
      case 5:
        if (!unanswered_.empty()) answer_one();
        return;
      default:
        Bytes frames;
        for (int left = 1 + choose(3); left > 0; --left) frames += make_frame().print();
        const size_t cut = data_.ConsumeIntegralInRange<size_t>(0, frames.size());
        say(ByteView(frames).substr(0, cut));
        say(ByteView(frames).substr(cut));
    }
  }

  // From the heap, so that the sanitizer sees any view that is kept too long.
  void say(ByteView bytes) {
    const std::vector<char> piece(bytes.begin(), bytes.end());
    if (!closed_ && !piece.empty()) reader_->on_bytes({piece.data(), piece.size()});
  }

  void answer_one() {
    std::swap(unanswered_[choose(std::ssize(unanswered_))], unanswered_.back());
    const http::Responder responder = std::move(unanswered_.back());
    unanswered_.pop_back();
    responder.send({uint16_t(200 + choose(5)), "A: b\r\n", Bytes(choose(3) * 40'000, 'r')});
  }

  void handle(const Request& request, http::Responder responder) override {
    TERCET_CHECK(http::is_token(request.method) && request.body.size() <= kLimits.body);
    TERCET_CHECK(request.target.find_first_of(ByteView(" \r\n\0", 4)) == ByteView::npos);
    TERCET_CHECK(request.target.size() + request.headers.size() <= kLimits.head);
    for (ByteView rest = request.headers; const auto header = http::take_header(rest);) {
      TERCET_CHECK(http::is_token(header->name) && header->value.find('\r') == ByteView::npos);
    }
    unanswered_.push_back(std::move(responder));
    TERCET_CHECK(unanswered_.size() <= kLimits.pipeline);
    if (choose(2) == 0) answer_one();
  }
  std::optional<http::Server::Turn> pace(const Request&, size_t, const http::Responder&) override {
    const std::optional<RealTime> turns[] = {RealTime::min(), RealTime::max(), std::nullopt};
    return turns[choose(std::size(turns))];
  }
  void switch_to_http2(http::Connection&, std::unique_ptr<net::Stream>, ByteView) override {}
  void note_buffered(size_t before, size_t now) override { buffered_ += now - before; }
  void note_malformed() override {}
  void forget(http::Connection& connection) override {
    buffered_ -= connection.buffered();
    closed_ = true;
  }

  FuzzedDataProvider& data_;
  Bytes sent_;
  size_t unsent_ = 0;
  std::shared_ptr<http::Connection> connection_;
  net::Stream::Reader* reader_ = nullptr;
  std::vector<http::Responder> unanswered_;
  uint32_t last_stream_ = 7;
  size_t buffered_ = 0;
  bool closed_ = false;
};

}  // namespace
}  // namespace tercet

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  const tercet::Script script(provider);
  return 0;
}
