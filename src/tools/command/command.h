// How a command declares itself. Only command.cpp sees CLI11, which is slow to compile.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/result.h"
#include "common/base/time.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace tercet::cli {

class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option required();
  // For one whose absence turns a protection off. An unset variable in a script must not do that.
  Option not_empty();
  Option one_of(const std::vector<std::string>& choices);
  Option between(double lowest, double highest);
  // For a list: "a,b" is two items.
  Option comma_separated();
  Option from_environment(const std::string& variable);
  Option hide_default();
  // What --help calls the value, such as "FILE".
  Option value_name(const std::string& name);

  // The rest is for the action, to fill in what the command line has left out.

  bool is_flag() const;
  bool is_list() const;
  std::string value_name() const;
  std::vector<std::string> given() const;
  // Replaces what was given, and checks it as if it were on the command line.
  Result<> give(const std::vector<std::string>& values);

 private:
  CLI::Option* option_;
};

class Command {
 public:
  // A duration that is kept as a number of `unit`s.
  struct Units {
    double* count;
    Duration unit;
  };
  // One that has no default.
  struct Milliseconds {
    std::optional<double>* count;
  };
  // A duration is written with its unit, as in 250ms, 1.5s, 10m or 24h; a bare number is seconds.
  // A list takes one value each time that its option is given.
  using Target = std::variant<std::string*, int*, uint32_t*, std::optional<uint32_t>*, uint64_t*,
                              double*, Duration*, Units, Milliseconds, std::vector<std::string>*>;

  Command subcommand(const std::string& name, const std::string& description);

  // The same command, but --help lists what is added to it under `title`.
  Command group(std::string title) const;

  // Storage for the options' values, which lives as long as the program.
  template <class T>
  T& keep() {
    auto kept = std::make_shared<T>();
    kept_->push_back(kept);
    return *kept;
  }

  // `name` is "--name", or "NAME" for a positional argument. What `target` holds is the default.
  Option option(const std::string& name, Target target, const std::string& help);
  void flag(const std::string& name, bool& target, const std::string& help);
  // For the action, to tell a default from the same value on the command line.
  bool was_given(const std::string& name) const;
  std::optional<Option> find_option(const std::string& name) const;
  std::string name() const;
  Command sibling(const std::string& name) const;

  // An error goes to stderr and makes the exit status 1. It should say what to do next.
  void action(std::function<Result<>()> run);

  // Whether the one command that `declare` adds would take these flags, beside those it requires.
  static Result<> check_flags(void (*declare)(Command root), const std::vector<std::string>& flags);

  // Lets `declare` add the commands, runs the chosen one, and returns the exit status.
  static int main(int argc, char** argv, const std::string& description, const std::string& version,
                  const std::function<void(Command root)>& declare);

 private:
  using Kept = std::vector<std::shared_ptr<void>>;

  Command(CLI::App* app, Kept* kept) : app_(app), kept_(kept) {}

  CLI::App* app_;
  Kept* kept_;
  std::string group_ = "Options";
};

}  // namespace tercet::cli
