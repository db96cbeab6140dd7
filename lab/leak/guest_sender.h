// A sender that needs no privilege: a guest of another tenant. The operator's choice of hosts and
// gateways only stands in for a tenant's luck in placement.
#pragma once

#include "lab/leak/neighbour.h"
#include "lab/leak/sender.h"

namespace tercet::leak {

class GuestSender final : public Sender {
 public:
  GuestSender(const client::Cluster& cluster, const api::ClusterView& status,
              const LeakSettings& settings, const Attack& attack, const api::GuestView& probe);

  Result<> prepare() override;
  Result<> send(const SymbolSchedule& schedule) override;
  uint64_t missed() const override { return missed_; }

 private:
  // One of the attacker's guests. The first signals. A second keeps another host busy throughout.
  struct Post {
    Attack attack;
    std::string host;  // The one that it has in common with the receiver, if it should have one.
    std::unique_ptr<Neighbour> neighbour;
    bool playing = false;
  };

  // Deploys again any guest that no longer shares with the receiver what it should.
  // True if none had to be.
  Result<bool> follow();
  bool in_place(const Post& post, const std::vector<std::string>& receivers);
  Result<> settle(Post& post, const api::GuestView& probe);

  const client::Cluster& cluster_;
  const api::ClusterView& status_;
  const LeakSettings& settings_;
  const std::string probe_name_;
  std::vector<Post> posts_;
  uint64_t ones_sent_ = 0;  // By the first post's earlier guests.
  uint64_t missed_ = 0;
};

struct SendersGateways {
  // The one that the receiver's clients use, or if that is its tenant's own, one on the same
  // machine.
  std::string near;
  // One that the receiver's requests do not touch, on another machine if there is one.
  std::string far;
};
// `owner` is the receiver's gateway, and `through` is as in LeakSettings.
Result<SendersGateways> choose_gateways(std::vector<api::GatewayView> all, const std::string& owner,
                                        const std::string& through);

// The hosts in order of how fast they run slow code. Slowing the slowest of three changes little,
// so the sender does best beside the first.
Result<std::vector<std::string>> fastest_first(const client::Cluster& cluster,
                                               const std::vector<std::string>& hosts,
                                               ByteView spy_wasm);

}  // namespace tercet::leak
