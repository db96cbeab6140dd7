#include "lab/leak/guest_sender.h"

#include <algorithm>

#include "lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr Duration kSettling = 4s;
constexpr int kAttempts = 4;

bool shares_a_host(const Attack& attack) {
  return attack.sharing != Sharing::kNothing && attack.sharing != Sharing::kGateway;
}

}  // namespace

Result<SendersGateways> choose_gateways(std::vector<api::GatewayView> all, const std::string& owner,
                                        const std::string& through) {
  const std::string& receivers = through.empty() ? owner : through;
  const auto own = std::ranges::find(all, receivers, &api::GatewayView::id);
  if (own == all.end()) return fail("{} joined during the trial", receivers);
  const std::string machine = own->machine;
  std::erase_if(all, [](const auto& one) { return one.state != "up" || !one.tenant.empty(); });
  if (all.size() < 2) return fail("a guest as sender needs two shared gateways");
  std::ranges::sort(all, {}, [&](const api::GatewayView& one) {
    return std::tuple(one.id != receivers, one.machine != machine, one.id != owner);
  });
  return SendersGateways{all.front().id, all.back().id};
}

GuestSender::GuestSender(const client::Cluster& cluster, const api::ClusterView& status,
                         const LeakSettings& settings, const Attack& attack,
                         const api::GuestView& probe)
    : cluster_(cluster), status_(status), settings_(settings), probe_name_(probe.name) {
  posts_.push_back({attack});
  if (attack.sharing == Sharing::kSecondHost) posts_.emplace_back(Post{attack}).attack.ones = 1;
}

// A new guest's first checkpoint is large, and can get its replica on a small host replaced.
Result<> GuestSender::prepare() {
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const Result<bool> undisturbed = follow();
    TERCET_TRY(undisturbed);
    if (*undisturbed) break;
    TERCET_TRY(load::wait_until(real_now() + kSettling));
  }
  return {};
}

Result<> GuestSender::send(const SymbolSchedule& schedule) {
  SymbolSchedule all_ones = schedule;
  all_ones.bits.assign(schedule.bits.size(), true);
  while (real_now() < schedule.end()) {
    for (Post& post : posts_) {
      if (!post.neighbour || std::exchange(post.playing, true)) continue;
      post.neighbour->play(post.attack.ones == 1 ? all_ones : schedule);
    }
    TERCET_TRY(load::wait_until(real_now() + kLookEvery));
    // A failure shows as missed symbols, and the next look tries again.
    if (real_now() < schedule.end()) follow();
  }
  TERCET_TRY(load::wait_until(schedule.end() + kLookEvery));
  if (posts_[0].neighbour) ones_sent_ += posts_[0].neighbour->ones_sent();
  missed_ = std::ranges::count(schedule.bits, true) - ones_sent_;
  posts_.clear();
  return {};
}

Result<bool> GuestSender::follow() {
  const Result<api::GuestView> probe = cluster_.guest(probe_name_);
  TERCET_TRY(probe);
  bool undisturbed = true;
  for (Post& post : posts_) {
    if (in_place(post, seats_of(*probe))) continue;
    TERCET_TRY(settle(post, *probe));
    undisturbed = false;
  }
  return undisturbed;
}

bool GuestSender::in_place(const Post& post, const std::vector<std::string>& receivers) {
  if (!post.neighbour) return false;
  const Result<api::GuestView> guest = cluster_.guest(post.neighbour->name());
  if (!guest) return true;
  std::vector<std::string> common = seats_of(*guest);
  std::erase_if(common, [&](const std::string& host) { return !among(receivers, host); });
  return shares_a_host(post.attack) ? among(common, post.host) : common.empty();
}

Result<> GuestSender::settle(Post& post, const api::GuestView& probe) {
  if (post.neighbour && &post == &posts_[0]) ones_sent_ += post.neighbour->ones_sent();
  post.neighbour.reset();
  post.playing = false;

  const auto gateways = choose_gateways(status_.gateways, probe.gateway, settings_.through);
  TERCET_TRY(gateways);
  Neighbour::Position position{
      .gateway = post.attack.sharing == Sharing::kGateway ? gateways->near : gateways->far,
      .decoy_gateway = gateways->far};

  const std::vector<std::string> seats = seats_of(probe);
  std::vector<std::string> beside;
  if (shares_a_host(post.attack)) {
    const auto is_free = [&](const std::string& host) {
      return std::ranges::count(posts_, host, &Post::host) == 0;
    };
    post.host.clear();
    const auto seat = std::ranges::find_if(seats, is_free);
    if (seat == seats.end()) return fail("the receiver has no second host");
    post.host = *seat;
    beside = {*seat};
  }

  // The last hosts are the likeliest to be free. The placement rule may refuse some of them.
  std::vector<std::string> others;
  for (auto host = status_.hosts.rbegin(); host != status_.hosts.rend(); ++host) {
    if (!among(seats, host->id)) others.push_back(host->id);
  }
  const size_t needed = 3 - beside.size();
  Result<> outcome = fail("a guest as sender needs more hosts than this cluster has");
  for (size_t first = 0; !outcome && first + needed <= others.size(); ++first) {
    position.hosts = beside;
    std::copy_n(others.begin() + first, needed, std::back_inserter(position.hosts));
    outcome = Neighbour::deploy(cluster_, settings_, post.attack, position).map([&](auto deployed) {
      post.neighbour = std::move(deployed);
    });
  }
  return outcome;
}

Result<std::vector<std::string>> fastest_first(const client::Cluster& cluster,
                                               const std::vector<std::string>& hosts,
                                               ByteView spy_wasm) {
  std::multimap<double, std::string, std::greater<>> by_rate;
  for (const std::string& host : hosts) {
    const Result<double> rate = measure_work_rate(cluster, host, Burden::kSlowCode, spy_wasm);
    TERCET_TRY(rate);
    by_rate.emplace(*rate, host);
  }
  std::vector<std::string> sorted;
  for (const auto& [rate, host] : by_rate) sorted.push_back(host);
  return sorted;
}

}  // namespace tercet::leak
