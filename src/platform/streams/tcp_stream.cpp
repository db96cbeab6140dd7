// A message usually costs one system call at each end: it is written straight from the caller's
// memory, and read once each time that the poller reports the socket, never until EAGAIN: a
// short read has taken all there was.
#include "platform/streams/tcp_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "common/runtime/lifetime.h"
#include "platform/loop/poller.h"
#include "platform/loop/resolver.h"
#include "platform/streams/address_race.h"

namespace tercet::net {
namespace {

// Mostly enough to learn whose client it is, so that the rest is read in that party's time.
constexpr size_t kUnidentifiedFirstRead = 1024;
// Nearly the window that a new connection offers.
constexpr ssize_t kBulkRead = 48 << 10;

// A packet is stamped a little before it can be read,
constexpr Duration kStampedAhead = 100ms;
// and a connection may have waited this long to be accepted.
constexpr Duration kLongestUnaccepted = 10s;

bool must_wait(int error) { return error == EAGAIN || error == EINTR; }

// Dialling leaves the last descriptors for files and event loops, which cannot do without them.
// The kernel gives out the lowest that is free.
bool is_of_reserve(const Descriptor& descriptor) {
  constexpr rlim_t kReserve = 64;
  rlimit files{};
  return getrlimit(RLIMIT_NOFILE, &files) == 0 && files.rlim_cur > 4 * kReserve &&
         static_cast<rlim_t>(descriptor.get()) >= files.rlim_cur - kReserve;
}

// Like recv(). Sets `stamp` to when the kernel received the last byte, if it says. Packets that
// wait in a socket are merged, and then all have the stamp of the newest.
ssize_t receive_stamped(const Descriptor& socket, std::span<char> buffer,
                        std::optional<WallTime>& stamp) {
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const ssize_t size = ::recvmsg(socket.get(), &message, 0);
  const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header && header->cmsg_type == SCM_TIMESTAMPNS) {
    timespec time;
    std::memcpy(&time, CMSG_DATA(header), sizeof time);
    stamp = WallTime(time.tv_sec * 1s + time.tv_nsec * 1ns);
  }
  return size;
}

class TcpStream final : public Stream, private Poller::Watcher {
 public:
  TcpStream(EventLoop& loop, Priority priority) : loop_(loop), party_(party_of(priority)) {}

  void adopt(Descriptor socket, bool connected) {
    watch_.reset();
    socket_ = std::move(socket);
    watch_.emplace(loop_.poller(), socket_.get(), static_cast<Watcher&>(*this), party_);
    connected_ = connected;
    emptied_at_ = loop_.now() - (connected ? kLongestUnaccepted : 0ns);
    update_watch();
    if (connected) watch_->expect_bytes();
  }

  void dial(const HostPort& server, Priority priority) {
    server_ = server.address();
    if (const Endpoints endpoints = resolve_numbers(server)) return try_endpoints(endpoints);
    loop_.resolver().resolve(server, priority, lifetime_.guard([this](const Endpoints& found) {
      try_endpoints(found);
    }));
  }

  void dial(const HostPort& server, const Resolve& resolve) {
    server_ = server.address();
    resolve(server, lifetime_.guard([this](const Endpoints& found) { try_endpoints(found); }));
  }

  void fail_soon(Error error) {
    loop_.defer(lifetime_.guard([this, error = std::move(error)] { fail_now(error.message); }));
  }

  void start(Reader& reader) override { reader_ = &reader; }

  void write(ByteView head, ByteView body) override {
    if (write_error_) return;
    if (connected_ && backlog() == 0) {
      const size_t sent = send(head, body);
      if (sent == head.size() + body.size()) return;
      body.remove_prefix(sent - std::min(sent, head.size()));
      head.remove_prefix(std::min(sent, head.size()));
    }
    if (!write_error_) unsent_.append(head).append(body);
    if (watch_) watch_->note_bulk();
    update_watch();
  }

  size_t backlog() const override { return unsent_.size() - sent_; }

