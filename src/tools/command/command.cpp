#include "tools/command/command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <optional>
#include <system_error>

#include "common/base/overloaded.h"

namespace tercet::cli {
namespace {

constexpr std::pair<std::string_view, Duration> kUnits[] = {{"h", 1h},   {"m", 1min}, {"s", 1s},
                                                            {"ms", 1ms}, {"us", 1us}, {"", 1s}};

std::optional<Duration> parse_duration(const std::string& text) {
  char* unit = nullptr;
  const double count = std::strtod(text.c_str(), &unit);
  if (unit == text.c_str()) return std::nullopt;
  for (const auto& [name, length] : kUnits) {
    const double nanoseconds = count * static_cast<double>(length.count());
    if (name == unit && nanoseconds >= 0 && nanoseconds < 9e18) {
      return Duration(std::llround(nanoseconds));
    }
  }
  return std::nullopt;
}

std::string print_duration(Duration duration) {
  if (duration == 0s) return "0";
  for (const auto& [name, length] : kUnits) {
    if (duration % length == 0s) return fmt::format("{}{}", duration / length, name);
  }
  return fmt::format("{}s", to_seconds(duration));
}

// Left to itself, CLI11 answers a misspelt command with "A subcommand is required".
std::string describe_misuse(const CLI::App* app, const CLI::Error& error) {
  if (!app->get_subcommands().empty()) {
    return fmt::format("tercet {0}: {1}\nSee `tercet {0} --help`.\n",
                       app->get_subcommands().front()->get_name(), error.what());
  }
  const std::vector<std::string> words = app->remaining();
  if (words.empty()) return app->help();
  return fmt::format("tercet: there is no command {}: see `tercet --help`\n", words.front());
}

}  // namespace

Option Option::required() { return Option(option_->required()->default_str("")); }
Option Option::one_of(const std::vector<std::string>& choices) {
  return Option(option_->check(CLI::IsMember(choices)));
}
Option Option::between(double lowest, double highest) {
  const auto check = [=](const std::string& text) {
    const double number = std::strtod(text.c_str(), nullptr);
    const bool fits = number >= lowest && number <= highest;
    return fits ? "" : fmt::format("{} is not between {} and {}", text, lowest, highest);
  };
  return Option(option_->check(check));
}
Option Option::not_empty() {
  return Option(option_->check([](const std::string& value) -> std::string {
    // With no value of its own, it has taken the next option for one.
    const std::string name = value.substr(0, value.find('='));
    const bool is_option =
        name.starts_with("--") &&
        name.find_first_not_of("-abcdefghijklmnopqrstuvwxyz") == std::string::npos;
    return value.empty() || is_option ? "it is empty: give a value, or leave it out" : "";
  }));
}
Option Option::comma_separated() { return Option(option_->delimiter(',')); }
Option Option::from_environment(const std::string& variable) {
  return Option(option_->envname(variable));
}
Option Option::hide_default() { return Option(option_->default_str("")); }
Option Option::value_name(const std::string& name) { return Option(option_->type_name(name)); }

bool Option::is_flag() const { return option_->get_expected_max() == 0; }
bool Option::is_list() const { return option_->get_expected_max() > 1; }
std::string Option::value_name() const { return option_->get_type_name(); }
std::vector<std::string> Option::given() const { return option_->results(); }

Result<> Option::give(const std::vector<std::string>& values) {
  if (values.empty()) return {};
  try {
    option_->clear();
    option_->add_result(values)->run_callback();
  } catch (const CLI::Error& error) {
    return fail("{}", error.what());
  }
  return {};
}

Command Command::subcommand(const std::string& name, const std::string& description) {
  return Command(app_->add_subcommand(name, description), kept_);
}

Command Command::group(std::string title) const {
  Command grouped = *this;
  grouped.group_ = std::move(title);
  return grouped;
}

Option Command::option(const std::string& name, Target target, const std::string& help) {
  const auto add_duration = [&](Duration usual, std::function<void(Duration)> set) {
    const auto read = [=](const std::string& text) {
      const std::optional<Duration> parsed = parse_duration(text);
      if (!parsed) throw CLI::ValidationError(name, "write a duration like 250ms, 2s or 10m");
      set(*parsed);
    };
    return app_->add_option_function<std::string>(name, read, help)
        ->type_name("DURATION")
        ->default_str(print_duration(usual));
  };
  const Overloaded add{
      [&](Duration* kept) { return add_duration(*kept, [=](Duration given) { *kept = given; }); },
      [&](Units kept) {
        const auto unit = static_cast<double>(kept.unit.count());
        return add_duration(Duration(std::llround(*kept.count * unit)), [=](Duration given) {
          *kept.count = static_cast<double>(given.count()) / unit;
        });
      },
      [&](Milliseconds kept) {
        const auto set = [=](Duration given) { *kept.count = to_milliseconds(given); };
        return add_duration(0ns, set)->default_str("");
      },
      [&](std::vector<std::string>* list) {
        return app_->add_option(name, *list, help)->allow_extra_args(!name.starts_with('-'));
      },
      [&](auto* value) { return app_->add_option(name, *value, help)->capture_default_str(); },
  };
  return Option(std::visit(add, target)->group(group_));
}

void Command::flag(const std::string& name, bool& target, const std::string& help) {
  app_->add_flag(name, target, help)->group(group_);
}

bool Command::was_given(const std::string& name) const { return app_->count(name) > 0; }

std::optional<Option> Command::find_option(const std::string& name) const {
  CLI::Option* found = app_->get_option_no_throw(name);
  return found != nullptr ? std::optional(Option(found)) : std::nullopt;
}

std::string Command::name() const { return app_->get_name(); }

Command Command::sibling(const std::string& name) const {
  return Command(app_->get_parent()->get_subcommand(name), kept_);
}

void Command::action(std::function<Result<>()> run) {
  app_->callback([run = std::move(run), app = app_] {
    Result<> outcome;
    try {
      outcome = run();
    } catch (const std::system_error&) {  // Which is how fmt reports a failed write.
      if (!std::ferror(stdout)) throw;
    }
    if ((std::fflush(stdout) != 0 || std::ferror(stdout)) && outcome)
      outcome = fail("cannot write its output");
    if (outcome) return;
    fmt::print(stderr, "tercet {}: {}\n", app->get_name(), outcome.error().message);
    throw CLI::RuntimeError(1);
  });
}

Result<> Command::check_flags(void (*declare)(Command root),
                              const std::vector<std::string>& flags) {
  Kept kept;
  CLI::App root;
  root.set_help_flag();
  declare(Command(&root, &kept));
  CLI::App* command = root.get_subcommand(0);
  command->callback(nullptr);
  for (CLI::Option* option : command->get_options()) option->required(false);
  try {
    command->parse(std::vector(flags.rbegin(), flags.rend()));
  } catch (const CLI::ParseError& error) {
    return fail("{}. See `tercet {} --help`", error.what(), command->get_name());
  }
  return {};
}

int Command::main(int argc, char** argv, const std::string& description, const std::string& version,
                  const std::function<void(Command root)>& declare) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // So that a limit on the size of files is reported as an error.
  Kept kept;
  CLI::App app(description, "tercet");
  app.set_version_flag("--version", version);
  app.get_formatter()->column_width(36);
  app.require_subcommand(1);
  declare(Command(&app, &kept));
  app.failure_message(describe_misuse);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace tercet::cli
