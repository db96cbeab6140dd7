#include "tools/tenant/manifest.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "cluster/api/requests.h"
#include "common/base/files.h"
#include "tools/tenant/secrets.h"

namespace tercet::cli {
namespace {

using SettingValues = std::vector<std::string>;

constexpr const char* kUsualManifest = "tercet.toml";

// A setting that an upgrade is not given stays. These flags say that it is empty or false.
const std::map<std::string, std::string> kOppositeFlags = {
    {"--allow-call", "--no-calls"},
    {"--caller-token", "--no-caller-token"},
    {"--caller-token-file", "--no-caller-token"},
    {"--credential-header", "--no-credential-headers"},
    {"--feed", "--no-feed"},
    {"--idempotent-origin", "--no-idempotent-origins"},
    {"--ignore-header", "--no-ignored-headers"},
    {"--key-scope", "--no-key-scope"},
    {"--listen", "--no-listen"},
    {"--overlap", "--no-overlap"},
    {"--restart-on-crash", "--hold-on-crash"}};

// Two ways to give one setting. Either of them on the command line wins over both in the manifest.
const std::map<std::string, std::string> kOtherWays = {{"--caller-token", "--caller-token-file"},
                                                       {"--caller-token-file", "--caller-token"}};

const std::set<std::string> kNoSettings = {"--cluster", "--help", "--json", "--manifest"};

std::string option_for_key(std::string_view key) {
  if (key == "name") return "NAME";
  if (key == "module") return "FILE";
  return "--" + absl::StrReplaceAll(std::string(key), {{"_", "-"}});
}

// A decimal is refused, since a version such as 1.10 would become 1.1.
Result<std::string> text_of_value(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* number = value.as_integer()) return fmt::to_string(number->get());
  if (const auto* truth = value.as_boolean()) return truth->get() ? "true" : "false";
  return fail("write it as text in quotes, or as a whole number");
}

// A table's entries become KEY=VALUE.
Result<SettingValues> values_of_setting(const toml::node& setting) {
  SettingValues values;
  const auto add = [&](const std::string& prefix, const toml::node& value) {
    return text_of_value(value).map(
        [&](const std::string& text) { values.push_back(prefix + text); });
  };
  if (const toml::table* table = setting.as_table()) {
    for (const auto& [key, value] : *table) TERCET_TRY(add(std::string(key.str()) + '=', value));
  } else if (const toml::array* array = setting.as_array()) {
    for (const toml::node& value : *array) TERCET_TRY(add("", value));
  } else {
    TERCET_TRY(add("", setting));
  }
  return values;
}

// `kind` is what --help calls the values.
void resolve_paths(const std::string& kind, const std::filesystem::path& folder,
                   SettingValues& values) {
  if (!kind.ends_with("FILE")) return;
  for (std::string& value : values) {
    const size_t equals = value.find('=');
    const bool has_origin = kind.starts_with("[ORIGIN=]") && value.find("://") < equals;
    const size_t start = kind.ends_with("=FILE") || has_origin ? equals + 1 : 0;
    const std::string path = value.substr(start);
    if (!path.empty() && path != "-") value.replace(start, path.size(), folder / path);
  }
}

// What the command line gave, which the options forget as the manifest fills them in.
class GivenOptions {
 public:
  GivenOptions(const Command& command, const toml::table& settings) {
    const auto note = [&](const std::string& name) {
      if (const std::optional<Option> option = command.find_option(name))
        given_[name] = option->given();
    };
    for (const auto& [key, setting] : settings) {
      const std::string name = option_for_key(key.str());
      note(name);
      note(unsetter_of(name));
      for (const auto* rivals : {&kOppositeFlags, &kOtherWays}) {
        if (rivals->contains(name)) note(rivals->at(name));
      }
    }
  }

  const SettingValues& values_of(const std::string& name) const {
    static const SettingValues none;
    return given_.contains(name) ? given_.at(name) : none;
  }

  bool overrides(const std::string& name) const {
    const auto has_rival = [&](const auto& rivals) {
      return rivals.contains(name) && !values_of(rivals.at(name)).empty();
    };
    return !values_of(name).empty() || has_rival(kOppositeFlags) || has_rival(kOtherWays);
  }

  // So `--unset-env K` takes K from the values of `env`.
  void drop_what_is_unset(const std::string& name, SettingValues& values) const {
    const std::string unsetter = unsetter_of(name);
    const bool takes_origins = unsetter != "--unset-env" && unsetter != "--unset-secret";
    for (const std::string& key : values_of(unsetter)) {
      std::erase_if(values, [&](const std::string& each) {
        const bool is_for_only_origin = takes_origins && each.find("://") == std::string::npos;
        return each.starts_with(key + '=') || key == api::kUnsetAll || is_for_only_origin;
      });
    }
  }

 private:
  static std::string unsetter_of(const std::string& name) {
    if (name == "--client-key") return "--unset-client-cert";
    return name == "--env-file" ? "--unset-env" : "--unset-" + name.substr(2);
  }

