#include "platform/net/accept_queue.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>

namespace tercet::net {
namespace {

tcp_info tcp_info_of(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

AcceptQueue AcceptQueue::of(const Descriptor& listener) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::getsockopt(listener.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  // For a listening socket, Linux reports its queue in these two fields.
  const tcp_info info = tcp_info_of(listener);
  return {
      .length = info.tcpi_unacked, .limit = info.tcpi_sacked, .dropped = memory[SK_MEMINFO_DROPS]};
}

// By Little's law, the queue moves by `length` connections in `waited`. A full queue is judged too,
// so that it grows again as soon as the acceptor is faster.
std::optional<uint32_t> AcceptQueue::limit_after(Duration waited) const {
  if (length < kShortest || (length < limit && waited <= kLongestWait)) return std::nullopt;
  const int64_t taken_in_time = length * kAimedWait / std::max<Duration>(waited, 1ms);
  return std::clamp<int64_t>(taken_in_time, kShortest, kLongest);
}

// Linux starts this count when it makes the socket, and nothing has been sent since.
Duration time_in_accept_queue(const Descriptor& socket) {
  return tcp_info_of(socket).tcpi_last_data_sent * 1ms;
}

}  // namespace tercet::net
