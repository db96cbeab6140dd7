#include "lab/leak/probe_client.h"

#include <algorithm>
#include <numbers>

#include "lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr Duration kTimeout = 12s;

// Evenly spaced sends whose spacing fits no tick meet every phase of the tick equally often. That
// takes the tick's own scatter out of each symbol, and so shows shifts far smaller than a tick.
Duration spacing_for(double rate) {
  constexpr double kIrrational = 0.6 * std::numbers::phi;
  return Duration(static_cast<int64_t>(1e9 / rate * kIrrational));
}

}  // namespace

ProbeClient::ProbeClient(net::EventLoop& loop, const std::string& url,
                         std::shared_ptr<net::Tls> tls)
    : loop_(loop),
      agenda_(loop),
      caller_(loop, url, no_others_,
              {.http = {.tls = std::move(tls), .connections = 256, .pipeline = 64},
               .try_timeout = kTimeout,
               .patience = kTimeout,
               .accept_refusal = true,
               .goes_direct = false}) {}

load::GuestClient::Done ProbeClient::counted(OnReply on_reply) {
  ++unanswered_;
  return [this, on_reply = std::move(on_reply)](load::Ending, const Response& response) {
    --unanswered_;
    on_reply(response);
  };
}

void ProbeClient::send(load::Message message, OnReply on_reply) {
  caller_.call(std::make_shared<const load::Message>(std::move(message)),
               counted(std::move(on_reply)));
}

void ProbeClient::ask(load::Message message,
                      std::function<void(const std::optional<SpyReply>&)> on_reply) {
  send(std::move(message), [this, on_reply = std::move(on_reply)](const Response& response) {
    on_reply(SpyReply::read(response, now()));
  });
}

void ProbeClient::fetch(http::Client& client, const std::string& url, OnReply on_reply) {
  client.send({"GET", url}, kTimeout,
              [done = counted(std::move(on_reply))](const Result<Response>& response) {
                done(load::Ending::kAnswered, response.value_or(Response{}));
              });
}

void ProbeClient::repeat(double rate, RealTime end, std::function<void(RealTime)> task) {
  repeat_from(loop_.now(), spacing_for(rate), end, std::move(task));
}

void ProbeClient::repeat_from(RealTime due, Duration spacing, RealTime end,
                              std::function<void(RealTime)> task) {
  if (due >= end) return;
  after(due - loop_.now(), [=, this] {
    task(due);
    repeat_from(due + spacing, spacing, end, task);
  });
}

Result<> ProbeClient::run(RealTime end) {
  while (loop_.now() < end || unanswered_ > 0) {
    TERCET_TRY(load::wait_until(loop_.now()));
    after(100ms, [this] { loop_.stop(); });
    loop_.run();
  }
  return {};
}

void remove_drift(std::vector<ChannelReading>& readings) {
  std::ranges::sort(readings, {}, &ChannelReading::sent);
  std::vector<ChannelReading> answered;
  std::ranges::copy_if(readings, std::back_inserter(answered),
                       [](const ChannelReading& reading) { return reading.value.has_value(); });
  const auto third = static_cast<ptrdiff_t>(answered.size() / 3);
  if (third == 0) return;
  const auto floor_of = [&](auto first) {
    const RealTime middle = first[third / 2].sent;
    std::ranges::nth_element(first, first + third / 4, first + third, {}, &ChannelReading::value);
    return ChannelReading{middle, first[third / 4].value};
  };
  const ChannelReading early = floor_of(answered.begin());
  const ChannelReading late = floor_of(answered.end() - third);
  const double slope = to_seconds(*late.value - *early.value) / to_seconds(late.sent - early.sent);
  for (ChannelReading& reading : readings) {
    const auto drift = std::chrono::duration_cast<Duration>((reading.sent - early.sent) * slope);
    if (reading.value) *reading.value -= *early.value + drift;
  }
}

std::vector<Symbol> sort_into_symbols(std::vector<ChannelReading> readings,
                                      const SymbolSchedule& schedule) {
  std::ranges::sort(readings, {}, &ChannelReading::sent);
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
