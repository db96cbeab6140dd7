#include "tools/tenant/shards.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cluster/api/names.h"
#include "node/core/credentials.h"

namespace tercet::cli {

Result<std::vector<api::GuestView>> shards_of(const client::Cluster& cluster,
                                              const std::string& service) {
  return cluster.status().map([&](api::ClusterView status) {
    std::erase_if(status.guests, [&](const api::GuestView& guest) {
      return !guest.shard || guest.shard->service != service;
    });
    std::ranges::sort(status.guests, {}, [](const auto& guest) { return guest.shard->number; });
    return std::move(status.guests);
  });
}

std::string describe_missing_shards(const std::vector<api::GuestView>& guests) {
  std::map<std::string, uint32_t> counts;
  std::set<std::string> names;
  for (const api::GuestView& guest : guests) {
    if (!guest.shard) continue;
    counts[guest.shard->service] = std::min(guest.shard->count, Shard::kMost);
    names.insert(guest.name);
  }
  std::string lines;
  for (const auto& [service, count] : counts) {
    std::vector<std::string> missing;
    for (uint32_t number = 0; number < count; ++number) {
      if (std::string name = Shard::name_of(service, number); !names.contains(name))
        missing.push_back(std::move(name));
    }
    if (missing.empty()) continue;
    lines += fmt::format("{} lacks {}, so some of its requests get 503.\n", service,
                         fmt::join(missing, ", "));
  }
  return lines;
}

Result<> for_guest_or_shards(const client::Cluster& cluster, const std::string& name,
                             const std::function<Result<>(const Target&)>& act,
                             ShardsNeeded needed) {
  Result<> done = act({name});
  if (done || done.error().message.find(api::kNoSuchGuest + name + ':') == std::string::npos)
    return done;
  const auto shards = shards_of(cluster, name);
  if (!shards || shards->empty()) return done;
  const std::string missing = describe_missing_shards(*shards);
  fmt::print(stderr, "{}", missing);
  for (const api::GuestView& shard : std::views::reverse(*shards)) {
    done = act({shard.name, shard.name.substr(name.size())});
    std::fflush(stdout);
    if (done) continue;
    return fail("{}: {}{}", shard.name, done.error().message,
                &shard == &shards->back() ? "" : ". Only the shards with higher numbers are done");
  }
  if (missing.empty() || needed == ShardsNeeded::kListed) return {};
  return fail(
      "that is done only for the shards that are there. One that is restored loses what this has "
      "withdrawn, but may lack the rest of the change: then repeat this with that shard's name");
}

Result<std::string> summarize_guest_or_shards(
    const client::Cluster& cluster, const std::string& name,
    const std::function<Result<std::string>(const Target&)>& act, ShardsNeeded needed) {
  std::vector<std::string> summaries;
  const auto add = [&](std::string summary) { summaries.push_back(std::move(summary)); };
  return for_guest_or_shards(
             cluster, name, [&](const Target& each) { return act(each).map(add); }, needed)
      .map([&] { return fmt::to_string(fmt::join(summaries, "\n")); });
}

Result<> restore_shards(const client::Cluster& cluster, const std::string& service, uint32_t count,
                        bool replaces, const std::function<Result<>(const Target&)>& restore) {
  const auto present = shards_of(cluster, service);
  TERCET_TRY(present);
  if (!present->empty() && present->front().shard->count != count)
    return fail("{} has {} shards, and not {}", service, present->front().shard->count, count);
  if (present->size() == count && !replaces)
    return fail("a service named {} already exists: stop it, or choose another name", service);
  for (uint32_t number = 0; number < count; ++number) {
    const Target each{Shard::name_of(service, number), Shard::name_of("", number)};
    if (!replaces && std::ranges::count(*present, each.name, &api::GuestView::name) > 0) {
      fmt::print(stderr, "{} is there already, and stays as it is.\n", each.name);
    } else if (const Result<> done = restore(each); !done) {
      return fail("{}: {}", each.name, done.error().message);
    }
  }
  return shards_of(cluster, service).map([](const std::vector<api::GuestView>& shards) {
    fmt::print(stderr, "{}", describe_missing_shards(shards));
  });
}

Result<> deploy_shards(const client::Cluster& cluster, const api::DeployRequest& service,
                       uint32_t count,
                       const std::function<Result<>(const api::DeployRequest&)>& deploy) {
  const auto present = shards_of(cluster, service.name);
  TERCET_TRY(present);
  if (!present->empty()) {
    return fail("a service named {} already exists: stop it, or choose another name", service.name);
  }
  api::DeployRequest each = service;
  each.shard = {service.name, 0, count, node::draw_token()};
  each.caller_token.clear();  // See token_hash_until_opened().
  Result<> done;
  for (; done && each.shard->number < count; ++each.shard->number) {
    each.name = Shard::name_of(service.name, each.shard->number);
    done = deploy(each);
  }
  if (!done) {
    // One that has failed to start is listed too. Another command's shards have another salt.
    for (const auto listed = shards_of(cluster, service.name).value_or(*present);
         const api::GuestView& shard : std::views::reverse(listed)) {
      if (shard.shard->is_beside(*each.shard) &&
          !cluster.call(api::verbs::kStopProtected, shard.name))
        fmt::print(stderr, "{0} is left: remove it with `tercet stop {0}`.\n", shard.name);
    }
    return done;
  }
  for (uint32_t number = 0; number < count && done; ++number) {
    const std::string name = Shard::name_of(service.name, number);
    done = service.caller_token.empty()
               ? cluster.call(api::verbs::kOpenToCallers, name)
               : cluster.set_caller_token(name, {service.caller_token, false});
  }
  if (done) return {};
  return fail(
      "{0} is deployed, but is closed to callers until you run `tercet caller-token {0}`: {1}",
      service.name, done.error().message);
}

}  // namespace tercet::cli
