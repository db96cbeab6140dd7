#include "tools/fleet/inventory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <arpa/inet.h>
#include <toml++/toml.h>

#include <algorithm>

#include "cluster/records/records.h"
#include "tools/fleet/inventory_checks.h"
#include "tools/fleet/name_range.h"

namespace tercet::fleet {
namespace {

using OptionTable = std::map<std::string, InventoryOption>;
using OptionsByRole = std::map<Role, OptionTable>;

struct CountKey {
  std::string_view key;
  Role role;
  uint32_t most;  // For which node_commands.cpp has ports.
};
constexpr CountKey kCountKeys[] = {{"etcd", Role::kEtcd, 1},
                                   {"controllers", Role::kController, 1},
                                   {"archivers", Role::kArchiver, 20},
                                   {"gateways", Role::kGateway, 50},
                                   {"hosts", Role::kHost, 400}};

// These follow from the machine's own keys, or would defeat the credentials.
constexpr std::string_view kDerivedOptions[] = {
    "id",   "listen", "admin", "advertise", "machine",  "zone",   "credentials",
    "etcd", "join",   "proxy", "relay",     "data-dir", "no-tls", "name"};

// One table under [machines], which may stand for a range of them.
struct MachineTable {
  std::string zone;
  std::string address = "{name}";
  std::string listen;
  uint32_t address_line = 0;
  uint32_t listen_line = 0;
  std::map<Role, uint32_t> counts;
  OptionsByRole options;
};

bool is_host_or_ip(const std::string& text) {
  in6_addr parsed{};
  if (text.find(':') != std::string::npos) return inet_pton(AF_INET6, text.c_str(), &parsed) == 1;
  if (text.find_first_not_of("0123456789.") == std::string::npos) {
    return inet_pton(AF_INET, text.c_str(), &parsed) == 1;
  }
  return std::ranges::all_of(text, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '-' || letter == '_';
  });
}

std::string fill_in(const std::string& text, const NumberedName& machine) {
  return absl::StrReplaceAll(text,
                             {{"{name}", machine.name},
                              {"{n}", machine.number ? std::to_string(*machine.number) : "{n}"}});
}

HostOffer offer_of(const InventoryNode& host) {
  const auto number = [&](const std::string& option, uint32_t otherwise) {
    uint32_t value = 0;
    return absl::SimpleAtoi(host.option_or(option, ""), &value) ? value : otherwise;
  };
  return {number("slots", cluster::HostRecord{}.slots), number("memory-mib", 0), number("mips", 0),
          number("threads", 0)};
}

class InventoryReader {
 public:
  InventoryReader(const std::string& file, const CheckFlags& check_flags)
      : file_(file), check_flags_(check_flags) {}

  Result<FleetInventory> read(const toml::table& root) {
    for (const auto& [key, value] : root) {
      if ((key != "options" && key != "machines") || !value.is_table()) {
        return error_at(key, "'{}' is not a table [machines.NAME] or [options.ROLE]", key.str());
      }
    }
    OptionsByRole common;
    if (const toml::node* options = root.get("options")) TERCET_TRY(read_options(*options, common));
    if (const toml::table* machines = root["machines"].as_table()) {
      for (const auto& [pattern, value] : *machines) {
        TERCET_TRY(read_machines(pattern, value, common));
      }
    }
    std::ranges::stable_sort(inventory_.nodes, {},
                             [](const InventoryNode& node) { return node.identity.machine; });
    return std::move(inventory_);
  }

 private:
  static uint32_t line_of(uint32_t line) { return line; }
  static uint32_t line_of(const auto& part) { return part.source().begin.line; }

