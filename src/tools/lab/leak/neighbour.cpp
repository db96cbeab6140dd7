#include "tools/lab/leak/neighbour.h"

namespace tercet::leak {
namespace {

// A host with cores to spare hardly notices many small requests. Large ones hold up what its guests
// share: the loop and the log. These take 100 MB/s of it, and most of the guest's time.
constexpr Duration kSpacing = 2500us;
constexpr size_t kBodyBytes = 256 << 10;
constexpr const char* kWork = "WORK=350000";

}  // namespace

Result<std::unique_ptr<Neighbour>> Neighbour::deploy(const client::Cluster& cluster,
                                                     api::Deployment deployment,
                                                     ByteView probe_wasm) {
  deployment.env = {kWork};
  const Result<api::GuestStatus> guest = cluster.deploy(deployment, probe_wasm);
  TERCET_TRY(guest);
  return std::unique_ptr<Neighbour>(new Neighbour(cluster, *guest));
}

Neighbour::Neighbour(const client::Cluster& cluster, const api::GuestStatus& guest)
    : cluster_(cluster),
      name_(guest.name),
      message_(std::make_shared<const load::Message>(
          load::Message{.method = "POST", .path = "/", .body = Bytes(kBodyBytes, 'x')})),
      caller_(loop_, guest.url, no_others_,
              {.http = {.tls = cluster.tls(), .connections = 32, .waiting = 8}, .patience = 0s}) {}

Neighbour::~Neighbour() {
  loop_.post([this] { loop_.stop(); });
  thread_.join();
  cluster_.stop(name_);
}

void Neighbour::flood_until(RealTime end) {
  loop_.post([this, end] { flood(loop_.now(), end); });
}

void Neighbour::flood(RealTime next, RealTime end) {
  if (loop_.now() >= end) return;
  caller_.call(message_, [](load::Ending, const Response&) {});
  agenda_.after(next + kSpacing - loop_.now(), [=, this] { flood(next + kSpacing, end); });
}

}  // namespace tercet::leak
