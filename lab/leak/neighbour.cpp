#include "lab/leak/neighbour.h"

namespace tercet::leak {
namespace {

constexpr Duration kLongestComputation = 16ms;
constexpr size_t kBodyBytes = 512 << 10;
constexpr size_t kInstructionsPerByte =
    24;  // As if it parsed them. Bodies alone cost a host little.
constexpr uint32_t kDecoyMemoryMib = 24;

std::shared_ptr<const load::Message> shared(load::Message message) {
  return std::make_shared<const load::Message>(std::move(message));
}

load::GuestClient::Options one_try(std::shared_ptr<net::Tls> tls) {
  return {.http = {.tls = std::move(tls), .connections = 16, .pipeline = 64},
          .try_timeout = 10s,
          .patience = 0s};
}

}  // namespace

Neighbour::Traffic Neighbour::traffic_for(const Attack& attack, double work_per_second) {
  const auto always = [](load::Message message, Duration spacing, size_t together, size_t window) {
    const auto both = shared(std::move(message));
    return Traffic{both, both, spacing, together, window};
  };
  switch (attack.burden) {
    case Burden::kLargeBodies: {
      const size_t bytes = allowed_bytes(attack.active + attack.rest);
      const size_t bodies = bytes / kBodyBytes + 1;
      return always(large_body(bytes / bodies), attack.active / bodies + 1ns, 1, 5);
    }
    case Burden::kSmallRequests:
      return always({.path = "/"}, 1ms, 48, 1024);
    case Burden::kFewRequests:
      return always({.path = "/"}, 400us, 2, 1024);
    case Burden::kPayments:
      return always({.method = "POST",
                     .path = "/transfer",
                     .body = R"({"from":1,"to":2,"amount":1,"work":250000})"},
                    1ms, 6, 512);
    case Burden::kNone:
    case Burden::kSlowCode:
    case Burden::kCacheMisses:
      break;
  }
  const int64_t pieces = (attack.active - 1ns) / kLongestComputation + 1;
  const Duration spacing = attack.active / pieces + 1ns;
  const double amount = work_per_second * to_seconds(spacing) * attack.duty;
  return {shared(computation(attack.burden, static_cast<size_t>(amount))),
          shared(computation(attack.burden, 0)), spacing, 1, 32};
}

Result<std::unique_ptr<Neighbour>> Neighbour::deploy(const client::Cluster& cluster,
                                                     const LeakSettings& settings,
                                                     const Attack& attack,
                                                     const Position& position) {
  Result<double> work_rate = 0;
  if (computes(attack.burden)) {
    work_rate = measure_work_rate(cluster, position.hosts[0], attack.burden, settings.spy_wasm);
  }
  TERCET_TRY(work_rate);

  const Bytes& wasm =
      attack.burden == Burden::kPayments ? settings.payments_wasm : settings.spy_wasm;
  api::DeployRequest deployment{.on = position.hosts,
                                .gateway = position.gateway,
                                .memory_mib = kSmallMemoryMib,
                                .key_limit = kSmallKeyLimit,
                                .key_history = kSmallKeyLimit};
  if (attack.burden == Burden::kCacheMisses) deployment.env = {kCycleSetting};
  if (attack.burden == Burden::kLargeBodies && attack.sharing != Sharing::kGateway) {
    deployment.env = {fmt::format("WORK={}", kBodyBytes * kInstructionsPerByte)};
  }
  // A tenant's sender would be slowed for its overruns, and its 1s would spill into its 0s. This
  // one is spared that, so that the attack is as strong as any could be.
  if (computes(attack.burden) || attack.burden == Burden::kPayments) deployment.release = "at-once";
  // At the usual speed, ordinary code takes no more than a third of a core.
  if (attack.burden == Burden::kPayments) deployment.mips = 3 * kMipsPerCore;
  auto guest = DeployedGuest::deploy(cluster, named_afresh(deployment, "sender"), wasm);
  TERCET_TRY(guest);

  Result<std::unique_ptr<DeployedGuest>> decoy = nullptr;
  if (!computes(attack.burden) && attack.ones < 1) {
    const api::DeployRequest single{.on = {position.hosts.back()},
                                    .gateway = position.decoy_gateway,
                                    .timing = "none",
                                    .mips = deployment.mips,
                                    .memory_mib = kDecoyMemoryMib,
                                    .key_limit = kSmallKeyLimit,
                                    .key_history = kSmallKeyLimit};
    decoy = DeployedGuest::deploy(cluster, named_afresh(single, "decoy"), wasm);
  }
  TERCET_TRY(decoy);
  return std::unique_ptr<Neighbour>(new Neighbour(std::move(*guest), std::move(*decoy),
                                                  traffic_for(attack, *work_rate), cluster.tls()));
}

Neighbour::Neighbour(std::unique_ptr<DeployedGuest> guest, std::unique_ptr<DeployedGuest> decoy,
                     Traffic traffic, std::shared_ptr<net::Tls> tls)
    : guest_(std::move(guest)),
      decoy_(std::move(decoy)),
      traffic_(std::move(traffic)),
      to_guest_(loop_, guest_->status().url, no_others_, one_try(tls)),
      to_decoy_(loop_, (decoy_ ? decoy_ : guest_)->status().url, no_others_, one_try(tls)) {}

Neighbour::~Neighbour() {
  loop_.post([this] { loop_.stop(); });
  thread_.join();
}

void Neighbour::play(SymbolSchedule schedule) {
  loop_.post([this, schedule = std::move(schedule)] {
    schedule_ = schedule;
    const Duration since = loop_.now() - schedule_.start;
    take_turn(since < 0s ? 0 : since / schedule_.period + 1, 0s);
  });
}

void Neighbour::take_turn(size_t symbol, Duration offset) {
  if (symbol >= schedule_.bits.size()) return;
  agenda_.after(schedule_.start_of(symbol) + offset - loop_.now(), [=, this] {
    for (size_t count = 0; count < traffic_.together; ++count) request(symbol);
    const Duration next = offset + traffic_.spacing;
    if (next < schedule_.active) return take_turn(symbol, next);
    take_turn(symbol + 1, 0s);
  });
}

void Neighbour::request(size_t symbol) {
  const bool bit = schedule_.bits[symbol];
  if (unanswered_[bit] >= traffic_.window) return;
  ++unanswered_[bit];
  (bit ? to_guest_ : to_decoy_)
      .call(bit ? traffic_.one : traffic_.zero, [=, this](load::Ending ending, const Response&) {
        --unanswered_[bit];
        if (!bit || ending != load::Ending::kAnswered || symbol <= last_sent_) return;
        last_sent_ = symbol;
        ++ones_sent_;
      });
}

}  // namespace tercet::leak
