#include "guest/replica/replier.h"

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/exchange/await_headers.h"
#include "common/exchange/problems.h"

namespace tercet::replica {
namespace {

ClientInput client_input_in(ByteView encoded) {
  return std::get<ClientInput>(Decoder(encoded).take<Input>());
}

}  // namespace

Replier::Replier(EngineState& core, EngineState::Plain& plain, Supervisor& supervisor,
                 KeyJudge& keys, Emitter& emitter, FillReporter& fill)
    : plain_(plain),
      supervisor_(supervisor),
      keys_(keys),
      emitter_(emitter),
      fill_(fill),
      kept_(core.kept),
      requests_(core.requests),
      withheld_(std::move(core.withheld)),
      awaiting_(core.awaiting.value) {
  for (const AwaitingRequests::Waiter& waiter : core.awaiting.value)
    requests_.hand_over(waiter.request);
}

bool Replier::answer(uint64_t request, const Response& response, VirtualTime at) {
  if (has_await_header(response.headers) &&
      format_rules::has_stored_calls(supervisor_.spec().format))
    return let_await(request, response, at);
  const auto closed = requests_.close(request);
  if (closed) send(*closed, response, at);
  return closed.has_value();
}

void Replier::send(const OpenRequests::Open& closed, const Response& response, VirtualTime at) {
  const ByteView encoded = emitter_.send(closed.input, response, at);
  if (closed.key) keys_.remember(*closed.key, response, encoded, at);
  fill_.report(at);
  if (!closed.repeats.empty()) {
    plain_.owed = {{closed.repeats.rbegin(), closed.repeats.rend()}, Bytes(encoded)};
  }
}

// A handler may have set the header, and then failed. So only a success awaits.
bool Replier::let_await(uint64_t request, const Response& response, VirtualTime at) {
  auto waiter = AwaitingRequests::Waiter::from_reply(request, response);
  if (response.status / 100 != 2 || waiter.key.empty())
    return answer(request, {response.status, waiter.headers, waiter.body}, at);
  const GuestSpec& spec = supervisor_.spec();
  if (is_large(waiter.body.size()) ||
      !awaiting_.has_room_for(waiter, OpenCalls::limits_of(spec).most))
    return answer(request, waiter.accepted(), at);
  if (!requests_.hand_over(request)) return false;
  process().charge(guest::cost::kInput + guest::cost::of_bytes(waiter.size()));
  waiter.until = at + AwaitingRequests::patience_of(spec);
  awaiting_.add(std::move(waiter));
  return true;
}

void Replier::look_for_awaited(VirtualTime now) {
  AwaitingRequests::Waiter waiter = awaiting_.take_next();
  const std::optional<Bytes> value = process().read_store(waiter.key);
  if (!value && now < waiter.until) return awaiting_.add(std::move(waiter));
  const OpenRequests::Open closed = requests_.close_handed_over(waiter.request);
  if (!value) return send(closed, waiter.accepted(), now);
  TERCET_PROBE("replica: answered a request that awaited a key");
  supervisor_.clear_suspect();
  const auto status =
      waiter.status_key.empty() ? std::nullopt : process().read_store(waiter.status_key);
  send(closed, waiter.answered(*value, status.value_or("200")), now);
}

bool Replier::has_too_many_requests() const {
  return requests_.size() > OpenCalls::limits_of(supervisor_.spec()).requests;
}

void Replier::give_due_answer(VirtualTime now) {
  supervisor_.note_interruption();
  EngineState::Owed& owed = plain_.owed;
  if (owed.repeats.empty() && has_withheld_due()) return release_withheld(now);
  if (owed.repeats.empty() && plain_.crashed != 0) {
    answer(std::exchange(plain_.crashed, 0), problem::kCrashed, now);
    plain_.has_orphans = plain_.has_orphans && requests_.size() > 0;
    return;
  }
  if (uint64_t& last = plain_.last_left_request.value; owed.repeats.empty() && last != 0) {
    if (requests_.has_any_through(last)) answer(requests_.oldest(), problem::kOrphaned, now);
    if (!requests_.has_any_through(last)) last = 0;
    plain_.has_orphans = plain_.has_orphans && requests_.size() > 0;
    return;
  }
  if (owed.repeats.empty()) {
    const Response& lost = plain_.halt ? problem::kHaltedOnIt : problem::kOrphaned;
    answer(requests_.oldest(), plain_.has_orphans ? lost : problem::kAbandoned, now);
    plain_.has_orphans = plain_.has_orphans && requests_.size() > 0;
    return;
  }
  if (is_large(owed.response.size()) && emitter_.gives_notice(now, owed.response.size())) return;
  const Response response = decode<Response>(owed.response).value();
  if (says_nothing_was_done(response)) {
    emitter_.send(owed.repeats.back(), response, now);
  } else {
    emitter_.replay(owed.repeats.back(), owed.response, now);
  }
  owed.repeats.pop_back();
  if (owed.repeats.empty()) owed = {};
}

// A forced upgrade may take the program away, and its replies must be out by then.
bool Replier::withholds_replies() const {
  const auto& order = supervisor_.plain().order;
  return withheld_.is_in_turn() && supervisor_.plain().suspect != 0 && supervisor_.is_serving() &&
         !(supervisor_.has_due_order() && order->upgrade.force) &&
         !process().request_about_to_be_read();
}

// After a crash they wait to see whether it is undone.
bool Replier::has_withheld_due() const {
  return !withheld_.empty() && supervisor_.plain().stage != Supervisor::Stage::kReplaying &&
         (!withholds_replies() || process().now() >= withheld_.until());
}

// A request that came after the suspect may be unknown to a server that has been taken back.
bool Replier::withhold(uint64_t request, const Response& response) {
  if (!withholds_replies() || request >= supervisor_.plain().suspect) return false;
  Bytes encoded = encode(response);
  if (!withheld_.has_room_for(encoded.size())) return false;
  withheld_.add(request, std::move(encoded), process().stopped_at());
  supervisor_.note_interruption();
  return true;
}

void Replier::release_withheld(VirtualTime now) {
  const WithheldReplies::Withheld reply = withheld_.take_first();
  supervisor_.clear_suspect();
  answer(reply.request, decode<Response>(reply.response).value(), now);
  plain_.has_orphans = plain_.has_orphans && requests_.size() > 0;
}

bool Replier::settle_by_key(InputId id, const Key& key, const ClientInput& input, bool is_judged,
                            VirtualTime now) {
  const KeyJudge::Verdict verdict = keys_.judge({key, input, is_judged, now}, requests_);
  switch (verdict.action) {
    case KeyJudge::Action::kRun:
      return false;
    case KeyJudge::Action::kAwait:
      if (!requests_.add_repeat(verdict.first_try, id))
        emitter_.send(id, problem::kTooManyRepeats, now);
      break;
    case KeyJudge::Action::kReplay:
      emitter_.replay(id, verdict.response, now);
      break;
    case KeyJudge::Action::kRefuse:
      emitter_.send(id, decode<Response>(verdict.response).value(), now);
      fill_.report(now);
      break;
  }
  return true;
}

// The guest may have been held again after that try, until the key was forgotten.
void Replier::settle_tried(InputId id, const Key& key, ByteView encoded, VirtualTime now) {
  if (!settle_by_key(id, key, client_input_in(encoded), /*is_judged=*/true, now))
    emitter_.send(id, problem::kKeyTooOld, now);
}

// A client who collects the reply to a request that is kept must not hear that it was dropped.
void Replier::dismiss(InputId first, InputId last, VirtualTime now) {
  for (const auto& [id, key, stream, encoded, is_answered, sum] : kept_.remove(first, last)) {
    if (key && kept_.was_tried(*key)) {
      settle_tried(id, *key, encoded.view(), now);
      continue;
    }
    // A revived program may have taken its first try since.
    if (key && !kept_.is_promised(key) && !repeats_an_untried(*key, encoded.view()) &&
        settle_by_key(id, *key, client_input_in(encoded.view()), /*is_judged=*/true, now))
      continue;
    const std::optional<Key> first_try = key ? kept_as(*key, encoded.view()) : std::nullopt;
    if (first_try) kept_.promise(*first_try);
    emitter_.send(id, first_try ? problem::kKept : problem::kHalted, now);
  }
}

// The key under which this request is kept. The caller's credentials may have had another form.
std::optional<Key> Replier::kept_as(Key key, ByteView encoded) const {
  if (kept_.has(key)) return key;
  for (const Key& first : kept_.keys_named(key.name)) {
    if (first.fingerprint == key.fingerprint &&
        keys_.is_same_caller(first.credentials, client_input_in(encoded)))
      return first;
  }
  return std::nullopt;
}

bool Replier::repeats_an_untried(const Key& key, ByteView encoded) const {
  return !kept_.was_tried(key) && kept_as(key, encoded);
}

}  // namespace tercet::replica
