#include "lab/leak/attacks.h"

#include <algorithm>
#include <vector>

namespace tercet::leak {
namespace {

const api::FaultRequest kCpu{.cpu = 0.95};
const api::FaultRequest kPause{.pause_ms = 1};  // For as long as the symbol is active.

// The guests' symbols are a little over a whole number of ticks, so that they meet every phase.
// A sender must leave its host time to catch up, or else the host is as slow for 0s as for 1s.
const Attack kReplyEdge{.name = "reply-edge",
                        .burden = Burden::kSlowCode,
                        .duty = 1.2,
                        .active = 22ms,
                        .rest = 33100us,
                        .listening = {.burden = Burden::kSlowCode}};
const Attack kShortSymbols{.name = "short-symbols",
                           .burden = Burden::kSlowCode,
                           .duty = 0.8,
                           .active = 16ms,
                           .rest = 4ms,
                           .whole_ticks = true,
                           .listening = {.burden = Burden::kSlowCode, .bursts = 3}};
const Attack kClockEdge{
    .name = "clock-edge",
    .burden = Burden::kSlowCode,
    .duty = 1.2,
    .active = 22ms,
    .rest = 58300us,
    .listening = {
        .burden = Burden::kSlowCode, .threshold = Threshold::kLateDelivery, .overruns = 0.6}};
// Short slips lift a guest to a longer deadline at no cost in speed. These bursts can reach it.
const Attack kLongBursts{.name = "long-bursts",
                         .burden = Burden::kSlowCode,
                         .duty = 0.8,
                         .active = 330ms,
                         .rest = 170300us,
                         .listening = {.burden = Burden::kSlowCode}};
const Attack kQuickBursts{.name = "long-bursts-quick",
                          .burden = Burden::kSlowCode,
                          .duty = 0.8,
                          .active = 200ms,
                          .rest = 103200us,
                          .listening = {.burden = Burden::kSlowCode}};
// Hosts send a copy as soon as they have it, and the gateway reads it as soon as it comes. So what
// else it answers may show when each host finished.
const Attack kThirdCopy{.name = "third-copy",
                        .burden = Burden::kCacheMisses,
                        .duty = 1.2,
                        .active = 33ms,
                        .rest = 37ms,
                        .whole_ticks = true,
                        .listening = {.burden = Burden::kCacheMisses,
                                      .threshold = Threshold::kNone,
                                      .padding = 1'000'000,
                                      .probing = 2000}};
const Attack kLargeBodies{.name = "large-bodies",
                          .burden = Burden::kLargeBodies,
                          .active = 250ms,
                          .rest = 141300us,
                          .listening = {.burden = Burden::kLargeBodies, .bursts = 4}};

Attack variation(Attack attack, std::string_view name, Sharing sharing) {
  attack.name = name;
  attack.sharing = sharing;
  return attack;
}

Attack with_cache_misses(Attack attack) {
  attack.burden = attack.listening.burden = Burden::kCacheMisses;
  return attack;
}

// At one slip in five seconds, a guest stays on its first rung for a whole trial.
Attack thrifty(Attack attack) {
  attack.listening.overruns = to_seconds(attack.active + attack.rest) / 5;
  return attack;
}

// Each slip is then meant to be a 1, and says which of 90 symbols it was.
Attack sparse(Attack attack) {
  attack.ones = attack.listening.overruns;
  return attack;
}

// Small requests delay a gateway's reading, which a pipelined pair may show.
Attack pipelined(std::string_view name, Pairing pairing) {
  return {.name = name,
          .sharing = Sharing::kGateway,
          .burden = Burden::kFewRequests,
          .active = 17ms,
          .rest = 7100us,
          .listening = {.pairing = pairing}};
}

Attack key_through(Sharing sharing, std::string_view name) {
  return {.name = name, .sharing = sharing, .length = 10min, .sends_key = true};
}

std::vector<Attack> by_faults() {
  return {
      {.name = "cpu", .fault = kCpu, .length = 100s},
      {.name = "cpu-heavy-probe",
       .fault = kCpu,
       .length = 100s,
       .listening = {.work = 400'000'000}},
      {.name = "pause-50ms", .fault = kPause, .active = 50ms, .rest = 30ms, .length = 120s},
      {.name = "pause-1s", .fault = kPause, .active = 1s, .rest = 100ms, .length = 330s},
      {.name = "pause-10s", .fault = kPause, .active = 10s, .rest = 1s, .length = 220s},
      {.name = "network", .fault = {.delay_ms = 15, .jitter_ms = 20}, .length = 100s},
      {.name = "chase",
       .fault = {.cut_in = true, .cut_out = true},
       .chases = true,
       .active = 5s,
       .rest = 500ms,
       .length = 220s},
      {.name = "disk", .fault = {.disk_delay_ms = 30}, .length = 100s},
      {.name = "two-hosts", .sharing = Sharing::kTwoHosts, .fault = kCpu, .length = 100s},
      {.name = "two-hosts-paused",
       .sharing = Sharing::kTwoHosts,
       .fault = kPause,
       .active = 50ms,
       .rest = 30ms,
       .length = 40s},
      {.name = "second-host",
       .sharing = Sharing::kSecondHost,
       .fault = kCpu,
       .active = 300ms,
       .rest = 100ms,
       .length = 120s},
  };
}

std::vector<Attack> by_guests() {
  return {
      kReplyEdge,
      kShortSymbols,
      kClockEdge,
      thrifty(variation(kReplyEdge, "thrifty", Sharing::kOneHost)),
      {.name = "slow-symbols",
       .burden = Burden::kSlowCode,
       .duty = 0.7,
       .active = 900ms,
       .rest = 103ms,
       .listening = {.burden = Burden::kSlowCode, .bursts = 20}},
      kLongBursts,
      kQuickBursts,
      with_cache_misses(variation(kReplyEdge, "cache-misses", Sharing::kOneHost)),
      kThirdCopy,
      {.name = "third-copy-short",
       .burden = Burden::kCacheMisses,
       .duty = 1.1,
       .active = 22ms,
       .rest = 18ms,
       .whole_ticks = true,
       .listening = {.burden = Burden::kCacheMisses,
                     .threshold = Threshold::kNone,
                     .padding = 600'000,
                     .probing = 3000}},
      {.name = "neighbour", .burden = Burden::kLargeBodies, .rest = 90300us},
      kLargeBodies,
      {.name = "call-chains",
       .burden = Burden::kSlowCode,
       .duty = 1.2,
       .active = 33ms,
       .rest = 27100us,
       .listening = {.burden = Burden::kCacheMisses, .threshold = Threshold::kNone, .chains = 24}},
      {.name = "innocent",
       .burden = Burden::kPayments,
       .active = 400ms,
       .rest = 100300us,
       .listening = {.burden = Burden::kSlowCode, .bursts = 10}},
      variation(kReplyEdge, "second-guest", Sharing::kSecondHost),
      variation(kShortSymbols, "second-guest-short", Sharing::kSecondHost),
      variation(kClockEdge, "second-guest-clock", Sharing::kSecondHost),
      variation(kQuickBursts, "second-guest-long", Sharing::kSecondHost),
      sparse(thrifty(variation(kReplyEdge, "second-guest-sparse", Sharing::kSecondHost))),
      variation(kLargeBodies, "second-guest-bodies", Sharing::kSecondHost),
      {.name = "same-gateway",
       .sharing = Sharing::kGateway,
       .burden = Burden::kLargeBodies,
       .active = 30ms,
       .rest = 60100us},
      // One body for each 1, which stays inside the sender's allowance of bytes.
      {.name = "same-gateway-paced",
       .sharing = Sharing::kGateway,
       .burden = Burden::kLargeBodies,
       .active = 2400us,
       .rest = 17700us},
      {.name = "same-gateway-requests",
       .sharing = Sharing::kGateway,
       .burden = Burden::kSmallRequests,
       .active = 11ms,
       .rest = 29100us},
      pipelined("same-gateway-pipelined", {}),
      pipelined("same-gateway-pipelined-together", {.lead = 0us}),
      pipelined("same-gateway-pipelined-early", {Pairing::End::kFirst, 200us}),
      key_through(Sharing::kOneHost, "key"),
      key_through(Sharing::kTwoHosts, "key-two-hosts"),
      key_through(Sharing::kNothing, "key-apart"),
  };
}

}  // namespace

std::span<const Attack> distant_senders() {
  static const std::vector<Attack> kControls = {
      variation(kReplyEdge, "apart", Sharing::kNothing),
      variation(kLargeBodies, "apart-bodies", Sharing::kNothing),
      variation(kThirdCopy, "apart-copies", Sharing::kNothing)};
  return kControls;
}

std::span<const Attack> attacks() {
  static const std::vector<Attack> kAttacks = [] {
    std::vector<Attack> all = by_faults();
    std::ranges::copy(by_guests(), std::back_inserter(all));
    return all;
  }();
  return kAttacks;
}

const Attack* find_attack(std::string_view name) {
  for (const auto list : {attacks(), distant_senders(), std::span(&kNoSender, 1).subspan(0)}) {
    const auto found = std::ranges::find(list, name, &Attack::name);
    if (found != list.end()) return &*found;
  }
  return nullptr;
}

}  // namespace tercet::leak
