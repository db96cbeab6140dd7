// When a listening guest is given its next input.
//
// A crash is blamed on the request that the guest took last, and a runtime reads whatever it is
// given. So the guest gets a second request while one is unanswered only when it has nothing else
// to do, and not because its runtime looks at the sockets in passing, as Go's does after each
// accept and each garbage collection.
#include "guest/process/socket_calls.h"

#include "common/base/format_rules.h"

namespace tercet::guest {
namespace {

bool is_worth_a_glance(const ServerState& server, const Interest& interest, size_t unanswered) {
  if (server.is_idle()) return true;
  // The first read after a reply fails, so that a busy connection need not starve the timers.
  return unanswered == 0 && !interest.has_input && (interest.listener || server.glances > 1);
}

void block(ProcessContext& context, Phase phase, VirtualTime deadline,
           ServerState::Blocked blocked) {
  std::optional<ServerState::Blocked>& present = context.server->blocked;
  blocked.since = present ? present->since : context.uptime();
  blocked.waits = deadline > context.now();
  present = blocked;
  context.server->can_wait |= blocked.waits && (blocked.taker || context.checks_input) &&
                              format_rules::remembers_blocking(context.format);
  context.state.has_waited |= phase == Phase::kWaiting;
  context.block(phase, deadline);
}

}  // namespace

void charge_for_socket_call(ProcessContext& context) {
  const bool is_flat = format_rules::scales_connections(context.format);
  context.instance.charge(cost::of_socket_call(is_flat ? 1 : context.server->sockets.size()));
}

VirtualTime deadline_of_call(const ProcessContext& context, uint64_t nanoseconds) {
  const auto& blocked = context.server->blocked;
  const uint64_t passed = blocked ? context.uptime() - blocked->since : 0;
  return deadline_after(context.now(), nanoseconds - std::min(passed, nanoseconds));
}

bool block_for(ProcessContext& context, const Interest& interest, VirtualTime deadline) {
  ServerState& server = *context.server;
  const bool waits = deadline > context.now();
  if (!waits && server.blocked) return false;

  const SocketTable::Census census = server.sockets.census();
  ServerState::Blocked blocked;
  if (interest.connection) {
    blocked.taker = interest.connection;
  } else if (interest.listener && census.connections < context.limits.connections) {
    blocked.taker = SocketTable::kListener;
  }
  const bool has_overtaken = server.sockets.overtaken_request().has_value();
  if (!has_overtaken && !census.has_room_for_request()) blocked.taker.reset();
  const bool takes_input = blocked.taker || interest.events;

  // The next input may be a result, which would push out one that the guest has had no turn to
  // take.
  if (!waits && format_rules::keeps_results_for_polls(context.format) &&
      !server.sockets.has_room_for_event()) {
    if (interest.minds_events) return false;
    if (server.glances < ServerState::kGlancesOfNeglect) {
      ++server.glances;
      return false;
    }
  }
  server.note_look(waits, context.checks_input);
  if (!waits && !(takes_input && is_worth_a_glance(server, interest, census.unanswered))) {
    return false;
  }
  if (has_overtaken && blocked.taker) deadline = context.now();
  block(context, takes_input ? Phase::kWaiting : Phase::kSleeping, deadline, blocked);
  return true;
}

void block_for_event(ProcessContext& context, VirtualTime deadline) {
  const bool waits = deadline > context.now();
  if (!waits && context.server->blocked) return;
  context.server->note_look(waits, context.checks_input);
  block(context, Phase::kWaiting, deadline, {.is_in_wait = true});
}

void block_before_first_read(ProcessContext& context, SocketTable::Socket socket) {
  block(context, Phase::kSleeping, context.now(), {.first_read = socket});
}

}  // namespace tercet::guest
