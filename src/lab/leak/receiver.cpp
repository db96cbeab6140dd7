#include "lab/leak/receiver.h"

#include <algorithm>
#include <numbers>

#include "lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr Duration kTimeout = 12s;
constexpr int kClosedLoops = 8;
constexpr double kAcknowledgedShare = 0.25;
constexpr double kCallingShare = 0.1;

// Evenly spaced sends whose spacing fits no tick meet every phase of the tick equally often. That
// takes the tick's own scatter out of each symbol, and so shows shifts far smaller than a tick.
Duration spacing_for(double rate) {
  constexpr double kIrrational = 0.6 * std::numbers::phi;
  return Duration(static_cast<int64_t>(1e9 / rate * kIrrational));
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
  caller_.emplace(
      loop_, url, no_others_,
      load::Caller::Options{.http = {.tls = options_.tls, .connections = 256, .pipeline = 64},
                            .try_timeout = kTimeout,
                            .patience = kTimeout,
                            .accept_refusal = true});
  end_ = schedule.end();
  const double rate = options_.rate;
  every(spacing_for(rate), loop_.now(), [this] { read_clock_and_reply_time(); });
  every(spacing_for(rate * kAcknowledgedShare), loop_.now(), [this] { read_acknowledgement(); });
  every(spacing_for(rate * kCallingShare), loop_.now(), [this] { read_own_call(); });
  for (int client = 0; client < kClosedLoops; ++client) go_round(std::nullopt, 0ns);

  while (loop_.now() < end_ || unanswered_ > 0) {
    TERCET_TRY(load::wait_until(loop_.now()));
    agenda_.after(100ms, [this] { loop_.stop(); });
    loop_.run();
  }
  remove_drift(readings_[kGuestClock]);
  std::array<std::vector<Symbol>, kChannels> seen;
  for (size_t channel = 0; channel < kChannels; ++channel) {
    seen[channel] = sort_into_symbols(readings_[channel], schedule);
  }
  return seen;
}

void Receiver::send(load::Message message, OnReply on_reply) {
  ++unanswered_;
  caller_->call(std::make_shared<const load::Message>(std::move(message)),
                [this, sent = loop_.now(), on_reply = std::move(on_reply)](
                    load::Ending, const Response& response) {
                  --unanswered_;
                  on_reply(sent, response);
                });
}

void Receiver::every(Duration period, RealTime next, const Task& task) {
  if (next >= end_) return;
  agenda_.after(next - loop_.now(), [=, this] {
    task();
    every(period, next + period, task);
  });
}

void Receiver::note(Channel channel, RealTime sent, bool answered, Duration value) {
  readings_[channel].push_back({sent, answered ? std::optional(value) : std::nullopt});
}

void Receiver::read_clock_and_reply_time() {
  send({.path = "/"}, [this](RealTime sent, const Response& response) {
    const auto clock = load::integer_field(response.body, "now_ns");
    note(kReplyTime, sent, clock.has_value(), loop_.now() - sent);
    note(kGuestClock, sent, clock.has_value(),
         Duration(clock.value_or(0)) - sent.time_since_epoch());
  });
}

void Receiver::read_acknowledgement() {
  const Bytes key = load::fresh_key_header(loop_.wall_time(), random_);
  send({.path = "/", .headers = key + "Prefer: respond-async\r\n"},
       [this](RealTime sent, const Response& response) {
         note(kAcknowledge, sent, response.status == 202, loop_.now() - sent);
       });
}

void Receiver::read_own_call() {
  send({.path = "/call"}, [this](RealTime sent, const Response& response) {
    const bool called = load::integer_field(response.body, "call_status") == 204;
    note(kOwnCall, sent, called,
         Duration(load::integer_field(response.body, "call_ns").value_or(0)));
  });
}

// A client that answered at once would always land in the same tick, and hide any smaller shift.
// This one first thinks for part of a tick, and the guest knows for how long.
void Receiver::go_round(std::optional<int64_t> last_clock, Duration thought) {
  if (loop_.now() >= end_) return;
  send({.path = "/"}, [=, this](RealTime sent, const Response& response) {
    const auto clock = load::integer_field(response.body, "now_ns");
    if (last_clock) {
      note(kClosedLoop, sent, clock.has_value(),
           Duration(clock.value_or(0) - *last_clock) - thought);
    }
    const Duration thinking = random_.up_to(options_.tick);
    agenda_.after(thinking, [=, this] { go_round(clock, thinking); });
  });
}

// The guest's clock has another zero than ours, and on another machine another rate. Both are taken
// from the lower quartile at either end, where interference has the least effect.
void Receiver::remove_drift(std::vector<Reading>& readings) {
  std::vector<Reading> answered;
  std::ranges::copy_if(readings, std::back_inserter(answered),
                       [](const Reading& reading) { return reading.value.has_value(); });
  const auto third = static_cast<ptrdiff_t>(answered.size() / 3);
  if (third == 0) return;
  const auto floor_of = [&](auto first) {
    const RealTime middle = first[third / 2].sent;
    std::ranges::nth_element(first, first + third / 4, first + third, {}, &Reading::value);
    return Reading{middle, first[third / 4].value};
  };
  const Reading early = floor_of(answered.begin());
  const Reading late = floor_of(answered.end() - third);
  const double slope = to_seconds(*late.value - *early.value) / to_seconds(late.sent - early.sent);
  for (Reading& reading : readings) {
    const auto drift = std::chrono::duration_cast<Duration>((reading.sent - early.sent) * slope);
    if (reading.value) *reading.value -= *early.value + drift;
  }
}

std::vector<Symbol> Receiver::sort_into_symbols(const std::vector<Reading>& readings,
                                                const Schedule& schedule) {
  std::vector<Symbol> symbols;
  for (const bool bit : schedule.bits) symbols.push_back({.bit = bit});
  for (const auto& [sent, value] : readings) {
    if (sent < schedule.start || sent >= schedule.end()) continue;
    const Duration since = sent - schedule.start;
    Symbol& symbol = symbols[since / schedule.period];
    (since % schedule.period < schedule.active ? symbol.during : symbol.after)
        .push_back(static_cast<float>(to_milliseconds(value.value_or(kTimeout))));
  }
  return symbols;
}

}  // namespace tercet::leak
