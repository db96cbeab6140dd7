// Commands on a service's name. The cluster knows only guests, so they go shard by shard.
#pragma once

#include <functional>

#include "tools/client/cluster.h"

namespace tercet::cli {

// In the order of their numbers. It is empty if there is no such service.
Result<std::vector<api::GuestView>> shards_of(const client::Cluster& cluster,
                                              const std::string& service);
// A line for each service that lacks a shard. It is empty if none does.
std::string describe_missing_shards(const std::vector<api::GuestView>& guests);

// A guest or a shard. Files that belong to a shard end in its `suffix`, such as ".2".
struct Target {
  std::string name;
  std::string suffix;
};
// A shard that is restored lacks what was added in its absence, such as a secret. So a
// change needs all shards: it is made to those that are there, and then fails if one is missing.
enum class ShardsNeeded { kListed, kAll };
// Calls `act` for the guest of that name. If there is none, it does so for each shard of that
// service, from the last to the first, until one fails.
Result<> for_guest_or_shards(const client::Cluster& cluster, const std::string& name,
                             const std::function<Result<>(const Target&)>& act,
                             ShardsNeeded needed = ShardsNeeded::kListed);
// The same, for commands that return a summary. It joins those.
Result<std::string> summarize_guest_or_shards(
    const client::Cluster& cluster, const std::string& name,
    const std::function<Result<std::string>(const Target&)>& act,
    ShardsNeeded needed = ShardsNeeded::kListed);

// Calls `restore` for each shard, until one fails. Unless it `replaces`, it leaves out those that
// are there, so a command that has failed can be repeated.
Result<> restore_shards(const client::Cluster& cluster, const std::string& service, uint32_t count,
                        bool replaces, const std::function<Result<>(const Target&)>& restore);

// Deploys each shard with `deploy`, closed to clients and guests, and then opens them all. If one
// fails, it stops the others, which no caller has reached.
Result<> deploy_shards(const client::Cluster& cluster, const api::DeployRequest& service,
                       uint32_t count,
                       const std::function<Result<>(const api::DeployRequest&)>& deploy);

}  // namespace tercet::cli
