// The options and the ways of reporting that many commands share.
#pragma once

#include <cstdio>
#include <filesystem>
#include <optional>
#include <string>

#include "common/base/json.h"
#include "tools/client/cluster.h"
#include "tools/command/command.h"

namespace tercet::cli {

void add_json_flag(Command command, bool& json);

template <class T>
void print_json(const T& report) {
  fmt::print("{}\n", json::print_indented(report));
}

using Table = std::vector<std::vector<std::string>>;
// The first row is the heading. A table with nothing under it is left out.
void print_table(const Table& table);

// "1 host", or "2 hosts".
std::string counted(size_t count, std::string_view one, std::string_view many);

void warn_if_without_standby(const api::GuestView& guest, std::FILE* to);

// For a command with nothing to report but that it succeeded.
void report_done(bool json, const std::string& summary);

// Adds --cluster. Call what it returns from the command's action.
std::function<Result<client::Cluster>()> add_cluster_option(Command command);

// Adds --cluster, and makes `run` the command's action, called with that cluster.
void cluster_action(Command command, std::function<Result<>(const client::Cluster&)> run);

// Likewise, with --json too. `run` returns a summary for report_done().
void cluster_order(Command command, std::function<Result<std::string>(const client::Cluster&)> run);

// --tick, --delay, --grace, --deadline and the budget of slips.
void add_pacing_options(Command command, api::Pacing& pacing);
// Those, with --timing and --release.
void add_timing_options(Command command, api::DeployRequest& guest);
// --credential-header and --ignore-header.
void add_credential_options(Command command, std::vector<std::string>& credential_headers,
                            std::vector<std::string>& ignored_headers,
                            std::vector<std::string>& key_scope);
// --tenant, --on, --gateway and the timing, under titles of their own.
void add_operator_options(Command command, api::DeployRequest& guest);
// --mips, --memory-mib, --data-mib, --rate-limit, --key-limit, --key-history and --key-lifetime.
void add_limit_options(Command command, api::DeployRequest& guest);

// Such as payments.wasm, where the build or the package has put it.
std::optional<std::filesystem::path> find_example_guest(const std::string& file);

// A tenant's bytes must not drive the operator's terminal.
std::string harmless(std::string text);

}  // namespace tercet::cli
