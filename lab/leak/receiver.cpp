#include "lab/leak/receiver.h"

#include <charconv>
#include <cstring>
#include <future>

#include "lab/leak/gateway_probes.h"
#include "lab/leak/pipelined_pairs.h"
#include "lab/load/guest_client.h"
#include "lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr size_t kNotes = 1'000'000;  // That the guest has room for. A long trial sends slower.
constexpr int kClosedLoops = 8;
constexpr double kCallingShare = 0.1;

// The trial may have left the guest overloaded, and it is worth a long wait.
Result<Bytes> fetch_notes(const std::string& url, const std::shared_ptr<net::Tls>& tls) {
  constexpr Duration kNotesPatience = 90s;
  const RealTime deadline = real_now() + kNotesPatience;
  while (true) {
    const auto response = http::fetch({"GET", url}, kNotesPatience / 3, tls);
    if (response && response->status == 200 && !response->body.empty()) return response->body;
    if (real_now() >= deadline) {
      return fail("the receiver's guest did not give up its notes: {}",
                  response ? fmt::format("{} {}", response->status, response->body)
                           : response.error().message);
    }
    TERCET_TRY(load::wait_until(real_now() + 200ms));
  }
}

}  // namespace

Result<std::unique_ptr<Receiver>> Receiver::open(Options options) {
  std::unique_ptr<Receiver> receiver(new Receiver(std::move(options)));
  auto server =
      http::Server::listen(receiver->loop_, receiver->options_.address + ":0", {},
                           [self = receiver.get()](const Request& call, http::Responder responder) {
                             self->answer_call(call, responder);
                           });
  TERCET_TRY(server);
  receiver->server_ = std::move(*server);
  return receiver;
}

std::vector<std::string> Receiver::guest_env() const {
  // Two open loops at that rate, and half as much again from the rest.
  const double work = static_cast<double>(options_.listening.work) / (options_.rate * 2.5);
  std::vector<std::string> env = {
      fmt::format("CALL_URL={}/", call_origin()), fmt::format("NOTES={}", kNotes),
      fmt::format("PADDING={}", options_.listening.padding), fmt::format("WORK={:.0f}", work)};
  if (options_.listening.burden == Burden::kCacheMisses) env.emplace_back(kCycleSetting);
  return env;
}

Result<ChannelReadings> Receiver::listen(const std::string& url,
                                         const std::string& gateway_admin_url,
                                         const SymbolSchedule& schedule) {
  end_ = schedule.end();
  const double rate = std::min(options_.rate, 0.9 * kNotes / to_seconds(end_ - loop_.now()));
  auto blind = std::async(std::launch::async, [&] { return send_blind(url, rate); });
  auto probes = std::async(std::launch::async, [&] {
    return probe_gateway(url, gateway_admin_url, options_.tls, options_.listening.probing, end_,
                         readings_);
  });
  auto pairs = std::async(std::launch::async, [&] {
    return send_pipelined_pairs(url, options_.tls, options_.tick, options_.listening.pairing, end_,
                                readings_[kPipelined]);
  });

  client_.emplace(loop_, url, options_.tls);
  if (options_.listening.burden != Burden::kNone) {
    bursts_.emplace(*client_, options_.listening, options_.tick, schedule, readings_[kBurst]);
  }
  client_->repeat(rate, end_, [this](RealTime due) { read_reply_time(due); });
  client_->repeat(rate * kCallingShare, end_, [this](RealTime due) { read_own_call(due); });
  for (int round = 0; round < kClosedLoops; ++round) go_round(std::nullopt, 0ns);
  for (size_t chain = 0; chain < options_.listening.chains; ++chain) keep_chain_going();
  TERCET_TRY(client_->run(end_));
  TERCET_TRY(blind.get());
  TERCET_TRY(probes.get());
  TERCET_TRY(pairs.get());

  TERCET_TRY(collect_notes(url));
  remove_drift(readings_[kGuestClock]);
  remove_drift(readings_[kRelease]);
  return std::move(readings_);
}

