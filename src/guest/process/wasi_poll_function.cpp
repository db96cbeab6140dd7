// poll_oneoff: a guest sleeps, and with `--listen` also waits for its sockets.
#include <algorithm>
#include <array>

#include "guest/process/socket_calls.h"

namespace tercet::guest {
namespace {

using files::Outcome;
using files::refuse;

// No single call may take long.
constexpr size_t kMaxSubscriptions = 64;

struct Subscription {
  enum Type : uint8_t { kClock, kRead, kWrite };
  static constexpr uint16_t kAbsolute = 1;

  uint64_t tag;
  Type type;
  alignas(8) uint32_t subject;  // A clock or a descriptor.
  uint64_t timeout;
  uint64_t precision;
  uint16_t flags;
};
static_assert(sizeof(Subscription) == 48);

// What WASI calls an event.
struct PollEvent {
  static constexpr uint64_t kHungUp = 1;

  uint64_t tag;
  uint16_t error;
  uint16_t type;
  uint32_t padding;
  uint64_t bytes;
  uint64_t flags;
};

struct Forecast {
  VirtualTime due;
  PollEvent readiness;
};

VirtualTime due_time(const ProcessContext& context, const Subscription& wanted) {
  if (wanted.flags & Subscription::kAbsolute) {
    const uint64_t from = context.read_clock(wanted.subject);
    return deadline_after(context.now(), std::max(wanted.timeout, from) - from);
  }
  return context.server ? deadline_of_call(context, wanted.timeout)
                        : deadline_after(context.now(), wanted.timeout);
}

// False if the socket is not ready, and then `interest` says what could change that.
bool check_socket(const ProcessContext& context, SocketTable::Socket socket, PollEvent& readiness,
                  Interest& interest) {
  const SocketTable& sockets = context.server->sockets;
  const bool is_connection = SocketTable::is_connection(socket);
  if (readiness.type != Subscription::kRead) {
    interest.minds_events |= socket == SocketTable::kEvents;
    return is_connection && !context.marks.transaction.holds_replies();
  }
  if (sockets.is_readable(socket)) {
    readiness.bytes = is_connection ? sockets.unread(socket).size() : 1;
    if (readiness.bytes == 0) readiness.flags = PollEvent::kHungUp;
    interest.has_input = true;
    return true;
  }
  interest.listener |= socket == SocketTable::kListener;
  interest.events |= socket == SocketTable::kEvents;
  if (is_connection && sockets.is_idle(socket)) interest.connection = socket;
  return false;
}

// Files and the standard streams are always ready.
Forecast forecast(ProcessContext& context, const Subscription& wanted, Interest& interest) {
  Forecast forecast{context.now(), {.tag = wanted.tag, .type = wanted.type}};
  if (wanted.type == Subscription::kClock) {
    forecast.due = due_time(context, wanted);
  } else if (context.server) {
    context.instance.charge(cost::kPolledDescriptor);
    const auto open = context.state.descriptors.get(wanted.subject);
    if (!open) {
      forecast.readiness.error = open.error();
    } else if (context.is_socket(**open) &&
               !check_socket(context, (*open)->socket(), forecast.readiness, interest)) {
      forecast.due = kNever;
    }
  }
  return forecast;
}

Outcome<> poll_oneoff(ProcessContext& context, Arguments arguments) {
  if (arguments[2] == 0 ||
      arguments[2] > (context.server ? context.limits.subscriptions() : kMaxSubscriptions)) {
    return refuse(files::kInvalid);
  }
  std::vector<Forecast> forecasts;
  forecasts.reserve(arguments[2]);
  Interest interest;
  VirtualTime first = kNever;
  for (uint64_t i = 0; i < arguments[2]; ++i) {
    const auto wanted = context.load<Subscription>(arguments[0] + i * sizeof(Subscription));
    first = std::min(first, forecasts.emplace_back(forecast(context, wanted, interest)).due);
  }

  VirtualTime returns_at = first;
  if (context.server) {
    charge_for_socket_call(context);
    if (first > context.now() && context.marks.transaction.holds_replies()) {
      context.marks.transaction.on_program_blocked();
      context.is_put_off = true;  // Connections are writable again.
      return {};
    }
    if (block_for(context, interest, first)) return {};
    returns_at = context.now();
  } else {
    // Nothing can cut the sleep short, so its answer is written beforehand.
    context.block(Phase::kSleeping, first);
  }
  uint32_t count = 0;
  for (const auto& [due, readiness] : forecasts) {
    if (due <= returns_at) context.store(arguments[1] + count++ * sizeof readiness, readiness);
  }
  context.store(arguments[3], count);
  return {};
}

constexpr HostFunction kPollFunctions[] = {{"poll_oneoff", "iiii", "i", file_call<poll_oneoff>}};

}  // namespace

std::span<const HostFunction> wasi_poll_function() { return kPollFunctions; }

}  // namespace tercet::guest
