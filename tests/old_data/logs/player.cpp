#include "old_data/logs/player.h"

#include "common/base/hash.h"
#include "common/base/overloaded.h"
#include "guest/cold/memory_file.h"

namespace tercet::recorded {
namespace {

std::string short_hash(ByteView bytes) { return to_hex(sha256(bytes)).substr(0, 10); }

}  // namespace

LogPlayer::LogPlayer(std::span<const Action> log,
                     std::function<SharedProgram(const std::string&)> load)
    : load_(std::move(load)), cold_(cold::make_version_in_memory({.pages = 16, .nodes = 2})) {
  for (const Action& action : log) {
    if (const auto* given = std::get_if<Provide>(&action))
      programs_[given->module] = given->program;
  }
}

Result<> LogPlayer::play(const Action& action) {
  Result<> outcome;
  std::visit(
      Overloaded{
          [&](const Provide&) {},
          [&](const Deliver& step) { replica_->deliver(step.batch, step.time, step.inputs); },
          [&](const Park& step) { replica_->park(step.batch, step.time, step.inputs); },
          [&](const Recall& step) { replica_->recall(step.time); },
          [&](const RunTo& step) {
            std::vector<Output> outputs;
            while (!replica_->run(step.horizon, UINT64_MAX, outputs)) continue;
            for (const Output& output : outputs) encode_to(outputs_, output);
          },
          [&](const SkipTo& step) { replica_->skip_to(step.time); },
          [&](const HeldSpan& span) { replica_->hold(span); },
          [&](const SetClocks& step) { replica_->set_clocks(step.clocks, step.time); },
          [&](const Reseed& step) { replica_->reseed(step.entropy); },
          [&](const RaiseFormat& step) { replica_->raise_format(step.format); },
          [&](const OrderUpgrade& step) { replica_->upgrade(step.order, step.time); },
          [&](const auto& step) { outcome = take(step); }},
      action);
  TERCET_TRY(outcome);
  return provide_modules(*replica_);
}

Hashes LogPlayer::hashes(bool with_backup) {
  auto [hash, delta] = replica_->snapshot();
  snapshot_.hash = hash;
  snapshot_.deltas.push_back(std::move(delta));
  if (replica_->cold_version()) cold_ = replica_->cold_version();
  // An export changes its replica, so hosts too make it of a copy.
  const auto backup = with_backup && replica_->is_settled()
                          ? restore().value()->export_state(/*consuming=*/true)
                          : std::nullopt;
  return {to_hex(encode(hash)).substr(0, 16),
          short_hash(encode(outputs_, replica_->open_outputs())),
          backup ? short_hash(*backup) : ""};
}

Result<> LogPlayer::take(const Start& start) {
  snapshot_ = {start.spec, start.program};
  auto replica = replica::Replica::start(load_(start.program), start.spec, start.origin, cold_);
  TERCET_TRY(replica);
  replica_ = std::move(*replica);
  return {};
}

Result<> LogPlayer::take(const StartFromSnapshot& start) {
  snapshot_ = start;
  auto replica = restore();
  TERCET_TRY(replica);
  replica_ = std::move(*replica);
  return {};
}

Result<> LogPlayer::take(const Hashes& expected) {
  const Hashes found = hashes(/*with_backup=*/!expected.backup.empty());
  if (found.outputs != expected.outputs) return fail("its outputs differ from the recorded ones");
  if (found.state != expected.state) return fail("its state has another hash than was recorded");
  if (found.backup != expected.backup) return fail("its backup differs from the recorded one");
  return {};
}

Result<std::unique_ptr<replica::Replica>> LogPlayer::restore() const {
  replica::Restorer restorer(snapshot_.spec);
  for (const Delta& delta : snapshot_.deltas) TERCET_TRY(restorer.apply(delta));
  auto replica = restorer.finish(load_(snapshot_.program), snapshot_.hash, cold_);
  if (replica) TERCET_TRY(provide_modules(**replica));
  return replica;
}

Result<> LogPlayer::provide_modules(replica::Replica& replica) const {
  while (const auto module = replica.missing_module()) {
    if (!programs_.contains(*module)) return fail("the log lacks the module {}", *module);
    TERCET_TRY(replica.provide(*module, load_(programs_.at(*module))));
  }
  return {};
}

}  // namespace tercet::recorded
