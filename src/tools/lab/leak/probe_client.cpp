#include "tools/lab/leak/probe_client.h"

#include <algorithm>
#include <numbers>

#include "tools/lab/load/waiting.h"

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
               .accept_refusal = true}) {}

void ProbeClient::send(load::Message message, OnReply on_reply) {
  ++unanswered_;
  caller_.call(std::make_shared<const load::Message>(std::move(message)),
               [this, on_reply = std::move(on_reply)](load::Ending, const Response& response) {
                 --unanswered_;
                 on_reply(response);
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

void remove_drift(std::vector<Reading>& readings) {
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

std::vector<Symbol> sort_into_symbols(const std::vector<Reading>& readings,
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