  bool has_unread() const override {
    char byte;
    return connected_ && (::recv(socket_.get(), &byte, 1, MSG_PEEK) >= 0 || !must_wait(errno));
  }

  void set_reading(bool reading) override {
    reading_ = reading;
    update_watch();
  }

  void limit_each_read(size_t bytes) override { longest_read_ = bytes; }

  void join(Party party) override {
    party_ = party;
    if (watch_) watch_->join(party);
  }

  bool is_connecting() const override { return !connected_; }

  // Bytes that were only just sent say nothing, so it goes by whether any had to be sent again.
  bool is_acknowledged() const override {
    tcp_info info{};
    socklen_t size = sizeof info;
    return connected_ && ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
           info.tcpi_retransmits == 0;
  }

  void prefetch_for_writing() const override { prefetch_object(*this); }

  void finish() override {
    finishing_ = true;
    if (connected_ && backlog() == 0) ::shutdown(socket_.get(), SHUT_WR);
  }

 private:
  void try_endpoints(const Endpoints& endpoints) {
    if (!endpoints) return fail_soon(endpoints.error());
    const auto on_connected = [this, has_choice = endpoints->size() > 1](Descriptor socket,
                                                                         const Endpoint& winner) {
      if (has_choice) loop_.resolver().prefer(server_, winner);
      race_.reset();
      adopt(std::move(socket), false);
      on_ready(false, true);
    };
    const auto on_failure = [this](int error) {
      fail_now(fmt::format("cannot connect to {}: {}", server_, error_text(error)));
    };
    race_ = std::make_unique<AddressRace>(loop_, *endpoints, party_,
                                          AddressRace::Handler{on_connected, on_failure});
  }

  void prefetch() const override {
    prefetch_object(*this);
    if (reader_) reader_->prefetch();
  }

  void on_ready(bool readable, bool writable) override {
    if (!connected_) {
      connected_ = true;
      if (finishing_) finish();
      reader_->on_connected();
      update_watch();
    }
    if (writable && backlog() > 0 && send_backlog()) {
      const auto alive = lifetime_.observe();
      reader_->on_drained();
      if (alive.expired()) return;
    }
    // What the peer said before it hung up is delivered before a failed write is reported.
    if (wants_bytes() && (readable || write_error_)) return receive();
    if (write_error_) fail_now(error_text(write_error_));
  }

  size_t send(ByteView head, ByteView body) {
    ssize_t sent;
    if (body.empty()) {
      sent = ::send(socket_.get(), head.data(), head.size(), MSG_NOSIGNAL);
    } else {
      iovec parts[] = {{const_cast<char*>(head.data()), head.size()},
                       {const_cast<char*>(body.data()), body.size()}};
      const msghdr message{.msg_iov = parts, .msg_iovlen = std::size(parts)};
      sent = ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
    }
    if (sent < 0 && !must_wait(errno)) write_error_ = errno;
    return std::max<ssize_t>(sent, 0);
  }

  // True if all of it went.
  bool send_backlog() {
    watch_->note_bulk();
    sent_ += send(ByteView(unsent_).substr(sent_), {});
    if (sent_ >= backlog()) unsent_ = unsent_.substr(std::exchange(sent_, 0));
    if (backlog() > 0) return false;
    unsent_.shrink_to_fit();
    if (finishing_) finish();
    update_watch();
    return true;
  }

