// add_hashes MODULES CAPTURED OUT HOW plays a captured log, and writes it with the hashes that it
// gives. `record` builds this with release 0.3.0. HOW says what becomes of older settings:
//
//   new    They become those of format 5.
//   early  They stay, and the guest takes format 5 at once, as in a rolling upgrade.
//   late   Likewise, but after a third of its log.
#include <algorithm>
#include <filesystem>

#include "common/base/files.h"
#include "guest/replica/engine_state.h"
#include "old_data/logs/player.h"

namespace tercet::recorded {
namespace {

constexpr ptrdiff_t kCheckpoints = 4;

bool is_run(const Action& action) { return std::holds_alternative<RunTo>(action); }

void give_format_5(Action& action) {
  if (auto* start = std::get_if<Start>(&action)) start->spec.format = Format::kFifth;
  if (auto* upgrade = std::get_if<OrderUpgrade>(&action)) upgrade->order.to.format = Format::kFifth;
}

// Returns a log that starts from the snapshot that the guest has once it has run so many times in
// its old format, and has then taken format 5.
Result<std::vector<Action>> from_format_5_on(std::vector<Action> log, LogPlayer player,
                                             ptrdiff_t runs_left) {
  auto next = log.begin();
  for (bool is_due = false; !is_due; ++next) {
    if (next == log.end()) return fail("it never settles");
    TERCET_TRY(player.play(*next));
    runs_left -= is_run(*next);
    is_due =
        (next == log.begin() || is_run(*next)) && runs_left <= 0 && player.replica().is_settled();
  }
  player.replica().raise_format(Format::kFifth);
  player.hashes(/*with_backup=*/false);
  if (!Decoder(player.snapshot().deltas.back().core).take<replica::EngineState>().draws.value)
    return fail("it still has the seeds of format 3");
  std::vector<Action> rest{player.snapshot()};
  std::copy_if(log.begin(), next, std::back_inserter(rest),
               [](const Action& action) { return std::holds_alternative<Provide>(action); });
  for (Action& action : std::span(next, log.end())) {
    give_format_5(action);
    if (!std::holds_alternative<RaiseFormat>(action)) rest.push_back(std::move(action));
  }
  return rest;
}

Result<> add_hashes(const std::filesystem::path& modules, const char* captured, const char* out,
                    std::string_view how) {
  const auto load = [&](const std::string& program) {
    return read_file(modules / program).and_then(replica::load_program).value();
  };
  auto log = read_file(captured).and_then(decode_log);
  TERCET_TRY(log);
  if (how == "new") std::ranges::for_each(*log, give_format_5);
  if (std::get<Start>(log->front()).spec.format < Format::kFifth) {
    const ptrdiff_t old_runs = how == "late" ? 1 + std::ranges::count_if(*log, is_run) / 3 : 0;
    log = from_format_5_on(*log, LogPlayer(*log, load), old_runs);
  }
  TERCET_TRY(log);
  const ptrdiff_t runs = std::ranges::count_if(*log, is_run);
  if (runs == 0) return fail("it never runs");

  LogPlayer player(*log, load);
  Bytes file;
  ptrdiff_t run = 0;
  for (const Action& action : *log) {
    TERCET_TRY(player.play(action));
    file += encode_step(action);
    if (!is_run(action)) continue;
    ++run;
    const ptrdiff_t checkpoint = run * kCheckpoints / runs;
    if (checkpoint > (run - 1) * kCheckpoints / runs)
      file += encode_step(player.hashes(/*with_backup=*/checkpoint % 2 == 0));
    if (run == runs) break;
  }
  return write_private_file(out, file);
}

}  // namespace
}  // namespace tercet::recorded

int main(int count, char** words) {
  if (count != 5) return 2;
  const auto done = tercet::recorded::add_hashes(words[1], words[2], words[3], words[4]);
  if (!done) fmt::print(stderr, "{}: {}\n", words[2], done.error().message);
  return done ? 0 : 1;
}
