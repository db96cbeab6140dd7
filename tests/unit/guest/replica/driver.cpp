#include "unit/guest/replica/driver.h"

#include <filesystem>
#include <map>
#include <stdexcept>

#include "common/base/codec.h"
#include "common/base/files.h"
#include "guest/keys/memories.h"
#include "guest/replica/engine_state.h"
#include "guest/replica/state_export.h"
#include "unit/guest/replica/juggler.h"
#include "wasm_kit/engines.h"

namespace tercet::replica {
namespace {

constexpr WallTime kBorn(1'800'000'000s);

template <class T>
T or_throw(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

// A guest with settings of a format that no longer runs was deployed in that format, and its state
// has been raised since. Here that happens before its first step.
Result<std::unique_ptr<Replica>> start(const std::shared_ptr<const Program>& program,
                                       const GuestSpec& spec, ByteView origin,
                                       const cold::SharedVersion& cold) {
  if (spec.format >= kOldestFormat || !origin.empty())
    return Replica::start(program, spec, origin, cold);
  const Delta raised{.core = encode(EngineState{.format = test::tested_format(), .draws = {0}})};
  StateHasher hasher;
  hasher.add(raised);
  Restorer restorer(spec);
  TERCET_TRY(restorer.apply(raised));
  return restorer.finish(program, hasher.finish(), cold);
}

// As a controller makes it: a restored guest has the cluster's format, which is no older than its
// backup's.
GuestSpec fit_for_origin(GuestSpec spec, ByteView origin) {
  if (!origin.empty())
    spec.format = std::max({spec.format, kOldestFormat, format_of_export(origin)});
  return spec;
}

}  // namespace

std::shared_ptr<const Program> program_named(const std::string& name, bool as_machine_code) {
  static std::map<std::string, std::shared_ptr<const Program>> interpreted, compiled;
  auto& programs = as_machine_code ? compiled : interpreted;
  if (!programs.contains(name)) {
    const std::string own = fmt::format(BUILD_FOLDER "/tests/unit/guest/replica/{}.wasm", name);
    const Bytes binary = or_throw(read_file(
        std::filesystem::exists(own) ? own : fmt::format(BUILD_FOLDER "/guests/{}.wasm", name)));
    programs[name] = or_throw(load_program(binary));
    if (as_machine_code && wasm::kit::can_run_machine_code())
      wasm::kit::give_machine_code(module_of(*programs[name]));
  }
  return programs[name];
}

GuestSpec usual_spec(std::vector<std::string> env) {
  GuestSpec spec{.name = "test", .env = std::move(env), .seed = "5eed", .born = kBorn};
  spec.format = test::tested_format();
  return spec;
}

std::string uuid_at(VirtualTime time, uint32_t distinction) {
  const int64_t stamp = (kBorn + time.time_since_epoch()).time_since_epoch() / 1ms;
  return fmt::format("{:08x}-{:04x}-7abc-9def-{:012x}", stamp >> 16, stamp & 0xffff, distinction);
}

Driver::Driver(std::shared_ptr<const Program> program, GuestSpec spec, ByteView origin)
    : program_(std::move(program)),
      spec_(fit_for_origin(std::move(spec), origin)),
      replica_(or_throw(start(program_, spec_, origin, cold_))),
      last_upgrade_(last_ended_upgrade(spec_)) {
  provide_modules(*replica_);
}

InputId Driver::deliver(const Input& input) {
  replica_->deliver(++last_batch_, now_, SharedBytes(encode(input)));
  return input_id(last_batch_, 0);
}

void Driver::provide_modules(Replica& replica) const {
  while (const auto module = replica.missing_module()) {
    ASSERT_TRUE(replica.provide(*module, module->empty() ? program_ : program_named(*module)));
  }
}

InputId Driver::park(const Sent& request) {
  replica_->park(++last_batch_, now_, SharedBytes(encode(request.input())));
  return input_id(last_batch_, 0);
}

void Driver::order_upgrade(const GuestSpec& next, VirtualTime at, bool force) {
  Upgrade order{revision_of(next), force};
  order.to.number = ++last_upgrade_;
  order.terms = {terms_};
  replica_->upgrade(order, at);
  provide_modules(*replica_);
}

std::string Driver::upgrade(const GuestSpec& next, bool force) {
  order_upgrade(next, now_, force);
  for (Duration span = 1ms; replica_->is_upgrading(); span *= 2) run_for(span);
  return Decoder(outputs_of(OutputKind::kUpgrade).back().payload.view())
      .take<UpgradeOutcome>()
      .failure;
}

void Driver::run_for(Duration span) {
  now_ += span;
  while (!replica_->run(now_, UINT64_MAX, outputs_)) continue;
}

Received Driver::ask(const Sent& request) {
  const InputId input = send(request);
  for (Duration span = 1ms; span < 10s; span *= 2) {
    run_for(span);
    if (auto reply = reply_to(input)) return *reply;
  }
  throw std::runtime_error("no reply to " + request.target + ". The log: " + log());
}

Received Driver::ask_and_dismiss(const Sent& request) {
  const InputId input = send(request);
  deliver(Dismissal{input});
  run_for(10s);
  return reply_to(input).value();
}

std::optional<Received> Driver::reply_to(InputId input) const {
  std::optional<Received> received;
  for (const Output& output : outputs_) {
    if (output.kind != OutputKind::kReply || output.id != input) continue;
    if (received) throw std::runtime_error("an input was answered twice");
    const auto [replayed, response] = decode<Reply>(output.payload).value();
    received = {response.status, Bytes(response.headers), Bytes(response.body), replayed,
                output.at};
  }
  return received;
}

std::vector<Output> Driver::outputs_of(OutputKind kind) const {
  std::vector<Output> chosen = outputs_;
  std::erase_if(chosen, [&](const Output& output) { return output.kind != kind; });
  return chosen;
}

std::string Driver::log() const {
  std::string text;
  for (const Output& output : outputs_of(OutputKind::kLog)) text += output.payload.view();
  return text;
}

Bytes Driver::back_up() {
  snapshot();
  return replica_->export_state(/*consuming=*/false, VirtualTime::min()).value();
}

Driver Driver::successor(Duration later) {
  const Digest hash = snapshot();
  const auto copy = or_throw(rebuild(deltas_, hash));
  EXPECT_TRUE(copy->prepare_handover());
  GuestSpec spec = continued_from_archive(copy->spec());
  spec.format = Format{known_formats().newest};
  spec.born += now_.time_since_epoch() + later;
  spec.retired = copy->modules_to_hand_over();
  return {program_, spec, copy->export_for_successor(VirtualTime::min(), ColdExport::kPages)};
}

void Driver::edit_core(const std::function<void(Bytes&)>& edit) {
  snapshot();
  edit(deltas_.back().core);
  StateHasher hasher;
  for (const Delta& delta : deltas_) hasher.add(delta);
  replica_ = or_throw(rebuild(deltas_, hasher.finish()));
}

Digest Driver::snapshot() {
  auto [hash, delta] = replica_->snapshot();
  deltas_.push_back(std::move(delta));
  if (replica_->cold_version()) cold_ = replica_->cold_version();
  return hash;
}

Digest Driver::restore() {
  const Digest hash = snapshot();
  replica_ = or_throw(rebuild(deltas_, hash));
  return hash;
}

Result<std::unique_ptr<Replica>> Driver::rebuild(const std::vector<Delta>& deltas,
                                                 const Digest& hash) const {
  Restorer restorer(spec_);
  for (const Delta& delta : deltas) TERCET_TRY(restorer.apply(delta));
  auto replica = restorer.finish(program_, hash, cold_);
  if (replica) provide_modules(**replica);
  return replica;
}

}  // namespace tercet::replica
