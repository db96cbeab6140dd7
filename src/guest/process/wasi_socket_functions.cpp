// The WASI functions for sockets. Only a guest with `--listen` has any.
#include "common/base/format_rules.h"
#include "common/exchange/problems.h"
#include "guest/process/message_rules.h"
#include "guest/process/socket_calls.h"

namespace tercet::guest {
namespace {

using files::OpenFile;
using files::Outcome;
using files::refuse;
using Socket = SocketTable::Socket;

// No single call may take long. Callers carry on after a short write.
constexpr size_t kMaxWrite = 128 << 10;

constexpr Response kMalformedReply = TERCET_PROBLEM(
    502, "Bad Gateway", "api_error", "The guest took the request, but its reply was malformed.");
constexpr Response kReplyTooLarge = TERCET_PROBLEM(
    502, "Bad Gateway", "api_error", "The guest took the request, but its reply was too large.");
constexpr Response kReplyCutOff =
    TERCET_PROBLEM(502, "Bad Gateway", "api_error",
                   "The guest took the request, but closed the connection before it had answered.");
constexpr Response kReplyInTransaction =
    TERCET_PROBLEM(502, "Bad Gateway", "api_error",
                   "The guest took the request, but answered before a transaction had ended.");

Response response_of(const ReplyParser& reply) {
  using Stage = ReplyParser::Stage;
  if (reply.stage() == Stage::kTooLarge) return kReplyTooLarge;
  if (reply.stage() == Stage::kCutOff) return kReplyCutOff;
  const Response response = reply.response();
  const bool is_allowed =
      reply.stage() == Stage::kComplete &&
      check_reply(response.status, response.headers, response.body, /*may_be_replayed=*/false,
                  kMaxLargeBody) == MessageVerdict::kAccepted;
  return is_allowed ? response : kMalformedReply;
}

void answer(ProcessContext& context, const std::optional<SocketTable::Exchange>& ended) {
  if (!ended) return;
  context.server->glances = 0;
  const bool is_early = context.marks.transaction.has_written();
  context.outside.reply(ended->request, is_early ? kReplyInTransaction : response_of(ended->reply));
  context.instance.charge(ended->reply.response().headers.size());
}

Outcome<OpenFile> socket_of(ProcessContext& context, uint64_t descriptor) {
  const auto open = context.state.descriptors.get(descriptor);
  TERCET_TRY(open);
  if (!context.is_socket(**open)) return refuse(files::kNotSocket);
  charge_for_socket_call(context);
  return **open;
}

Outcome<OpenFile> connection_of(ProcessContext& context, uint64_t descriptor) {
  auto open = socket_of(context, descriptor);
  if (open && !SocketTable::is_connection(open->socket())) return refuse(files::kNotConnected);
  return open;
}

// What is returned to a call that has blocked is ignored.
tl::unexpected<files::Errno> block_or_refuse(ProcessContext& context, const OpenFile& open,
                                             const Interest& interest) {
  block_for(context, interest, open.blocks() ? kNever : context.now());
  return refuse(files::kAgain);
}

Outcome<> sock_accept(ProcessContext& context, Arguments arguments) {
  const auto listener = socket_of(context, arguments[0]);
  TERCET_TRY(listener);
  if (listener->socket() != SocketTable::kListener || (arguments[1] & ~OpenFile::kNonBlocking)) {
    return refuse(files::kInvalid);
  }
  SocketTable& sockets = context.server->sockets;
  if (!sockets.is_readable(SocketTable::kListener)) {
    return block_or_refuse(context, *listener, {.listener = true});
  }
  const auto free = context.state.descriptors.free_number(context.limits.descriptors());
  return free.map([&](uint32_t number) {
    context.store(arguments[2], number);
    context.state.descriptors.put(number, OpenFile::of_socket(sockets.accept(), arguments[1]));
  });
}

Outcome<uint32_t> receive(ProcessContext& context, Arguments arguments, bool peeks) {
  const auto open = connection_of(context, arguments[0]);
  TERCET_TRY(open);
  SocketTable& sockets = context.server->sockets;
  const Socket socket = open->socket();
  if (sockets.is_idle(socket)) return block_or_refuse(context, *open, {.connection = socket});
  if (sockets.unseen_request(socket)) {
    block_before_first_read(context, socket);
    return refuse(files::kAgain);
  }
  if (!sockets.is_readable(socket)) {
    if (!open->blocks()) return refuse(files::kAgain);
    // Nothing more can come before the guest answers, so to block would be to hang for ever.
    sockets.hang_up(socket);
  }
  ByteView unread = sockets.unread(socket);
  const auto buffers = load_buffers(context, arguments, unread.size());
  TERCET_TRY(buffers);
  for (const auto& [address, size] : buffers->vectors) {
    unread.remove_prefix(unread.copy(context.writable(address, size), size));
  }
  if (!peeks) sockets.consume(socket, buffers->size);
  return buffers->size;
}

// `count_at` is where the guest is told how much was taken.
Outcome<> send(ProcessContext& context, Arguments arguments, uint64_t count_at) {
  const auto open = connection_of(context, arguments[0]);
  TERCET_TRY(open);
  SocketTable& sockets = context.server->sockets;
  if (!sockets.is_writable(open->socket())) return refuse(files::kBrokenPipe);
  if (context.marks.transaction.holds_replies() && !open->blocks()) return refuse(files::kAgain);
  const auto buffers = load_buffers(context, arguments, kMaxWrite);
  TERCET_TRY(buffers);
  if (context.puts_off_sending(sockets.reply_size(open->socket()) + buffers->size)) return {};
  Bytes bytes;
  for (const auto& [address, size] : buffers->vectors) {
    context.instance.charge_for_access(address, size);
    bytes += context.memory.read(address, size);
  }
  context.store(count_at, buffers->size);
  answer(context, sockets.write(open->socket(), bytes, max_body(context.format)));
  context.instance.charge(cost::of_parsing(bytes));
  return {};
}

// A whole request is there at once, so the flag that waits for all has nothing to wait for.
Outcome<> sock_recv(ProcessContext& context, Arguments arguments) {
  constexpr uint64_t kPeek = 1;
  return receive(context, arguments, arguments[3] & kPeek).map([&](uint32_t count) {
    context.store(arguments[4], count);
    context.store<uint16_t>(arguments[5], 0);
  });
}

Outcome<> sock_send(ProcessContext& context, Arguments arguments) {
  return send(context, arguments, arguments[4]);
}

Outcome<> sock_shutdown(ProcessContext& context, Arguments arguments) {
  constexpr uint64_t kReading = 1, kWriting = 2;
  const auto open = connection_of(context, arguments[0]);
  TERCET_TRY(open);
  if (arguments[1] == 0 || arguments[1] > (kReading | kWriting)) return refuse(files::kInvalid);
  SocketTable& sockets = context.server->sockets;
  sockets.hang_up(open->socket());
  if (arguments[1] & kWriting) answer(context, sockets.end_writing(open->socket()));
  return {};
}

constexpr HostFunction kSocketFunctions[] = {
    {"sock_accept", "iii", "i", file_call<sock_accept>},
    {"sock_recv", "iiiiii", "i", file_call<sock_recv>},
    {"sock_send", "iiiii", "i", file_call<sock_send>},
    {"sock_shutdown", "ii", "i", file_call<sock_shutdown>},
};

}  // namespace

Outcome<> read_socket(ProcessContext& context, Arguments arguments) {
  return receive(context, arguments, /*peeks=*/false).map([&](uint32_t count) {
    context.store(arguments[3], count);
  });
}

Outcome<> write_socket(ProcessContext& context, Arguments arguments) {
  return send(context, arguments, arguments[3]);
}

void close_socket(ProcessContext& context, Socket socket) {
  SocketTable& sockets = context.server->sockets;
  charge_for_socket_call(context);
  if (format_rules::redelivers_barely_read_requests(context.format))
    sockets.forget_a_first_byte(socket);
  answer(context, sockets.close(socket));
}

std::span<const HostFunction> wasi_socket_functions() { return kSocketFunctions; }

}  // namespace tercet::guest
