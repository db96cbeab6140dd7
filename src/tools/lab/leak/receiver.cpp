#include "tools/lab/leak/receiver.h"

#include <future>

#include "platform/http/headers.h"

namespace tercet::leak {
namespace {

constexpr int kClosedLoops = 8;
constexpr double kCallingShare = 0.1;
constexpr size_t kCollectedAtOnce = 256;

std::optional<Duration> clock_in(const Response& response, ByteView field = "now_ns") {
  const auto nanoseconds = load::integer_field(response.body, field);
  return nanoseconds ? std::optional(Duration(*nanoseconds)) : std::nullopt;
}

load::Message numbered(size_t number, ByteView more_headers = "") {
  return {.path = "/", .headers = fmt::format("Idempotency-Key: {}\r\n{}", number, more_headers)};
}

}  // namespace

Result<std::unique_ptr<Receiver>> Receiver::open(Options options) {
  std::unique_ptr<Receiver> receiver(new Receiver(std::move(options)));
  auto server = http::Server::listen(
      receiver->loop_, receiver->options_.address + ":0", {},
      [](const Request&, http::Responder responder) { responder.send({.status = 204}); });
  TERCET_TRY(server);
  receiver->server_ = std::move(*server);
  return receiver;
}

std::vector<std::string> Receiver::probe_env() const {
  return {"CALL_URL=" + call_origin() + "/", "CALL_FOR=/call"};
}

Result<std::array<std::vector<Symbol>, kChannels>> Receiver::listen(const std::string& url,
                                                                    const Schedule& schedule) {
  end_ = schedule.end();
  const double rate = std::min(options_.rate, kMaxInputs / to_seconds(end_ - loop_.now()));
  auto blind = std::async(std::launch::async, [&] { return send_blind(url, rate); });

  client_.emplace(loop_, url, options_.tls);
  client_->repeat(rate, end_, [this](RealTime due) { read_reply_time(due); });
  client_->repeat(rate * kCallingShare, end_, [this](RealTime due) { read_own_call(due); });
  for (int round = 0; round < kClosedLoops; ++round) go_round(std::nullopt, 0ns);
  TERCET_TRY(client_->run(end_));
  TERCET_TRY(blind.get());

  for (size_t first = 0; first < kCollectedAtOnce; ++first) collect_clock(first);
  TERCET_TRY(client_->run(end_));
  remove_drift(readings_[kGuestClock]);

  std::array<std::vector<Symbol>, kChannels> seen;
  for (size_t channel = 0; channel < kChannels; ++channel) {
    seen[channel] = sort_into_symbols(readings_[channel], schedule);
  }
  return seen;
}

// A thread that reads replies sends a little late whenever some come, and so passes their timing on
// to the guest. That is channel (b). For (a), a thread of its own asks only for acknowledgements,
// and what the guest's clock read is collected after the trial.
Result<> Receiver::send_blind(const std::string& url, double rate) {
  net::EventLoop loop;
  ProbeClient client(loop, url, options_.tls);
  client.repeat(rate, end_, [&](RealTime due) {
    client.send(numbered(readings_[kGuestClock].size(), "Prefer: respond-async\r\n"),
                [&, due](const Response& response) {
                  readings_[kAcknowledge].push_back({due});
                  if (response.status == 202)
                    readings_[kAcknowledge].back().value = loop.now() - due;
                });
    readings_[kGuestClock].push_back({due});
  });
  return client.run(end_);
}

void Receiver::collect_clock(size_t number) {
  if (number >= readings_[kGuestClock].size()) return;
  client_->send(numbered(number), [=, this](const Response& response) {
    Reading& reading = readings_[kGuestClock][number];
    const auto clock = clock_in(response);
    if (clock && http::find_header(response.headers, "Idempotent-Replayed")) {
      reading.value = *clock - reading.sent.time_since_epoch();
    }
    collect_clock(number + kCollectedAtOnce);
  });
}

void Receiver::read_reply_time(RealTime due) {
  client_->send({.path = "/"}, [=, this](const Response& response) {
    readings_[kReplyTime].push_back({due});
    if (response.status == 200) readings_[kReplyTime].back().value = loop_.now() - due;
  });
}

void Receiver::read_own_call(RealTime due) {
  client_->send({.path = "/call"}, [=, this](const Response& response) {
    const bool called = load::integer_field(response.body, "call_status") == 204;
    readings_[kOwnCall].push_back({due, called ? clock_in(response, "call_ns") : std::nullopt});
  });
}

// A client that answered at once would always land in the same tick, and hide any smaller shift.
// This one first thinks for part of a tick, and the guest knows for how long.
void Receiver::go_round(std::optional<Duration> last_clock, Duration thought) {
  const RealTime sent = loop_.now();
  if (sent >= end_) return;
  client_->send({.path = "/"}, [=, this](const Response& response) {
    const auto clock = clock_in(response);
    if (last_clock) {
      readings_[kClosedLoop].push_back({sent});
      if (clock) readings_[kClosedLoop].back().value = *clock - *last_clock - thought;
    }
    const Duration thinking = random_.up_to(options_.tick);
    client_->after(thinking, [=, this] { go_round(clock, thinking); });
  });
}

}  // namespace tercet::leak