  std::map<std::string, SettingValues> given_;
};

// Those of `env` win over those of `env-file`, whichever key comes first.
Result<> add_variables(const GivenOptions& line, const std::string& name, SettingValues values,
                       SettingValues& variables) {
  if (name == "--env-file") {
    if (line.overrides(name)) return {};
    for (const std::string& file : std::exchange(values, {})) {
      const Result<SettingValues> read = read_variables(file);
      TERCET_TRY(read);
      values.insert(values.end(), read->begin(), read->end());
    }
  }
  line.drop_what_is_unset(name, values);
  variables.insert(name == "--env" ? variables.end() : variables.begin(), values.begin(),
                   values.end());
  return {};
}

Result<> apply_setting(const Command& command, const GivenOptions& line, const std::string& name,
                       const toml::node& setting, const std::filesystem::path& folder,
                       SettingValues& variables) {
  Option option = *command.find_option(name);
  Result<SettingValues> values = values_of_setting(setting);
  TERCET_TRY(values);
  if (option.is_flag() != setting.is_boolean()) {
    return fail("it {} be true or false", option.is_flag() ? "must" : "cannot");
  }
  if (!option.is_list() && !setting.is_value()) return fail("it takes one value");
  resolve_paths(name == "FILE" ? name : option.value_name(), folder, *values);

  // A header such as [secret] with nothing under it is more likely a placeholder.
  const bool is_emptied =
      values->empty() && (setting.is_array() || setting.as_table()->is_inline());
  if (std::optional<Option> unset = command.find_option("--unset-" + name.substr(2));
      unset && is_emptied)
    TERCET_TRY(unset->give({api::kUnsetAll}));
  if (name == "--env" || name == "--env-file") return add_variables(line, name, *values, variables);
  line.drop_what_is_unset(name, *values);

  if (name == "--secret") {  // The command line wins for each name by itself.
    for (const std::string& secret : line.values_of(name)) {
      const std::string start = secret.substr(0, secret.find('=')) + '=';
      std::erase_if(*values, [&](const std::string& each) { return each.starts_with(start); });
      values->push_back(secret);
    }
    return option.give(*values);
  }
  if (line.overrides(name)) return {};
  const auto flag = kOppositeFlags.find(name);
  auto opposite = flag == kOppositeFlags.end() ? std::nullopt : command.find_option(flag->second);
  const bool is_off = values->empty() || (name == "--feed" && values->front().empty()) ||
                      (option.is_flag() && values->front() == "false");
  return is_off && opposite ? opposite->give({"true"}) : option.give(*values);
}

Result<toml::table> parse_manifest(const std::string& file) {
  const Result<Bytes> text = read_file(file);
  TERCET_TRY(text);
  try {
    return toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return fail("{}, line {}: {}", file, error.source().begin.line, error.description());
  }
}

// In TOML, all that follows a table's header belongs to that table. What is in braces
// was put there on purpose.
Result<> check_no_setting_is_in(const Command& command, const std::filesystem::path& file,
                                const toml::key& header, const toml::table& table) {
  if (table.is_inline()) return {};
  for (const auto& [key, value] : table) {
    const std::string name = option_for_key(key.str());
    if (kNoSettings.contains(name) || !command.sibling("deploy").find_option(name)) continue;
    return fail(
        "{0}, line {1}: {2} is a setting: put it above [{3}]. If it does belong there, write {3} = "
        "{{ {2} = ... }}",
        file.string(), key.source().begin.line, key.str(), header.str());
  }
  return {};
}

Result<> apply_manifest(const Command& command, const std::filesystem::path& file,
                        SettingValues& variables) {
  const Result<toml::table> settings = parse_manifest(file);
  TERCET_TRY(settings);
  const GivenOptions line(command, *settings);
  std::set<std::string> seen;
  for (const auto& [key, setting] : *settings) {
    const std::string name = option_for_key(key.str());
    const std::string place =
        fmt::format("{}, line {}: {}", file.string(), key.source().begin.line, key.str());
    if (kNoSettings.contains(name) || !command.sibling("deploy").find_option(name)) {
      return fail("{} is no setting: see `tercet deploy --help`", place);
    }
    if (!seen.insert(name).second) return fail("{} is given twice", place);
    if (const toml::table* table = setting.as_table())
      TERCET_TRY(check_no_setting_is_in(command, file, key, *table));
    if (command.find_option(name)) {
      const Result<> applied =
          apply_setting(command, line, name, setting, file.parent_path(), variables);
      if (!applied) return fail("{}: {}", place, applied.error().message);
    } else if (command.name() == "upgrade") {
      fmt::print(stderr, "{} stays as it was deployed, since no upgrade changes it\n", place);
    }
  }
  return {};
}

}  // namespace

void GuestManifest::add_option(Command command, std::vector<std::string> positionals) {
  command
      .option("--manifest", &file_,
              fmt::format("A file of these settings. With no {}, it is {}", positionals.front(),
                          kUsualManifest))
      .not_empty()
      .value_name("FILE");
  command_ = std::move(command);
  positionals_ = std::move(positionals);
}

Result<> GuestManifest::apply() {
  if (!file_.empty()) {
    TERCET_TRY(apply_manifest(*command_, file_, variables_));
  } else if (!command_->was_given(positionals_.front()) &&
             std::filesystem::exists(kUsualManifest)) {
    TERCET_TRY(apply_manifest(*command_, kUsualManifest, variables_));
  }
  for (const std::string& name : positionals_) {
    if (command_->was_given(name)) continue;
    return fail("{} is required: give it here, or as `{}` in {}. See `tercet {} --help`", name,
                name == "NAME" ? "name" : "module", file_.empty() ? kUsualManifest : file_,
                command_->name());
  }
  return {};
}

}  // namespace tercet::cli
