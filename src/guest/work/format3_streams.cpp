#include "guest/work/format3_streams.h"

#include <algorithm>
#include <bit>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace tercet::replica {
namespace {

using Purpose = Seed::Purpose;

}  // namespace

std::vector<uint64_t> Format3Streams::Exported::call_numbers() const {
  std::vector<uint64_t> numbers(open_calls.size());
  std::ranges::transform(open_calls, numbers.begin(), &OpenCall::number);
  return numbers;
}

Format3Streams::Format3Streams(ByteView guest_seed, State state, const OpenRequests& requests)
    : secret_(std::bit_cast<Seed>(derive_secret(guest_seed, "random"))),
      state_(std::move(state)),
      requests_(requests) {}

Format3Streams::Stream Format3Streams::next_request() {
  Stream stream{.request = ++state_.requests};
  if (!state_.inherited.empty()) {
    stream.seed = state_.inherited.back();
    state_.inherited.pop_back();
  }
  return stream;
}

void Format3Streams::begin(const Stream& request, VirtualTime now) {
  if (request.seed) {
    inherit_from(now);
  } else {
    stop_inheriting();
  }
  state_.current = request;
  timers().end();
  if (InheritedSeeds* left = heritage()) left->is_in_hand = request.seed.has_value();
}

void Format3Streams::inherit_from(VirtualTime now) {
  state_.inherits_until = now + kInheritanceLimit;
  if (InheritedSeeds* left = heritage()) left->ends_at = now + kLongestInheritance;
}

void Format3Streams::begin_result(uint64_t call, uint64_t content, bool is_of_restore,
                                  VirtualTime now) {
  const auto found = std::ranges::find(state_.calls, call, &OpenCall::number);
  TERCET_CHECK(found != state_.calls.end());
  state_.current = {.seed = found->seed.derive(Purpose::kResult, content)};
  timers().begin_result(call);
  state_.calls.erase(found);
  InheritedSeeds* left = heritage();
  if (!left || !state_.inherits_until) return;
  left->is_in_hand = std::erase(left->calls, call) > 0;
  if (left->is_in_hand) {
    state_.inherits_until =
        std::max(*state_.inherits_until, std::min(now + kInheritanceLimit, left->ends_at));
  }
  for (Interrupted& each : left->interrupted) each.has_ended |= each.call.number == call;
  // The original heard a real result too, and went on from that.
  std::erase_if(left->interrupted, [&](const Interrupted& each) {
    return each.call.number == call && !is_of_restore;
  });
}

void Format3Streams::begin_new_work() {
  if (state_.inherits_until) {
    state_.current.seed = renewed(seed_of(state_.current));
    timers().begin_new_work();
  }
  if (InheritedSeeds* left = heritage()) left->is_in_hand = false;
}

bool Format3Streams::needs_rehearsal(VirtualTime now) {
  if (!timers().has_timed_out() && !timers().has_forecast()) return false;
  current_seed(now);
  if (timers().has_lead()) return false;
  timers().follow(place(), /*is_call=*/false);
  if (timers().is_in_hand()) return true;
  note_step(/*is_call=*/false);
  return false;
}

void Format3Streams::take_lead(TimerWork::Lead lead) {
  if (lead.content && !is_late_) lead.content = timers().as_foreseen(place(), *lead.content);
  note_step(/*is_call=*/false, lead.content);
  timers().take_lead(secret_, lead);
}

uint64_t Format3Streams::place() const {
  const Stream& stream = state_.current;
  return seed_of(stream)
      .derive(Purpose::kPlace, stream.draws, static_cast<uint32_t>(stream.calls))
      .first.low;
}

void Format3Streams::note_step(bool is_call, std::optional<uint64_t> content) {
  if (!forecast_ || !timers().has_timed_out() || is_forecast_full()) return;
  // Or a tick that draws would fill the forecast.
  const TimerWork::Step* last = forecast_->empty() ? nullptr : &forecast_->back();
  if (!is_call && !content && last && !last->is_call && last->is_of_timer == timers().is_in_hand())
    return;
  forecast_->push_back({place(), is_call, timers().is_in_hand(), content});
}

guest::Draw Format3Streams::draw(VirtualTime now) {
  const guest::Draw of_event{current_seed(now).secret(), state_.current.draws++};
  return timers().draw().value_or(of_event);
}

