#include "net/poller.h"

#include <sys/socket.h>

#include <cstdlib>

namespace tercet::net {

std::unique_ptr<Poller> make_asio_poller();
std::unique_ptr<Poller> make_epoll_poller();
std::unique_ptr<Poller> make_uring_poller();

std::unique_ptr<Poller> Poller::create() {
  const char* chosen = std::getenv("TERCET_POLLER");
  if (chosen && ByteView(chosen) == "asio") return make_asio_poller();
  if (chosen && ByteView(chosen) == "uring") return make_uring_poller();
  return make_epoll_poller();
}

ssize_t Poller::Watch::receive(int descriptor, std::span<char> buffer, ByteView& bytes) {
  const ssize_t size = ::recv(descriptor, buffer.data(), buffer.size(), 0);
  if (size > 0) bytes = {buffer.data(), static_cast<size_t>(size)};
  return size;
}

ssize_t Poller::Watch::send(int descriptor, ByteView head, ByteView body) {
  if (body.empty()) return ::send(descriptor, head.data(), head.size(), MSG_NOSIGNAL);
  iovec parts[] = {{const_cast<char*>(head.data()), head.size()},
                   {const_cast<char*>(body.data()), body.size()}};
  const msghdr message{.msg_iov = parts, .msg_iovlen = std::size(parts)};
  return ::sendmsg(descriptor, &message, MSG_NOSIGNAL);
}

}  // namespace tercet::net
