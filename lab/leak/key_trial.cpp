#include "lab/leak/key_trial.h"

#include <array>

#include "lab/leak/guest_sender.h"
#include "lab/leak/spy.h"
#include "lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr Duration kTuning = 3min;

class RealRig final : public key::Rig {
 public:
  RealRig(const client::Cluster& cluster, const LeakSettings& settings, const Trial& trial,
          SendersGateways gateways)
      : cluster_(cluster), settings_(settings), trial_(trial), gateways_(std::move(gateways)) {}

  RealTime now() override { return loop_.now(); }
  Result<> wait_until(RealTime time) override {
    alarm_->set(time);
    loop_.run();
    return load::wait_until(now());
  }

  Result<> deploy(const key::SpyDeployment& asked) override {
    stop(asked.role);
    auto guest = DeployedGuest::deploy(cluster_, request_for(asked), settings_.spy_wasm);
    TERCET_TRY(guest);
    Post& post = post_of(asked.role);
    post.guest = std::move(*guest);
    post.client.emplace(loop_, post.guest->status().url, no_others_,
                        load::GuestClient::Options{
                            .http = {.tls = cluster_.tls(), .connections = 16, .pipeline = 64},
                            .try_timeout = 10s,
                            .patience = 0s});
    return {};
  }

  void stop(key::SpyRole role) override {
    post_of(role).client.reset();
    post_of(role).guest.reset();
  }

  void ask(key::SpyRole role, const std::string& path, OnReply on_reply) override {
    post_of(role).client.value().call(
        std::make_shared<const load::Message>(load::Message{.path = path}),
        [this, on_reply = std::move(on_reply)](load::Ending, const Response& response) {
          const std::optional<SpyReply> reply = SpyReply::read(response, now());
          if (!reply) return on_reply(std::nullopt);
          on_reply(key::TimedReply{reply->received, reply->taken, reply->spent});
        });
  }

  Standing look_at_receiver() override {
    const auto guest = cluster_.guest(post_of(key::SpyRole::kReceiver).guest->status().name);
    return guest ? Standing{seats_of(*guest), guest->slips} : Standing{};
  }

 private:
  struct Post {
    std::unique_ptr<DeployedGuest> guest;
    std::optional<load::GuestClient> client;
  };

  Post& post_of(key::SpyRole role) { return posts_[static_cast<size_t>(role)]; }

  api::DeployRequest request_for(const key::SpyDeployment& asked) const {
    api::DeployRequest request;
    if (asked.role == key::SpyRole::kReceiver) {
      // It is as large as the other attacks' receivers, so that it fits the same hosts.
      request = settings_.deployment;
      request.release = trial_.variant;
      request.env.push_back(key::rests_for(key::Computation::kSlowCode, asked.mips));
    } else {
      request.memory_mib = kSmallMemoryMib;
      request.key_limit = kSmallKeyLimit;
      request.data_mib = 1;
    }
    const bool sends =
        asked.role == key::SpyRole::kSender || asked.role == key::SpyRole::kSecondSender;
    if (sends) request.release = "at-once";
    if (asked.role == key::SpyRole::kGauge) request.timing = "none";
    request.gateway = sends ? gateways_.far : gateways_.near;
    request.tenant = asked.tenant;
    request.on = asked.hosts;
    request.mips = asked.mips;
    return named_afresh(std::move(request), "key");
  }

  const client::Cluster& cluster_;
  const LeakSettings& settings_;
  const Trial& trial_;
  const SendersGateways gateways_;
  net::EventLoop loop_;
  const std::unique_ptr<Timer> alarm_ = loop_.make_punctual_timer([this] { loop_.stop(); });
  load::Gateways no_others_;
  std::array<Post, key::kRoles> posts_;
};

}  // namespace

Result<TrialResult> run_key_trial(const client::Cluster& cluster, const api::ClusterView& status,
                                  const LeakSettings& settings, const Trial& trial) {
  if (status.gateways.empty()) return fail("the cluster has no gateway");
  const std::string& chosen = settings.deployment.gateway;
  const auto gateways =
      choose_gateways(status.gateways, chosen.empty() ? status.gateways.front().id : chosen, "");
  TERCET_TRY(gateways);

  const Sharing sharing = trial.attack->sharing;
  key::AttackPlan plan{.shared_hosts = sharing == Sharing::kTwoHosts  ? 2u
                                       : sharing == Sharing::kOneHost ? 1u
                                                                      : 0u,
                       .tick = tick_of(settings),
                       .tuning = kTuning,
                       .length = settings.length > 0s ? settings.length : trial.attack->length,
                       .seed = load::Random::fresh_seed(),
                       .on_progress = settings.on_progress};
  for (const api::HostView& host : status.hosts) {
    (plan.seats.size() < kSeats ? plan.seats : plan.others).push_back(host.id);
  }
  RealRig rig(cluster, settings, trial, *gateways);
  return key::attack(rig, plan).map([&](key::AttackResult outcome) {
    return TrialResult{.sender = std::string(trial.attack->name),
                       .variant = trial.variant,
                       .key = std::move(outcome)};
  });
}

}  // namespace tercet::leak
