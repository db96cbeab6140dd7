#include "lab/bench/bench.h"

#include <absl/strings/str_split.h>

#include <bit>

#include "lab/bench/bench_session.h"
#include "lab/bench/etcd_stream.h"
#include "lab/bench/padded_module.h"
#include "lab/load/side_by_side.h"
#include "lab/load/waiting.h"
#include "platform/os/process_limits.h"

#include "common/base/clock.h"
#include "platform/os/address.h"

namespace tercet::bench {
namespace {

// The guests of a run. Each place has its share of the load, and one guest at a time.
class GuestPool {
 public:
  GuestPool(const client::Cluster& cluster, const Plan& plan,
            const PaymentsModel::Settings& settings)
      : cluster_(cluster),
        plan_(plan),
        settings_(settings),
        places_(plan.existing.empty() ? plan.guests : plan.existing.size()) {}

  ~GuestPool() {
    if (plan_.keep || !plan_.existing.empty()) return;
    load::side_by_side(places_.size(), plan_.deployers, [this](size_t place) {
      if (places_[place].guest) cluster_.stop(places_[place].guest->name);
      return Result<>{};
    });
  }

  Result<Observations> run() {
    TERCET_TRY(find_gateways());
    TERCET_TRY(fill_places());
    if (plan_.start_at && *plan_.start_at < wall_now()) {
      return fail("--start-at passed before the guests were ready: allow more time");
    }
    BenchSession session(plan_, places_.size(), plan_.skew);
    for (size_t place = 0; place < places_.size(); ++place) start_stream(session, place);
    TERCET_TRY(session.start());

    std::jthread churner([&] { churn(session); });
    TERCET_TRY(
        session.watch([this] { return read_counters(); }, [this] { renew_gateways_if_wanted(); }));
    churner.join();

    std::vector<std::future<LoadStream::Outcome>> outcomes(places_.size());
    for (size_t place = 0; place < places_.size(); ++place) {
      if (places_[place].guest) outcomes[place] = session.crew().finish(place);
    }
    for (size_t place = 0; place < places_.size(); ++place) {
      if (outcomes[place].valid()) collect(session, place, std::move(outcomes[place]));
    }
    Observations observed = session.take();
    observed.schedule = slips_.figures();
    return observed;
  }

 private:
  struct Place {
    std::mutex churning;
    std::optional<api::GuestView> guest;
    std::optional<PaymentsModel> ledger;  // Until the stream takes it.
    std::optional<RealTime> started;      // By churn.
  };

  Result<std::vector<api::NodeCounters>> read_counters() {
    return cluster_.status().and_then([this](const api::ClusterView& status) {
      slips_.sample(status.guests);
      return cluster_.counters(status);
    });
  }

  Result<> find_gateways() {
    return cluster_.gateways().map([this](const std::vector<api::GatewayView>& gateways) {
      std::vector<std::string> origins;
      for (const api::GatewayView& gateway : gateways) {
        if (gateway.state == "up") origins.push_back(gateway.url);
      }
      if (!origins.empty()) gateways_.set(std::move(origins));
    });
  }

  std::string way_to(const api::GuestView& guest) {
    if (plan_.payments.caller.goes_direct) return guest.url;
    const auto [own, path] = net::split_url(guest.url);
    return gateways_.next_after(own).append(path);
  }

  // If the controllers are away, the old list is the best there is. In a long fault it asks ever
  // less often, since hundreds of generators would take the leader's time from the repairs.
  void renew_gateways_if_wanted() {
    constexpr unsigned kLongestGap = 16;
    if (!gateways_.take_demand()) return void(demands_in_a_row_ = 0);
    const unsigned demands = ++demands_in_a_row_;
    if (std::has_single_bit(demands) || demands % kLongestGap == 0) find_gateways();
  }

  Result<> fill_places() {
    plan_.on_progress(fmt::format("Preparing {} guests.", places_.size()));
    if (!plan_.existing.empty()) {
      return load::side_by_side(places_.size(), plan_.deployers,
                                [this](size_t place) { return adopt(place); });
    }
    // Those with chosen hosts go first, while they are sure to fit.
    const size_t chosen = std::min(plan_.placements.size(), places_.size());
    TERCET_TRY(load::side_by_side(chosen, plan_.deployers,
                                  [this](size_t place) { return deploy(place); }));
    return load::side_by_side(places_.size() - chosen, plan_.deployers,
                              [&](size_t place) { return deploy(chosen + place); });
  }

  Result<> adopt(size_t place) {
    const auto guest = cluster_.guest(plan_.existing[place]);
    TERCET_TRY(guest);
    auto ledger = survey(guest->url, settings_, gateways_, plan_.payments.caller);
    TERCET_TRY(ledger);
    places_[place].guest = *guest;
    slips_.enter(*guest);
    places_[place].ledger = std::move(*ledger);
    return {};
  }

  api::DeployRequest next_deployment(size_t place) {
    api::DeployRequest deployment = plan_.deployment;
    if (plan_.guests_per_tenant > 0) {
      // Dealt round, so that no tenant has all of the busiest guests.
      const size_t tenants = (places_.size() - 1) / plan_.guests_per_tenant + 1;
      deployment.tenant = fmt::format("{}-t{}", deployment.name, place % tenants + 1);
    }
    deployment.name += fmt::format("-{}", ++deployed_);
    if (place < plan_.placements.size()) {
      const std::pair<std::string, std::string> where =
          absl::StrSplit(plan_.placements[place], '@');
      deployment.on = absl::StrSplit(where.first, ',');
      if (!where.second.empty()) deployment.gateway = where.second;
    }
    return deployment;
  }

