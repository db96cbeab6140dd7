// Runs the preview 1 programs of WebAssembly/wasi-testsuite, unmodified, each as a guest's process.
// They look for their folder at "/", so that is their --data-path.
#include <fmt/core.h>

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "common/base/files.h"
#include "guest/keys/memories.h"
#include "guest/process/process.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr int kSkipped = 77;
constexpr uint64_t kMaxInstructions = 1'000'000'000;

const std::map<std::string, std::string> kKnownFailures = {
    {"sock_shutdown-invalid_fd", "it expects descriptor 3 to be closed, and that is always /data"},
};

struct Terminal final : guest::Outside {
  bool reply(uint64_t, const Response&) override { return false; }
  std::optional<uint64_t> call(const Call&) override { return std::nullopt; }
  guest::Draw draw() override { return {derive_secret({}, "random"), draws++}; }
  void log(ByteView more) override { text += more; }

  Bytes text;
  uint64_t draws = 0;
};

void copy_in(const fs::path& folder, memory::PagedMemory& memory, uint32_t quota_mib) {
  const auto data = files::FileSystem::mount(memory, quota_mib, {}).value();
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const std::string name = entry.path().lexically_relative(folder);
    if (entry.is_directory()) {
      TERCET_CHECK(data->make_directory({files::kRoot, name}, 0).has_value());
      continue;
    }
    const Bytes content = read_file(entry.path()).value();
    const files::NodeId node = data->open({files::kRoot, name}, {.create = true}, 0).value();
    TERCET_CHECK(data->nodes().resize(node, content.size(), 0).has_value());
    data->nodes().write(node, 0, content);
  }
}

Result<> run(const fs::path& module) {
  const auto wanted =
      nlohmann::json::parse(read_file(fs::path(module).replace_extension("json")).value_or("{}"));
  GuestSpec spec{.name = module.stem(), .seed = "seed", .born = WallTime(24h * 20'000)};
  if (wanted.contains("root")) spec.data_path = "/";
  const auto environment = wanted.value("env", nlohmann::json::object());
  for (const auto& [key, value] : environment.items()) {
    spec.env.push_back(key + "=" + value.get<std::string>());
  }
  size_t number = 0;
  for (const auto& argument : wanted.value("args", nlohmann::json::array())) {
    spec.env.push_back(fmt::format("TERCET_ARG{}={}", ++number, argument.get<std::string>()));
  }
  const auto executable = read_file(module).and_then(guest::Executable::load);
  TERCET_TRY(executable);
  const auto memories = replica::Memories::reserve(spec).value();
  if (wanted.contains("root")) {
    copy_in(module.parent_path() / wanted["root"], *memories.files, spec.data_mib);
  }

  Terminal terminal;
  const auto opened =
      guest::Process::open(*executable, spec, *memories.guest, *memories.files, terminal, {});
  TERCET_TRY(opened);
  guest::Process& process = **opened;
  while (process.phase() != guest::Phase::kHalted) {
    if (process.instructions() >= kMaxInstructions) return fail("it does not end");
    if (process.phase() == guest::Phase::kRunning) {
      process.run(kNever, kMaxInstructions);
    } else {
      process.jump_to(process.deadline());
      process.time_out();
    }
  }
  if (process.halt_reason() != fmt::format("exited with status {}", wanted.value("exit_code", 0)) ||
      terminal.text != wanted.value("stdout", terminal.text)) {
    return fail("it {}, after printing: {}", process.halt_reason(), terminal.text);
  }
  return {};
}

int run_all(const fs::path& suite) {
  if (!fs::is_directory(suite)) {
    fmt::print("Skipped: there is no {}. See docs/store.md.\n", suite.string());
    return kSkipped;
  }
  std::set<fs::path> modules;
  for (const fs::path& path : fs::recursive_directory_iterator(suite)) {
    if (path.extension() == ".wasm" && path.parent_path().filename() == "wasm32-wasip1") {
      modules.insert(path);
    }
  }
  size_t passed = 0, unexpected = 0;
  for (const fs::path& module : modules) {
    const Result<> outcome = run(module);
    const auto known = kKnownFailures.find(module.stem());
    if (outcome) {
      ++passed;
    } else if (known != kKnownFailures.end()) {
      fmt::print("{} fails, as {}.\n", known->first, known->second);
    } else {
      fmt::print("{} FAILED: {}\n", module.stem().string(), outcome.error().message);
      ++unexpected;
    }
  }
  fmt::print("{} of {} passed.\n", passed, modules.size());
  return unexpected == 0 && passed > 0 ? 0 : 1;
}

}  // namespace
}  // namespace tercet

int main(int count, char** arguments) { return count == 2 ? tercet::run_all(arguments[1]) : 2; }
