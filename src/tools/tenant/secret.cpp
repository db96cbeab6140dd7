#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/secrets.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

struct SecretArguments {
  std::string action;
  std::string guest;
  std::string name;
  std::string file;
  bool json = false;
};

std::vector<std::string> secret_names(const api::GuestView& guest) {
  std::vector<std::string> names;
  for (const api::SecretView& secret : guest.secrets) {
    if (secret.kind == GuestSecret{GuestSecret::Kind::kForProgram}.option())
      names.push_back(secret.name);
  }
  std::ranges::sort(names);
  return names;
}

Result<api::GuestView> change_secret(const client::Cluster& cluster, const api::GuestView& guest,
                                     const SecretArguments& options,
                                     std::optional<api::NamedSecret>& secret) {
  api::UpgradeRequest request;
  if (options.action == "set") {
    // Stdin can be read only once, whatever the number of shards.
    if (!secret)
      TERCET_TRY(read_named_secret(options.name, options.file.empty() ? "-" : options.file)
                     .map([&](api::NamedSecret read) { secret = std::move(read); }));
    request.partners.secrets = {*secret};
  } else if (std::ranges::count(secret_names(guest), options.name) == 0) {
    return fail("{0} has no such secret: see `tercet secret list {0}`", guest.name);
  } else {
    request.partners.unset_secrets = {options.name};
  }
  return cluster.upgrade(guest.name, request, {}).map_error([](const Error& error) {
    return Error{harmless(error.message)};
  });
}

Result<> run_secret(const client::Cluster& cluster, const SecretArguments& options,
                    const std::string& name, std::optional<api::NamedSecret>& secret) {
  const bool lists = options.action == "list";
  if (options.name.empty() != lists || (!options.file.empty() && options.action != "set"))
    return fail("give `set GUEST NAME [FILE]`, `remove GUEST NAME` or `list GUEST`");
  Result<api::GuestView> guest = cluster.guest(name);
  if (guest && !lists) guest = change_secret(cluster, *guest, options, secret);
  TERCET_TRY(guest);
  if (options.json) {
    print_json(secret_names(*guest));
  } else if (lists) {
    const std::string prefix = name == options.guest ? "" : name + ": ";
    for (const std::string& each : secret_names(*guest)) fmt::print("{}{}\n", prefix, each);
  } else {
    fmt::print("{} {} {}.\n", guest->name,
               options.action == "set" ? "now reads the new" : "no longer has", options.name);
  }
  return {};
}

}  // namespace

void add_secret(Command root) {
  Command command = root.subcommand(
      "secret", "Set, list or remove a guest's secrets, with no restart. No value is ever shown");
  auto& options = command.keep<SecretArguments>();
  command.option("ACTION", &options.action, "What to do")
      .one_of({"set", "list", "remove"})
      .required();
  command.option("GUEST", &options.guest, "The guest").required();
  command.option("NAME", &options.name, "The secret");
  command.option("FILE", &options.file, "A file with its value. By default, stdin");
  add_json_flag(command, options.json);
  cluster_action(command, [&](const client::Cluster& cluster) {
    std::optional<api::NamedSecret> secret;
    return for_guest_or_shards(
        cluster, options.guest,
        [&](const Target& each) { return run_secret(cluster, options, each.name, secret); },
        options.action == "list" ? ShardsNeeded::kListed : ShardsNeeded::kAll);
  });
}

}  // namespace tercet::cli