Digest Format3Streams::open_call(uint64_t number, uint64_t content, const Likeness& likeness,
                                 VirtualTime now) {
  const Seed of_event = current_seed(now);
  if (timers().has_forecast()) timers().follow(place(), /*is_call=*/true);
  note_step(/*is_call=*/true);
  // Each result begins a new stream, so only a few hundred calls are ever made under one seed.
  const auto earlier = static_cast<uint32_t>(state_.current.calls++);
  const std::optional<Seed> repeated = heritage() ? take_interrupted(likeness) : std::nullopt;
  const std::optional<Seed> of_deed =
      timers().open_call(secret_, number, content, /*needs_key=*/!likeness);
  const Seed seed = repeated.value_or(of_event.derive(Purpose::kCall, content, earlier));
  if (InheritedSeeds* left = heritage();
      left &&
      (repeated || left->is_in_hand || (timers().is_in_hand() && timers().is_inherited()))) {
    left->calls.push_back(number);
  }
  state_.calls.push_back({number, seed});
  return of_deed.value_or(seed).derive(Purpose::kKey, 0).first;
}

std::optional<Seed> Format3Streams::take_interrupted(const Likeness& likeness) {
  InheritedSeeds& left = *heritage();
  const auto found = std::ranges::find_if(left.interrupted, [&](const Interrupted& each) {
    return each.has_ended && likeness && each.likeness == likeness;
  });
  if (found == left.interrupted.end()) return std::nullopt;
  const Seed seed = found->call.seed;
  left.interrupted.erase(found);
  return seed;
}

void Format3Streams::drop_calls(uint64_t first, uint64_t last) {
  std::erase_if(state_.calls,
                [&](const OpenCall& call) { return call.number >= first && call.number <= last; });
  timers().drop_calls(first, last);
  if (InheritedSeeds* left = heritage()) {
    std::erase_if(left->calls, [&](uint64_t call) { return call >= first && call <= last; });
  }
}

// Open calls keep their seeds until their results have had a chance to come.
void Format3Streams::expire(VirtualTime now) {
  if (const InheritedSeeds* left = heritage();
      left && now < left->ends_at &&
      (!left->calls.empty() || (left->is_in_hand && requests_.size() > 0))) {
    state_.inherits_until = std::min(now + kInheritanceLimit, left->ends_at);
    return;
  }
  if (!state_.awaits_first_input || state_.calls.empty()) return stop_inheriting();
  begin_new_work();
  state_.inherits_until = now + kInheritanceLimit;
}

void Format3Streams::extend_inheritance(Duration skipped) {
  if (!state_.inherits_until) return;
  *state_.inherits_until += skipped;
  if (InheritedSeeds* left = heritage()) left->ends_at += skipped;
}

void Format3Streams::stop_inheriting() {
  if (!state_.inherits_until) return;
  timers().forget_calls();
  begin_new_work();
  for (OpenCall& call : state_.calls) call.seed = renewed(call.seed);
  state_.inherits_until.reset();
  if (InheritedSeeds* left = heritage()) *left = {};
}

Format3Streams::Exported Format3Streams::export_begun_work(VirtualTime now) {
  const Seed seed = current_seed(now);
  return {seed, state_.current.draws, state_.current.calls, state_.calls};
}

Format3Streams::State Format3Streams::import_state(Exported exported,
                                                   std::vector<Interrupted> interrupted,
                                                   std::optional<TimerWork> timers) {
  InheritedSeeds heritage{.ends_at = VirtualTime(kLongestInheritance),
                          .is_in_hand = true,
                          .calls = exported.call_numbers(),
                          .interrupted = std::move(interrupted)};
  std::ranges::reverse(exported.waiting);
  return {.current = {.seed = exported.seed, .draws = exported.draws, .calls = exported.calls},
          .calls = std::move(exported.open_calls),
          .inherited = std::move(exported.waiting),
          .inherits_until = VirtualTime(kInheritanceLimit),
          .awaits_first_input = true,
          .heritage = std::move(heritage),
          .timers = TimerWork::imported(std::move(timers))};
}

Seed Format3Streams::seed_of(const Stream& stream) const {
  return stream.seed ? *stream.seed : secret_.derive(Purpose::kRequest, stream.request);
}

// The engine stops the inheritance on time if the guest is waiting. This is for one that is not.
const Seed& Format3Streams::current_seed(VirtualTime now) {
  if (now >= inherits_until()) expire(now);
  return state_.current.seed.emplace(seed_of(state_.current));
}

Seed Format3Streams::renewed(const Seed& seed) const {
  return std::bit_cast<Seed>(derive_secret(encode(secret_, seed), "renewed"));
}

}  // namespace tercet::replica