  Result<> deploy(size_t place) {
    TERCET_TRY(load::wait_until(real_now()));
    const auto guest =
        cluster_.deploy(next_deployment(place), padded_module(plan_.wasm, plan_.padding_kib));
    TERCET_TRY(guest);
    places_[place].guest = *guest;
    slips_.enter(*guest);
    places_[place].ledger.emplace(settings_);
    return {};
  }

  void start_stream(BenchSession& session, size_t place) {
    PaymentTarget target{way_to(*places_[place].guest), *std::exchange(places_[place].ledger, {}),
                         session.pace_of(place), plan_.seed + ++streams_};
    PaymentOptions options = plan_.payments;
    options.caller = session.caller_of(place);
    options.key_limit = plan_.deployment.key_limit;
    options.opened_ahead = session.usual_connections_of(place);
    session.crew().start(
        place, [this, &session, options, target = std::move(target)](net::EventLoop& loop) {
          return std::make_unique<PaymentStream>(loop, session.run(), gateways_, session.bodies(),
                                                 options, target);
        });
  }

  void collect(BenchSession& session, size_t place, std::future<LoadStream::Outcome> outcome) {
    while (outcome.wait_for(1s) != std::future_status::ready) renew_gateways_if_wanted();
    GuestSummary guest{.name = places_[place].guest->name, .rate = session.pace_of(place).mean};
    for (const auto& replica : places_[place].guest->replicas) guest.hosts.push_back(replica.host);
    session.add(std::move(guest), outcome.get(), places_[place].started);
  }

  void churn(BenchSession& session) {
    const BenchRun& run = session.run();
    const auto turns = static_cast<size_t>(plan_.churn * to_seconds(plan_.duration) / 60);
    load::side_by_side(turns, plan_.deployers, [&](size_t turn) -> Result<> {
      if (!session.wait_until(run.measured_from.load() + plan_.duration / turns * turn)) {
        return fail("the run is over");
      }
      replace(session, load::Random(plan_.seed ^ turn).below(places_.size()));
      return Result<>{};
    });
  }

  // A place whose new guest is refused stays empty until its next turn.
  void replace(BenchSession& session, size_t index) {
    Place& place = places_[index];
    const std::lock_guard lock(place.churning);
    if (place.guest) {
      collect(session, index, session.crew().finish(index));
      if (plan_.metered && slips_.figures()) {
        if (const auto last = cluster_.guest(place.guest->name)) slips_.sample({*last});
      }
      const Result<> stopped = cluster_.stop(std::exchange(place.guest, {})->name);
      if (!stopped) plan_.on_progress("A stop failed: " + stopped.error().message);
    }
    place.started = real_now();
    const Result<> started = deploy(index);
    if (started) return start_stream(session, index);
    session.add_failed_start();
    plan_.on_progress("A start failed: " + started.error().message);
  }

  const client::Cluster& cluster_;
  const Plan& plan_;
  const PaymentsModel::Settings settings_;
  std::vector<Place> places_;
  load::Gateways gateways_;
  std::atomic<unsigned> demands_in_a_row_ = 0;
  SlipTally slips_;
  std::atomic<uint64_t> deployed_ = 0;
  std::atomic<uint64_t> streams_ = 0;
};

}  // namespace

Result<Observations> run(const client::Cluster& cluster, const Plan& plan) {
  // Or the generator would freeze in a burst, and then open many more connections to catch up.
  net::reserve_descriptors(1 << 16);
  if (plan.churn > 0 && !plan.existing.empty()) {
    return fail("--churn would stop the guests named by --use: leave one of them out");
  }
  if (plan.churn > 0 && plan.sale_length > 0ns) {
    return fail("--churn and a sale do not go together: run two benches with one --start-at");
  }
  const auto settings = PaymentsModel::Settings::from_environment(plan.deployment.env);
  TERCET_TRY(settings);
  return GuestPool(cluster, plan, *settings).run();
}

Result<Observations> run_on_etcd(const std::vector<std::string>& members, const Plan& plan) {
  TERCET_TRY(etcd_counters(members));
  // etcd takes a connection's requests one at a time, so pipelining would hold it back.
  const load::GuestClient::Options caller{.http = {.connections = 1024, .pipeline = 1}};
  BenchSession session(plan, members.size(), 0);
  for (size_t place = 0; place < members.size(); ++place) {
    session.crew().start(place, [&, place](net::EventLoop& loop) {
      return std::make_unique<EtcdStream>(loop, session.run(), session.bodies(), caller,
                                          members[place], session.pace_of(place),
                                          plan.seed + place);
    });
  }
  TERCET_TRY(session.start());
  TERCET_TRY(session.watch([&] { return etcd_counters(members); }, [] {}));
  for (size_t place = 0; place < members.size(); ++place) {
    session.add({.name = members[place], .rate = session.pace_of(place).mean},
                session.crew().finish(place).get(), std::nullopt);
  }
  return session.take();
}

}  // namespace tercet::bench
