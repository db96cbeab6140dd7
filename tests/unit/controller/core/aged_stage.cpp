#include "unit/controller/core/aged_stage.h"

#include "cluster/records/past_page.h"
#include "controller/past/held_names.h"
#include "controller/past/successions.h"

namespace tercet::controller {

using namespace cluster;

void AgedStage::fill_register(int tenants, size_t stops_of_each) {
  constexpr size_t kPrintBytes = 12, kMostSettings = (256 << 10) / (kPrintBytes + 9);
  uint64_t number = 0;
  const auto fill = [&](const std::string& queue, size_t count, const auto& make_entry) {
    std::vector<PastEntry> entries;
    for (size_t bytes = 0; count > 0; --count) {
      bytes += 9 + entries.emplace_back(make_entry(++number)).value.size();
      if (bytes < past_limits.page_bytes && count > 1) continue;
      world.etcd.commit({.writes = {{fmt::format("{}/{:016x}", queue, number), print_page(entries)},
                                    {keys::kPastMark, "{}"}}});
      entries.clear();
      bytes = 0;
    }
  };
  const auto stop_of = [](uint64_t id) {
    return pack_succession({id}, {.name = fmt::format("shop-of-old-{}", id),
                                  .guest = {id},
                                  .stage = SuccessionRecord::Stage::kEnded,
                                  .set = "main"});
  };
  for (int each = 0; each < tenants; ++each) {
    const Tenant tenant = fmt::format("merchant-{}", each);
    fill(keys::kPastNames + tenant, std::min(stops_of_each, HeldNames::kMostOfTenant),
         [](uint64_t key) { return PastEntry{key}; });
    fill(keys::kPastSettings + tenant, std::min(stops_of_each, kMostSettings), [](uint64_t key) {
      return PastEntry{key, Bytes(kPrintBytes, 'p')};
    });
    fill(keys::kPastStops + tenant, std::min(stops_of_each, Successions::kMostEnded), stop_of);
  }
}

void AgedStage::start_archivers() {
  for (const char* id : {"a1", "a2", "a3"}) start_archiver(id);
  await_register();
}

void AgedStage::start_archiver(const std::string& id) {
  Keeper& keeper = archivers.try_emplace(id, world, id).first->second;
  const ArchiverRecord self{{.id = id, .machine = id}, id + ":1", "main", 3};
  keeper.archiver = archive::Archiver::open(keeper.context(), self, disks[id], {}).value();
}

void AgedStage::kill_archiver(const std::string& id) {
  archivers.at(id).process.loop.stop();
  archivers.erase(id);
}

void AgedStage::await_register() {
  const auto has_it = [this](const auto& each) {
    const archive::RegisterCopy& copy =
        each.second.archiver->store().catalog().kept_register().copy;
    const Store::Listing label = world.etcd.list(keys::kRegister);
    return copy.vouches() && !label.items.empty() &&
           copy.mark.revision == label.items[0].modified &&
           parse_record<RegisterRecord>(*label.items[0].value)->is_kept;
  };
  ASSERT_TRUE(eventually(
      [&, &chief = leader()] {
        return chief.check_knows_tokens() && std::ranges::all_of(archivers, has_it);
      },
      60s));
}

void AgedStage::change_leader() {
  const std::string last = leader_id();
  kill(last);
  await_register();
  start_controller(last);
}

GuestSpec AgedStage::spec_of(const std::string& name, const Tenant& tenant,
                             const std::string& token) {
  // With a schedule, many deployments in a row would spend the tenant's slips.
  GuestSpec spec{.name = name, .tenant = tenant, .timing = {.release = ReleaseRule::kAtOnce}};
  spec.caller_token_hash = token;
  return spec;
}

Outcome<GuestStatus> AgedStage::start(Deployment deployment) {
  deployment.wasm = "module";
  deployment.by.tenant = deployment.spec.tenant;
  return ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); });
}

std::string AgedStage::refusal_of(const GuestSpec& spec) {
  const Outcome<GuestStatus> started = start({spec});
  return started ? "" : started.error().message;
}

// Only by force, since no gateway of this stage feeds an archiver.
GuestId AgedStage::start_and_stop(const GuestSpec& spec, const std::string& final_state) {
  const Outcome<GuestStatus> started = start({spec});
  EXPECT_TRUE(started) << started.error().message;
  const StopTerms terms{.is_forced = true, .final_state = final_state};
  EXPECT_TRUE(ask([&](auto done) { leader().stop(spec.name, std::nullopt, done, {}, terms); }));
  return started.value().spec.id;
}

void AgedStage::churn(int guests, const Tenant& tenant) {
  for (; guests > 0; --guests) {
    const std::string name = fmt::format("trial-{}", ++churned_);
    start_and_stop(spec_of(name, tenant, "the token of " + name));
  }
}

size_t AgedStage::bytes_under(const std::string& prefix) {
  size_t bytes = 0;
  for (const Store::Item& item : world.etcd.list(prefix).items)
    bytes += item.key.size() + item.value->size();
  return bytes;
}

}  // namespace tercet::controller
