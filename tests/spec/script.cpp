#include "script.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/base/files.h"
#include "common/base/json.h"
#include "guest/translator/decoder.h"
#include "wasm_kit/engines.h"
#include "world.h"

namespace tercet::wasm::spec {
namespace {

struct Literal {
  std::string type;
  std::string value;

  Value bits() const {
    if (value == "null") return 0;
    return std::stoull(value) + (type == "externref");
  }

  bool matches(Value actual) const {
    if (!value.starts_with("nan:")) return actual == bits();
    const Value quiet = type == "f32" ? 0x7fc00000 : 0x7ff8000000000000;
    const Value sign = type == "f32" ? 0x80000000 : 0x8000000000000000;
    return (actual & (value == "nan:canonical" ? ~sign : quiet)) == quiet;
  }

  TERCET_FIELDS(type, value)
};

struct Action {
  std::string type;
  std::string module;
  std::string field;
  std::vector<Literal> args;

  TERCET_FIELDS(type, module, field, args)
};

struct Command {
  std::string type;
  int line = 0;
  std::string filename;
  std::string module_type;
  std::string name;
  std::string as;
  std::string text;
  Action action;
  std::vector<Literal> expected;

  TERCET_FIELDS(type, line, filename, module_type, name, as, text, action, expected)
};

struct Script {
  std::string source_filename;
  std::vector<Command> commands;

  TERCET_FIELDS(source_filename, commands)
};

template <class T>
Result<> expect_error(const Result<T>& outcome, const std::string& text) {
  if (outcome) return fail("succeeded, but should have failed with \"{}\"", text);
  const std::string& message = outcome.error().message;
  if (message.starts_with(text) || text.starts_with(message)) return {};
  return fail("failed with \"{}\", not \"{}\"", message, text);
}

class Runner {
 public:
  explicit Runner(bool as_machine_code) : as_machine_code_(as_machine_code) {}

  Result<> carry_out(const Command& command, const std::filesystem::path& folder) {
    if (!command.filename.empty()) {
      const Result<Module> module = load_module(read_file(folder / command.filename).value());
      if (module && as_machine_code_) kit::give_machine_code(*module);
      return with_module(command, module);
    }
    if (command.type == "register") {
      world_.publish(command.as, *named_.at(command.name));
      return {};
    }

    const auto results = perform(command.action);
    if (command.type == "assert_trap" || command.type == "assert_exhaustion") {
      return expect_error(results, command.text);
    }
    TERCET_TRY(results);
    if (command.type == "action" ||
        std::ranges::equal(command.expected, *results, &Literal::matches))
      return {};
    return fail("{} gave {}", command.action.field, *results);
  }

 private:
  Result<> with_module(const Command& command, const Result<Module>& module) {
    if (command.type == "assert_malformed" || command.type == "assert_invalid") {
      return expect_error(module, "the module");
    }
    TERCET_TRY(module);
    const Result<Member*> member = world_.add(*module);
    if (command.type != "module") return expect_error(member, command.text);
    TERCET_TRY(member);
    named_[""] = named_[command.name] = *member;
    return {};
  }

  Result<std::vector<Value>> perform(const Action& action) {
    const Member& member = *named_.at(action.module);
    if (action.type == "get") {
      const uint32_t global =
          member.module.find_export(action.field, ExternalKind::kGlobal).value();
      return std::vector{*member.offer.globals[global]};
    }
    std::vector<Value> arguments;
    for (const Literal& argument : action.args) arguments.push_back(argument.bits());
    const uint32_t function =
        member.module.find_export(action.field, ExternalKind::kFunction).value();
    return world_.call(member.offer.functions[function], arguments);
  }

  const bool as_machine_code_;
  World world_;
  std::map<std::string, Member*> named_;  // The empty name is the latest.
};

}  // namespace

void run_scripts(std::span<const std::filesystem::path> converted, bool as_machine_code,
                 Tally& tally) {
  Runner runner(as_machine_code);
  for (const std::filesystem::path& path : converted) {
    const Script script = json::parse<Script>(read_file(path).value()).value();
    for (const Command& command : script.commands) {
      if (command.module_type == "text") {
        ++tally.text_only;
      } else if (const Result<> outcome = runner.carry_out(command, path.parent_path()); !outcome) {
        fmt::print("{}:{}: {}: {}\n", script.source_filename, command.line, command.type,
                   outcome.error().message);
        ++tally.failed;
      } else if (command.type.starts_with("assert_")) {
        ++tally.passed;
      }
    }
  }
}

}  // namespace tercet::wasm::spec