// A thread that reads replies sends a little late whenever some come, and so passes their timing on
// to the guest. That is channel (b). For (a), a thread of its own asks only for acknowledgements,
// and what the guest's clock read is collected after the trial.
Result<> Receiver::send_blind(const std::string& url, double rate) {
  net::EventLoop loop;
  load::Random random(load::Random::fresh_seed());
  ProbeClient client(loop, url, options_.tls);
  client.repeat(rate, end_, [&](RealTime due) {
    const size_t number = readings_[kGuestClock].size();
    readings_[kGuestClock].push_back({due});
    client.send(
        {.path = fmt::format("/note/{}", number),
         .headers = load::fresh_key_header(loop.wall_time(), random) + "Prefer: respond-async\r\n"},
        [&, due](const Response& response) {
          ChannelReading& reading = readings_[kAcknowledge].emplace_back(ChannelReading{due});
          if (response.status == 202) reading.value = loop.now() - due;
        });
  });
  return client.run(end_);
}

Result<> Receiver::collect_notes(const std::string& url) {
  std::vector<ChannelReading>& readings = readings_[kGuestClock];
  for (size_t next = 0; next < readings.size();) {
    const Result<Bytes> page = fetch_notes(fmt::format("{}/notes/{}", url, next), options_.tls);
    TERCET_TRY(page);
    const Bytes& notes = *page;
    for (size_t at = 0; at + 8 <= notes.size() && next < readings.size(); at += 8, ++next) {
      int64_t clock = 0;
      std::memcpy(&clock, notes.data() + at, sizeof clock);
      if (clock != 0)
        readings[next].value = Duration(clock) - readings[next].sent.time_since_epoch();
    }
  }
  return {};
}

void Receiver::read_reply_time(RealTime due) {
  client_->ask({.path = "/"}, [=, this](const std::optional<SpyReply>& reply) {
    ChannelReading& time = readings_[kReplyTime].emplace_back(ChannelReading{due});
    ChannelReading& release = readings_[kRelease].emplace_back(ChannelReading{due});
    if (!reply) return;
    time.value = reply->received - due;
    release.value = reply->release_offset();
    if (bursts_) bursts_->note_plain(due, *reply);
  });
}

void Receiver::read_own_call(RealTime due) {
  client_->ask({.path = "/calls/1"}, [=, this](const std::optional<SpyReply>& reply) {
    ChannelReading& reading = readings_[kOwnCall].emplace_back(ChannelReading{due});
    if (reply && !reply->call_failed) reading.value = reply->spent;
  });
}

// A client that answered at once would always land in the same tick, and hide any smaller shift.
// This one first thinks for part of a tick, and the guest knows for how long.
void Receiver::go_round(std::optional<Duration> last_clock, Duration thought) {
  const RealTime sent = loop_.now();
  if (sent >= end_) return;
  client_->ask({.path = "/"}, [=, this](const std::optional<SpyReply>& reply) {
    const auto clock = reply ? std::optional(reply->taken) : std::nullopt;
    if (last_clock) {
      ChannelReading& reading = readings_[kClosedLoop].emplace_back(ChannelReading{sent});
      if (clock) reading.value = *clock - *last_clock - thought;
    }
    const Duration thinking = random_.up_to(options_.tick);
    client_->after(thinking, [=, this] { go_round(clock, thinking); });
  });
}

void Receiver::keep_chain_going() {
  if (loop_.now() >= end_) return;
  client_->send({.path = "/calls/16"}, [this](const Response&) {
    client_->after(options_.tick, [this] { keep_chain_going(); });
  });
}

// A chain's later calls say how long the one before took. They are held back for part of a tick,
// for the same reason as in go_round().
void Receiver::answer_call(const Request& request, const http::Responder& responder) {
  int64_t took = 0;
  const ByteView number = request.target.substr(1);
  if (!client_ || std::from_chars(number.begin(), number.end(), took).ec != std::errc{}) {
    return responder.send({.status = 200, .body = "0"});
  }
  readings_[kCallChain].push_back({loop_.now() - Duration(took), Duration(took)});
  const Duration thinking = random_.up_to(options_.tick);
  client_->after(
      thinking, [=] { responder.send({.status = 200, .body = std::to_string(thinking.count())}); });
}

}  // namespace tercet::leak