  template <class... Arguments>
  tl::unexpected<Error> error_at(const auto& where, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) const {
    return fail("{}:{}: {}", file_, line_of(where),
                fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Result<> locate(const auto& where, const Result<>& outcome) const {
    if (outcome) return {};
    return error_at(where, "{}", outcome.error().message);
  }

  Result<> read_word(const toml::key& key, const toml::node& value, std::string& word) const {
    if (const auto* text = value.as_string()) {
      word = std::string(absl::StripAsciiWhitespace(text->get()));
    } else if (const auto* integer = value.as_integer()) {
      word = std::to_string(integer->get());
    } else if (const auto* real = value.as_floating_point()) {
      word = fmt::to_string(real->get());
    } else if (const auto* boolean = value.as_boolean()) {
      word = boolean->get() ? "true" : "false";
    }
    if (!word.empty() && !std::ranges::any_of(word, absl::ascii_iscntrl)) return {};
    return error_at(key, "'{}' needs a word in quotes, a number, true or false", key.str());
  }

  Result<> read_option(Role role, const toml::key& key, const toml::node& value,
                       OptionTable& into) const {
    std::string name = absl::StrReplaceAll(std::string(key.str()), {{"_", "-"}});
    name.erase(0, name.find_first_not_of('-'));
    if (std::ranges::count(kDerivedOptions, name) > 0) {
      return error_at(key, "--{} follows from the machine's table, so it cannot be an option",
                      name);
    }
    InventoryOption option{{}, line_of(key)};
    if (const toml::array* list = value.as_array()) {
      for (const toml::node& item : *list) {
        TERCET_TRY(read_word(key, item, option.values.emplace_back()));
      }
    } else {
      TERCET_TRY(read_word(key, value, option.values.emplace_back()));
    }
    TERCET_TRY(locate(key, check_flags_(role, flags_of(name, option))));
    into[name] = std::move(option);
    return {};
  }

  Result<> read_options(const toml::node& options, OptionsByRole& into) const {
    const toml::table* roles = options.as_table();
    if (!roles) return error_at(options, "write options like this: options.host.slots = 12");
    for (const auto& [key, value] : *roles) {
      if ((key == "all" || role_named(key.str())) && value.is_table()) continue;
      return error_at(key, "options.{} is not one of the tables options.all, options.{}", key.str(),
                      fmt::join(kRoleNames, ", options."));
    }
    for (const CountKey& kind : kCountKeys) {
      for (const std::string_view heading : {std::string_view("all"), name_of(kind.role)}) {
        const toml::table* table = (*roles)[heading].as_table();
        if (!table || (heading == "all" && kind.role == Role::kEtcd)) continue;
        for (const auto& [key, value] : *table) {
          TERCET_TRY(read_option(kind.role, key, value, into[kind.role]));
        }
      }
    }
    return {};
  }

  Result<> read_key(const toml::key& key, const toml::node& value, MachineTable& into) const {
    if (key == "options") return read_options(value, into.options);
    const auto* counted = std::ranges::find(kCountKeys, key.str(), &CountKey::key);
    if (counted == std::end(kCountKeys) && key != "zone" && key != "address" && key != "listen") {
      return error_at(key,
                      "a machine has no '{}', but zone, address, listen, hosts, gateways, "
                      "controllers, archivers, etcd and options{}",
                      key.str(), value.is_table() ? ". A name with dots needs quotes" : "");
    }
    std::string word;
    TERCET_TRY(read_word(key, value, word));
    if (key == "zone") {
      into.zone = word;
      return locate(key, cluster::check_name("zone", word));
    }
    if (key == "address" || key == "listen") {
      (key == "address" ? into.address : into.listen) = word;
      (key == "address" ? into.address_line : into.listen_line) = line_of(key);
      return {};
    }
    uint32_t& count = into.counts[counted->role];
    if (word == "true" || word == "false") word = word == "true" ? "1" : "0";
    if (absl::SimpleAtoi(word, &count) && count <= counted->most) return {};
    return error_at(key, "'{}' must be a whole number from 0 to {}", key.str(), counted->most);
  }

  Result<> read_machines(const toml::key& pattern, const toml::node& value,
                         const OptionsByRole& common) {
    const uint32_t line = line_of(pattern);
    if (!value.is_table()) return error_at(line, "a machine is a table, such as [machines.m1]");
    MachineTable table{.address_line = line, .listen_line = line, .options = common};
    for (const auto& [key, item] : *value.as_table()) TERCET_TRY(read_key(key, item, table));
    const auto names = expand_range(std::string(pattern.str()));
    if (!names) return error_at(line, "{}", names.error().message);
    for (const NumberedName& machine : *names) TERCET_TRY(add_machine(machine, table, line));
    return {};
  }

  Result<> add_machine(const NumberedName& machine, const MachineTable& table, uint32_t line) {
    TERCET_TRY(locate(line, cluster::check_name("machine", machine.name)));
    if (const auto [other, is_new] = lines_.emplace(machine.name, line); !is_new) {
      return error_at(std::max(line, other->second), "{} is on line {} already", machine.name,
                      std::min(line, other->second));
    }
    const std::string address = fill_in(table.address, machine);
    const char* everywhere = address.find(':') == std::string::npos ? "0.0.0.0" : "::";
    const std::string listen = table.listen.empty() ? everywhere : fill_in(table.listen, machine);
    for (const auto& [host, at] :
         {std::pair(address, table.address_line), std::pair(listen, table.listen_line)}) {
      if (is_host_or_ip(host)) continue;
      return error_at(at, "'{}' is not a host name or an IP address, without a port", host);
    }
    for (const auto& [role, count] : table.counts) {
      for (uint32_t number = 1; number <= count; ++number) {
        const std::string id = fmt::format("{}-{}{}", machine.name, name_of(role).front(), number);
        TERCET_TRY(locate(line, cluster::check_name(name_of(role), id)));
        InventoryNode node{
            {role, id, machine.name, {}, table.zone}, number, address, listen, {}, line};
        if (table.options.contains(role)) node.options = table.options.at(role);
        for (auto& [name, option] : node.options) {
          for (std::string& word : option.values) word = fill_in(word, machine);
        }
        if (role == Role::kHost) node.identity.most = offer_of(node);
        inventory_.nodes.push_back(std::move(node));
      }
    }
    return {};
  }

  const std::string& file_;
  const CheckFlags& check_flags_;
  FleetInventory inventory_;
  std::map<std::string, uint32_t> lines_;  // Of each machine so far.
};

}  // namespace

std::string InventoryNode::option_or(const std::string& name, const std::string& otherwise) const {
  const auto found = options.find(name);
  const bool is_set = found != options.end() && !found->second.values.empty();
  return is_set ? found->second.values.back() : otherwise;
}

std::vector<InventoryNode> FleetInventory::with_role(Role role) const {
  std::vector<InventoryNode> found;
  for (const InventoryNode& node : nodes) {
    if (node.identity.role == role) found.push_back(node);
  }
  return found;
}

std::vector<std::string> flags_of(const std::string& name, const InventoryOption& option) {
  std::vector<std::string> flags;
  for (const std::string& value : option.values) {
    flags.push_back(fmt::format("--{}={}", name, value));
  }
  return flags;
}

Result<FleetInventory> parse_inventory(std::string_view text, const std::string& file,
                                       const CheckFlags& check_flags) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}", file, error.source().begin.line, error.description());
  }
  Result<FleetInventory> inventory = InventoryReader(file, check_flags).read(root);
  TERCET_TRY(inventory);
  TERCET_TRY(check_inventory(*inventory, file));
  return inventory;
}

}  // namespace tercet::fleet
