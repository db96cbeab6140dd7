#include "guest/replica/random_streams.h"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace tercet::replica {
namespace {

using Seed = RandomStreams::Seed;

// None is zero. The purpose lies where a draw's ChaCha20 has the high half of its block counter,
// which is zero, so no seed is made from a block that a guest has seen.
enum class Purpose : uint32_t { kRequest = 1, kCall, kKey, kResult };

Seed derive(const Seed& parent, Purpose purpose, uint64_t value, uint32_t place = 0) {
  const struct {
    uint32_t place;
    Purpose purpose;
    uint64_t value;
  } input{place, purpose, value};
  static_assert(sizeof input == crypto_core_hchacha20_INPUTBYTES);
  guest::Secret child;
  crypto_core_hchacha20(child.data(), reinterpret_cast<const unsigned char*>(&input),
                        std::bit_cast<guest::Secret>(parent).data(), nullptr);
  return std::bit_cast<Seed>(child);
}

}  // namespace

std::vector<uint64_t> RandomStreams::Exported::call_numbers() const {
  std::vector<uint64_t> numbers(open_calls.size());
  std::ranges::transform(open_calls, numbers.begin(), &OpenCall::number);
  return numbers;
}

RandomStreams::RandomStreams(ByteView guest_seed, State state, const OpenRequests& requests)
    : secret_(std::bit_cast<Seed>(guest::derive_secret(guest_seed, "random"))),
      state_(std::move(state)),
      requests_(requests) {}

RandomStreams::Stream RandomStreams::next_request() {
  Stream stream{.request = ++state_.requests};
  if (!state_.inherited.empty()) {
    stream.seed = state_.inherited.back();
    state_.inherited.pop_back();
  }
  return stream;
}

void RandomStreams::begin(const Stream& request, VirtualTime now) {
  if (request.seed) {
    inherit_from(now);
  } else {
    stop_inheriting();
  }
  state_.current = request;
  if (Heritage* left = heritage()) left->is_in_hand = request.seed.has_value();
}

void RandomStreams::inherit_from(VirtualTime now) {
  state_.inherits_until = now + kInheritanceLimit;
  if (Heritage* left = heritage()) left->ends_at = now + kLongestInheritance;
}

void RandomStreams::begin_result(uint64_t call, uint64_t content, bool is_of_restore,
                                 VirtualTime now) {
  const auto found = std::ranges::find(state_.calls, call, &OpenCall::number);
  TERCET_CHECK(found != state_.calls.end());
  state_.current = {.seed = derive(found->seed, Purpose::kResult, content)};
  state_.calls.erase(found);
  Heritage* left = heritage();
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

void RandomStreams::begin_new_work() {
  if (state_.inherits_until) state_.current.seed = renewed(seed_of(state_.current));
  if (Heritage* left = heritage()) left->is_in_hand = false;
}

guest::Draw RandomStreams::draw(VirtualTime now) {
  return {std::bit_cast<guest::Secret>(current_seed(now)), state_.current.draws++};
}

Digest RandomStreams::open_call(uint64_t number, uint64_t content, const Likeness& likeness,
                                VirtualTime now) {
  // Each result begins a new stream, so only a few hundred calls are ever made under one seed.
  const auto place = static_cast<uint32_t>(state_.current.calls++);
  Seed seed = derive(current_seed(now), Purpose::kCall, content, place);
  if (Heritage* left = heritage()) {
    const std::optional<Seed> repeated = take_interrupted(likeness);
    seed = repeated.value_or(seed);
    if (repeated || left->is_in_hand) left->calls.push_back(number);
  }
  state_.calls.push_back({number, seed});
  return derive(seed, Purpose::kKey, 0).first;
}

std::optional<Seed> RandomStreams::take_interrupted(const Likeness& likeness) {
  Heritage& left = *heritage();
  const auto found = std::ranges::find_if(left.interrupted, [&](const Interrupted& each) {
    return each.has_ended && likeness && each.likeness == likeness;
  });
  if (found == left.interrupted.end()) return std::nullopt;
  const Seed seed = found->call.seed;
  left.interrupted.erase(found);
  return seed;
}

void RandomStreams::drop_calls(uint64_t first, uint64_t last) {
  std::erase_if(state_.calls,
                [&](const OpenCall& call) { return call.number >= first && call.number <= last; });
  if (Heritage* left = heritage()) {
    std::erase_if(left->calls, [&](uint64_t call) { return call >= first && call <= last; });
  }
}

// Open calls keep their seeds until their results have had a chance to come.
void RandomStreams::expire(VirtualTime now) {
  if (const Heritage* left = heritage();
      left && now < left->ends_at &&
      (!left->calls.empty() || (left->is_in_hand && requests_.size() > 0))) {
    state_.inherits_until = std::min(now + kInheritanceLimit, left->ends_at);
    return;
  }
  if (!state_.awaits_first_input || state_.calls.empty()) return stop_inheriting();
  begin_new_work();
  state_.inherits_until = now + kInheritanceLimit;
}

void RandomStreams::extend_inheritance(Duration skipped) {
  if (!state_.inherits_until) return;
  *state_.inherits_until += skipped;
  if (Heritage* left = heritage()) left->ends_at += skipped;
}

void RandomStreams::stop_inheriting() {
  if (!state_.inherits_until) return;
  begin_new_work();
  for (OpenCall& call : state_.calls) call.seed = renewed(call.seed);
  state_.inherits_until.reset();
  if (Heritage* left = heritage()) *left = {};
}

RandomStreams::Exported RandomStreams::export_begun_work(VirtualTime now) {
  const Seed seed = current_seed(now);
  return {seed, state_.current.draws, state_.current.calls, state_.calls};
}

RandomStreams::State RandomStreams::import_state(Exported exported,
                                                 std::vector<Interrupted> interrupted,
                                                 Format format) {
  std::optional<Heritage> heritage;
  if (format >= Format::kThird) {
    heritage = Heritage{.ends_at = VirtualTime(kLongestInheritance),
                        .is_in_hand = true,
                        .calls = exported.call_numbers(),
                        .interrupted = std::move(interrupted)};
  }
  std::ranges::reverse(exported.waiting);
  return {.current = {.seed = exported.seed, .draws = exported.draws, .calls = exported.calls},
          .calls = std::move(exported.open_calls),
          .inherited = std::move(exported.waiting),
          .inherits_until = VirtualTime(kInheritanceLimit),
          .awaits_first_input = true,
          .heritage = {std::move(heritage)}};
}

Seed RandomStreams::seed_of(const Stream& stream) const {
  return stream.seed ? *stream.seed : derive(secret_, Purpose::kRequest, stream.request);
}

// The engine stops the inheritance on time if the guest is waiting. This is for one that is not.
const Seed& RandomStreams::current_seed(VirtualTime now) {
  if (now >= inherits_until()) expire(now);
  return state_.current.seed.emplace(seed_of(state_.current));
}

Seed RandomStreams::renewed(const Seed& seed) const {
  return std::bit_cast<Seed>(guest::derive_secret(encode(secret_, seed), "renewed"));
}

}  // namespace tercet::replica