  void receive() {
    std::span<char> buffer = loop_.poller().read_buffer();
    if (party_ == Party::kUnidentified) buffer = buffer.first(unidentified_read_);
    buffer = buffer.first(std::min(buffer.size(), longest_read_));
    reader_->prefetch();
    std::optional<WallTime> stamp;
    const ssize_t size = receive_stamped(socket_, buffer, stamp);
    if (stamp) loop_.poller().receive_stamp = in_real_time(*stamp);
    if (size >= kBulkRead) watch_->note_bulk();
    const bool filled = size == std::ssize(buffer);
    if (filled)
      unidentified_read_ = std::min(2 * unidentified_read_, loop_.poller().read_buffer().size());
    if (filled) watch_->expect_bytes();
    if (!filled) emptied_at_ = loop_.now();
    if (write_error_) watch_->rearm();
    if (size > 0) {
      const ByteView bytes(buffer.data(), static_cast<size_t>(size));
      return !filled && loop_.poller().peer_has_ended ? deliver_last(bytes)
                                                      : reader_->on_bytes(bytes);
    }
    if (write_error_) return fail_now(error_text(write_error_));
    if (size == 0) {
      ended_ = true;
      update_watch();
      return reader_->on_end();
    }
    if (!must_wait(errno)) fail_now(error_text());
  }

  // The end is reported in the same turn. Otherwise a timer could act on a dead peer's last words,
  // as if it lived: a gateway's tick would count a killed host's offer.
  void deliver_last(ByteView bytes) {
    const auto alive = lifetime_.observe();
    reader_->on_bytes(bytes);
    if (!alive.expired() && watch_ && wants_bytes()) receive();
  }

  // The kernel stamps by the calendar, which may have been stepped since. Bytes that seemed days
  // old would move a guest's clock by as much, and so age its keys.
  RealTime in_real_time(WallTime stamp) const {
    const Duration age = std::max(0ns, loop_.wall_time() - stamp);
    const RealTime now = loop_.now();
    return now - age >= emptied_at_ - kStampedAhead ? now - age : now;
  }

  void fail_now(const std::string& reason) {
    watch_.reset();
    write_error_ = EPIPE;
    reader_->on_error(reason);
  }

  bool wants_bytes() const { return connected_ && reading_ && !ended_; }

  void update_watch() {
    if (watch_) watch_->want(wants_bytes(), !connected_ || backlog() > 0 || write_error_);
  }

  EventLoop& loop_;
  Party party_;
  Descriptor socket_;
  std::optional<Poller::Watch> watch_;
  Reader* reader_ = nullptr;

  Address server_;
  std::unique_ptr<AddressRace> race_;

  size_t longest_read_ = SIZE_MAX;
  size_t unidentified_read_ = kUnidentifiedFirstRead;
  RealTime emptied_at_;  // Nothing that is unread came before this.
  Bytes unsent_;
  size_t sent_ = 0;  // Of `unsent_`.
  int write_error_ = 0;
  bool connected_ = false;
  bool reading_ = true;
  bool ended_ = false;
  bool finishing_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Stream> dial(EventLoop& loop, const HostPort& server, Priority priority) {
  auto stream = std::make_unique<TcpStream>(loop, priority);
  stream->dial(server, priority);
  return stream;
}

std::unique_ptr<Stream> dial(EventLoop& loop, const HostPort& server, const Resolve& resolve) {
  auto stream = std::make_unique<TcpStream>(loop, Priority::kOrdinary);
  stream->dial(server, resolve);
  return stream;
}

std::unique_ptr<Stream> failed_stream(EventLoop& loop, Error error) {
  auto stream = std::make_unique<TcpStream>(loop, Priority::kOrdinary);
  stream->fail_soon(std::move(error));
  return stream;
}

std::unique_ptr<Stream> adopt_socket(EventLoop& loop, Descriptor socket, Priority priority) {
  auto stream = std::make_unique<TcpStream>(loop, priority);
  stream->adopt(std::move(socket), true);
  return stream;
}

Descriptor open_socket(int family) {
  Descriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket && is_of_reserve(socket)) {
    socket = Descriptor();
    errno = EMFILE;
  }
  if (!socket) return socket;
  const auto set = [&](int level, int option, int value) {
    ::setsockopt(socket.get(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // On a dialled socket too, or its lingering port could keep a restarted node from listening.
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  // Failures are noticed far sooner by the layers above. This only frees what a machine that lost
  // its power left open.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  return socket;
}

}  // namespace tercet::net
