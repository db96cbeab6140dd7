#include "guest/replica/engine.h"

#include <algorithm>

#include "common/base/codec.h"
#include "guest/replica/problems.h"

namespace tercet::replica {
namespace {

using guest::Phase;
namespace cost = guest::cost;

// An encoded Reply is this many bytes of `replayed`, and then its Response.
constexpr size_t kFlagSize = 1;

uint64_t nanoseconds_of(VirtualTime time) { return time.time_since_epoch().count(); }

template <class... Numbers>
void fold(const memory::PageHasher& hasher, Digest& digest, ByteView bytes, Numbers... numbers) {
  const Digest content = hasher.bytes(bytes);
  const uint64_t words[] = {digest.low, digest.high, content.low, content.high, numbers...};
  digest = hasher.bytes({reinterpret_cast<const char*>(words), sizeof words});
}

}  // namespace

struct Engine::Core {
  ByteView process;
  Inbox::State inbox;
  OpenRequests::State requests;
  KeyTable::State keys;
  Plain plain;

  TERCET_FIELDS(process, inbox, requests, keys, plain)
};

Result<std::unique_ptr<Engine>> Engine::open(const guest::Executable& executable,
                                             const GuestSpec& spec, Memories& memories,
                                             ByteView core) {
  auto past = core.empty() ? Core{} : decode<Core>(core);
  if (!past) return fail("the snapshot's core is malformed");
  const ByteView saved_process = past->process;
  std::unique_ptr<Engine> engine(new Engine(spec, memories, std::move(*past)));
  auto process = guest::Process::open(executable, spec, *memories.guest, *memories.files, *engine,
                                      saved_process);
  TERCET_TRY(process);
  engine->process_ = std::move(*process);
  return engine;
}

Engine::Engine(const GuestSpec& spec, Memories& memories, Core core)
    : mips_(spec.mips),
      hasher_(memories.hasher),
      bandwidth_mib_(spec.bandwidth_mib),
      key_hasher_(spec),
      inbox_(core.inbox),
      requests_(core.requests),
      keys_(spec, *memories.keys, std::move(core.keys)),
      plain_(std::move(core.plain)) {
  look_ahead();
}

Bytes Engine::save() const {
  const Bytes process = process_->save();
  return encode(Core{process, inbox_.state(), requests_.state(), keys_.state(), plain_});
}

void Engine::deliver(Index batch, VirtualTime time, SharedBytes inputs) {
  if (inputs.empty()) return;
  fold(hasher_, plain_.deliveries, inputs.view(), batch, nanoseconds_of(time));
  const bool comes_next = inbox_.empty();
  inbox_.add({input_id(batch, 0), time, std::move(inputs)});
  if (comes_next) look_ahead();
}

bool Engine::run(VirtualTime horizon, uint64_t budget, std::vector<Output>& outputs) {
  const uint64_t start = process_->instructions();
  const uint64_t limit = start + std::min(budget, UINT64_MAX - start);
  outputs_ = &outputs;
  VirtualTime next = next_step();
  for (; next < horizon && process_->instructions() < limit; next = next_step()) {
    step(next, horizon, limit);
  }
  outputs_ = nullptr;
  return next >= horizon;
}

void Engine::set_clocks(const ClockSetting& clocks) {
  process_->set_calendar_origin(clocks.calendar_origin);
  process_->set_speed(std::max(1u, mips_ >> std::min(clocks.slowdown, 31u)));
  keys_.set_clocks(clocks);
}

std::vector<Output> Engine::open_outputs() const {
  std::vector<Output> outputs = plain_.calls.outputs();
  // A busy guest may leave a result untaken until the log that held it has been cut.
  for (const Inbox::Batch& batch : inbox_.state()) {
    for (const uint64_t call : calls_answered_in(batch.rest.view())) {
      std::erase_if(outputs, [&](const Output& output) { return output.id == call; });
    }
  }
  if (plain_.halt) outputs.push_back(*plain_.halt);
  return outputs;
}

void Engine::add_to(memory::GuestLines& lines) {
  lines.intake.add_object(*this);
  lines.intake.add_object(hasher_);
  lines.data.add(payload_.data(), 2 * memory::WorkingSet::kLineSize);
  keys_.add_to(lines.intake);
  process_->add_to(lines);
}

VirtualTime Engine::next_step() const {
  const VirtualTime now = process_->now();
  if (process_->phase() == Phase::kRunning || has_answers_due()) return now;
  return std::max(now, takes_input_next() ? inbox_.next_time() : process_->deadline());
}

bool Engine::has_answers_due() const {
  return !plain_.owed.repeats.empty() || requests_.size() > OpenRequests::kMaxRequests ||
         (is_halted() && requests_.size() > 0);
}

bool Engine::takes_input_next() const {
  return process_->phase() != Phase::kSleeping && !inbox_.empty() &&
         inbox_.next_time() <= process_->deadline();
}

void Engine::step(VirtualTime time, VirtualTime horizon, uint64_t limit) {
  if (has_answers_due()) return give_due_answer(time);
  if (process_->phase() != Phase::kRunning) {
    process_->jump_to(time);
    return takes_input_next() ? take_input(time) : process_->time_out();
  }
  process_->run(horizon, limit);
  if (is_halted()) note_halt();
}

void Engine::note_halt() {
  const Output& halt = plain_.halt.emplace(
      Output{OutputKind::kHalt, 0, process_->stopped_at(), SharedBytes(process_->halt_reason())});
  emit(halt.kind, halt.id, halt.at, halt.payload.view());
}

void Engine::give_due_answer(VirtualTime now) {
  Owed& owed = plain_.owed;
  if (owed.repeats.empty()) {
    answer(requests_.oldest(), is_halted() ? problem::kHaltedOnIt : problem::kAbandoned, now);
    return;
  }
  replay(owed.repeats.back(), owed.response, now);
  owed.repeats.pop_back();
  if (owed.repeats.empty()) owed = {};
}

// The lines that a key needs are far apart, so they are asked for while the guest is still busy
// with the input before it.
void Engine::look_ahead() {
  next_key_.reset();
  const auto* request = std::get_if<ClientInput>(inbox_.peek());
  if (request == nullptr) return;
  if (!request->key.empty()) keys_.prefetch(next_key_.emplace(key_hasher_(*request)));
  arena_.prefetch();
}

void Engine::take_input(VirtualTime now) {
  const std::optional<Key> key = next_key_;
  auto taken = inbox_.take();
  look_ahead();
  if (!taken) return;
  process_->charge(cost::kInput + cost::of_bytes(taken->encoded.size()));
  if (std::holds_alternative<ClientInput>(taken->input)) {
    return take_request(taken->id, key, std::move(taken->encoded), now);
  }
  const uint64_t call = std::get<CallResult>(taken->input).call;
  if (plain_.calls.close(call) && !is_halted()) process_->wake({call, std::move(taken->encoded)});
}

void Engine::take_request(InputId id, const std::optional<Key>& key, SharedBytes encoded,
                          VirtualTime now) {
  if (key && settle_by_key(id, *key, now)) return;
  if (is_halted()) return send(id, problem::kHalted, now);
  process_->wake({requests_.open(id, key), std::move(encoded)});
}

// False if the key is new, so that the request is the guest's to answer.
bool Engine::settle_by_key(InputId id, const Key& key, VirtualTime now) {
  const OpenRequests::Open* unanswered = requests_.find(key);
  Bytes response;
  switch (unanswered ? KeyTable::compare(*unanswered->key, key) : keys_.find(key, now, response)) {
    case KeyTable::Finding::kNew:
      return false;
    case KeyTable::Finding::kRepeat:
      if (!unanswered) {
        replay(id, response, now);
      } else if (!requests_.add_repeat(unanswered->number, id)) {
        send(id, problem::kTooManyRepeats, now);
      }
      break;
    case KeyTable::Finding::kOtherCaller:
      send(id, problem::kOtherCaller, now);
      break;
    case KeyTable::Finding::kOtherRequest:
      send(id, problem::kOtherRequest, now);
      break;
    case KeyTable::Finding::kTooOld:
      send(id, problem::kKeyTooOld, now);
      break;
    case KeyTable::Finding::kTooNew:
      send(id, problem::kKeyTooNew, now);
      break;
  }
  return true;
}

bool Engine::reply(uint64_t request, const Response& response) {
  return answer(request, response, process_->stopped_at());
}

std::optional<uint64_t> Engine::call(const Call& call) {
  if (plain_.calls.is_full()) return std::nullopt;
  const Output& output = plain_.calls.open(process_->stopped_at(), encode(call));
  emit(output.kind, output.id, output.at, output.payload.view());
  process_->charge(cost::kCall);
  return output.id;
}

void Engine::log(ByteView text) {
  emit(OutputKind::kLog, ++plain_.log_writes, process_->stopped_at(), text);
}

bool Engine::answer(uint64_t request, const Response& response, VirtualTime at) {
  auto closed = requests_.close(request);
  if (!closed) return false;
  send(closed->input, response, at);
  const ByteView encoded = ByteView(payload_).substr(kFlagSize);
  if (closed->key) keys_.remember(*closed->key, at, encoded);
  if (!closed->repeats.empty()) {
    plain_.owed = {{closed->repeats.rbegin(), closed->repeats.rend()}, Bytes(encoded)};
  }
  return true;
}

void Engine::send(InputId id, const Response& response, VirtualTime at) {
  payload_.clear();
  encode_to(payload_, Reply{.replayed = false, .response = response});
  emit(OutputKind::kReply, id, at, payload_);
}

void Engine::replay(InputId id, ByteView response, VirtualTime at) {
  payload_.clear();
  encode_to(payload_, /*replayed=*/true);
  payload_ += response;
  emit(OutputKind::kReply, id, at, payload_);
}

void Engine::emit(OutputKind kind, uint64_t id, VirtualTime at, ByteView payload) {
  fold(hasher_, plain_.outputs, payload, static_cast<uint64_t>(kind), id, nanoseconds_of(at),
       process_->instructions());
  outputs_->push_back({kind, id, at, arena_.copy(payload)});
  process_->charge(cost::of_output(payload.size()));
  // Beyond its allowance a guest waits, as on a full pipe. That is done here, on its own clock, so
  // that a flood is never even sent to the gateway.
  process_->jump_to(plain_.allowance.take(payload.size(), bandwidth_mib_, at));
}

}  // namespace tercet::replica
