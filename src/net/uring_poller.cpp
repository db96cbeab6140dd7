// A Poller on io_uring, used as it is meant to be: a socket has one multishot receive into a ring
// of shared buffers, and all of a turn's sends go to the kernel in the call that waits.
#include <liburing.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <deque>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"
#include "net/descriptor.h"
#include "net/poller.h"

namespace tercet::net {
namespace {

constexpr unsigned kRingEntries = 1024;
constexpr unsigned kBuffers = 256;
constexpr size_t kBufferSize = 16 << 10;
constexpr size_t kMostQueued = 64 << 10;

enum Operation : uintptr_t { kPollIn, kPollOut, kReceive, kSend };
constexpr uintptr_t kIgnored = 0;
constexpr uintptr_t kBell = 1;

// Outlives its watch until the kernel has done with it.
struct Socket {
  int descriptor;
  Poller::Watcher* watcher;  // Null once closed.
  std::list<Socket>::iterator place;
  bool wants_read = false;
  bool wants_write = false;
  bool receives = false;  // It is a stream, which is known from its first receive().
  bool armed[4] = {};
  bool cancelling = false;
  bool changed = false;
  unsigned completions = 0;  // Reaped and not yet delivered.

  ByteView arrived;
  Bytes unread;
  std::optional<int> end;  // 0, or an error number.
  Bytes queued;
  bool blocked = false;
  int send_error = 0;

  uintptr_t tag(Operation operation) const { return reinterpret_cast<uintptr_t>(this) | operation; }

  void note_sent(ssize_t result) {
    if (result < 0 && result != -EAGAIN) {
      send_error = -result;
      queued.clear();
    }
    queued.erase(0, std::max<ssize_t>(result, 0));
    blocked = !queued.empty();
  }

  void send_now() {
    if (queued.empty()) return;
    const ssize_t sent = ::send(descriptor, queued.data(), queued.size(), MSG_NOSIGNAL);
    note_sent(sent < 0 ? -errno : sent);
  }
};

class UringPoller final : public Poller {
 public:
  UringPoller() {
    // Disabled until the first wait, whose thread becomes the single issuer.
    TERCET_CHECK(io_uring_queue_init(kRingEntries, &ring_,
                                     IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                         IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL |
                                         IORING_SETUP_R_DISABLED) == 0);
    io_uring_buf_ring_init(buffers_);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(buffers_),
                                  .ring_entries = kBuffers};
    TERCET_CHECK(io_uring_register_buf_ring(&ring_, &registration, 0) == 0);
    for (unsigned buffer = 0; buffer < kBuffers; ++buffer) recycle(buffer);
  }

  ~UringPoller() override {
    io_uring_queue_exit(&ring_);
    munmap(buffers_, kMapped);
  }

  std::unique_ptr<Watch> watch(int descriptor, Watcher& watcher) override {
    const auto place = sockets_.insert(sockets_.end(), {descriptor, &watcher});
    place->place = place;
    return std::make_unique<UringWatch>(*this, *place);
  }

  void wait(RealTime now, RealTime deadline) override {
    if (!std::exchange(enabled_, true)) {
      TERCET_CHECK(syscall(SYS_io_uring_register, ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS,
                           nullptr, 0) == 0);
    }
    if (!std::exchange(bell_armed_, true))
      io_uring_prep_poll_multishot(entry(kBell), bell_.get(), POLLIN);

    unsigned sends = 0;
    for (Socket* socket : std::exchange(changed_, {})) sends += arm(*socket);

    const int64_t left = deadline > now && completed_.empty() ? (deadline - now).count() : 0;
    __kernel_timespec timeout{left / 1'000'000'000, left % 1'000'000'000};
    io_uring_cqe* first;
    if (left == 0) {
      io_uring_submit_and_get_events(&ring_);
    } else {
      io_uring_submit_and_wait_timeout(&ring_, &first, sends + 1,
                                       deadline == RealTime::max() ? nullptr : &timeout, nullptr);
    }
    reap();
    for (int events = 0; events < kEventsPerWait && !completed_.empty(); ++events) {
      const Completion completion = completed_.front();
      completed_.pop_front();
      deliver(completion);
    }
  }

  void wake() override { eventfd_write(bell_.get(), 1); }

 private:
  struct Completion {
    Socket* socket;
    Operation operation;
    int result;
    unsigned flags;
  };

  class UringWatch final : public Watch {
   public:
    UringWatch(UringPoller& poller, Socket& socket) : poller_(poller), socket_(socket) {}

    ~UringWatch() override {
      socket_.send_now();
      socket_.watcher = nullptr;
      poller_.note_change(socket_);
      // The ring holds the socket open until these are done.
      for (const Operation operation : {kPollIn, kPollOut, kReceive}) {
        if (socket_.armed[operation])
          io_uring_prep_cancel64(poller_.entry(kIgnored), socket_.tag(operation), 0);
      }
      if (poller_.enabled_) io_uring_submit_and_get_events(&poller_.ring_);
    }

    void want(bool read, bool write) override {
      socket_.wants_read = read;
      socket_.wants_write = write;
      poller_.note_change(socket_);
    }

    ssize_t receive(int descriptor, std::span<char> buffer, ByteView& bytes) override {
      if (!std::exchange(socket_.receives, true)) return Watch::receive(descriptor, buffer, bytes);
      if (!socket_.unread.empty()) {
        bytes = {buffer.data(), socket_.unread.copy(buffer.data(), buffer.size())};
        socket_.unread.erase(0, bytes.size());
        return bytes.size();
      }
      bytes = std::exchange(socket_.arrived, {});
      if (!bytes.empty() || socket_.end == 0) return bytes.size();
      errno = socket_.end.value_or(EAGAIN);
      return -1;
    }

    ssize_t send(int descriptor, ByteView head, ByteView body) override {
      const size_t size = head.size() + body.size();
      const bool large = socket_.queued.size() + size > kMostQueued;
      if (large) socket_.send_now();
      poller_.note_change(socket_);
      if (socket_.blocked || socket_.send_error) {
        errno = socket_.send_error ? socket_.send_error : EAGAIN;
        return -1;
      }
      if (large) return Watch::send(descriptor, head, body);
      socket_.queued.append(head).append(body);
      return size;
    }

    void flush() override { socket_.send_now(); }

   private:
    UringPoller& poller_;
    Socket& socket_;
  };

  static constexpr size_t kBufferTable = 4096;
  static constexpr size_t kMapped = kBufferTable + kBuffers * kBufferSize;

  io_uring_sqe* entry(uintptr_t tag) {
    io_uring_sqe* entry;
    while (!(entry = io_uring_get_sqe(&ring_))) io_uring_submit(&ring_);
    entry->user_data = tag;
    return entry;
  }

  char* buffer_at(unsigned buffer) {
    return reinterpret_cast<char*>(buffers_) + kBufferTable + buffer * kBufferSize;
  }

  // By hand: in C++, liburing 2.3's flexible array puts the table at the wrong offset.
  void recycle(unsigned buffer) {
    io_uring_buf& slot = reinterpret_cast<io_uring_buf*>(buffers_)[buffers_->tail % kBuffers];
    slot.addr = reinterpret_cast<uintptr_t>(buffer_at(buffer));
    slot.len = kBufferSize;
    slot.bid = buffer;
    io_uring_buf_ring_advance(buffers_, 1);
  }

  void note_change(Socket& socket) {
    if (!std::exchange(socket.changed, true)) changed_.push_back(&socket);
  }

  // True if it submitted a send.
  bool arm(Socket& socket) {
    socket.changed = false;
    if (!socket.watcher) {
      const bool busy = socket.armed[kPollIn] || socket.armed[kPollOut] || socket.armed[kReceive];
      if (!busy && socket.completions == 0) sockets_.erase(socket.place);
      return false;
    }
    const auto begin = [&](Operation operation) {
      return std::exchange(socket.armed[operation], true) ? nullptr : entry(socket.tag(operation));
    };
    if (socket.wants_read && (!socket.unread.empty() || socket.end)) {
      ++socket.completions;
      completed_.push_back({&socket, kPollIn, 0, IORING_CQE_F_MORE});
    } else if (socket.wants_read && !socket.receives) {
      if (io_uring_sqe* poll = begin(kPollIn))
        io_uring_prep_poll_add(poll, socket.descriptor, POLLIN);
    } else if (socket.wants_read) {
      if (io_uring_sqe* receive = begin(kReceive)) {
        io_uring_prep_recv_multishot(receive, socket.descriptor, nullptr, 0, 0);
        receive->flags |= IOSQE_BUFFER_SELECT;
        receive->buf_group = 0;
        socket.cancelling = false;
      }
    } else if (socket.armed[kReceive] && !std::exchange(socket.cancelling, true)) {
      io_uring_prep_cancel64(entry(kIgnored), socket.tag(kReceive), 0);
    }
    if (socket.wants_write || socket.blocked) {
      if (io_uring_sqe* poll = begin(kPollOut))
        io_uring_prep_poll_add(poll, socket.descriptor, POLLOUT);
    }
    if (socket.queued.empty() || socket.blocked) return false;
    io_uring_prep_send(entry(socket.tag(kSend)), socket.descriptor, socket.queued.data(),
                       socket.queued.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    return true;
  }

  // A send never waits, so all are settled here, before any watcher can send again.
  void reap() {
    for (io_uring_cqe* done; io_uring_cq_ready(&ring_) > 0 || io_uring_cq_has_overflow(&ring_);
         io_uring_cqe_seen(&ring_, done)) {
      TERCET_CHECK(io_uring_peek_cqe(&ring_, &done) == 0);
      if (done->user_data == kBell) bell_armed_ = done->flags & IORING_CQE_F_MORE;
      if (done->user_data <= kBell) continue;
      auto* socket = reinterpret_cast<Socket*>(done->user_data & ~uintptr_t{3});
      const auto operation = static_cast<Operation>(done->user_data & 3);
      if (operation == kSend) {
        socket->note_sent(done->res);
        if (socket->blocked) note_change(*socket);
      } else {
        ++socket->completions;
        completed_.push_back({socket, operation, done->res, done->flags});
      }
    }
  }

  void deliver(const Completion& completion) {
    const auto [socket, operation, result, flags] = completion;
    const unsigned buffer = flags >> IORING_CQE_BUFFER_SHIFT;
    --socket->completions;
    if (!(flags & IORING_CQE_F_MORE)) socket->armed[operation] = false;
    note_change(*socket);

    if (operation == kReceive && result > 0)
      socket->arrived = {buffer_at(buffer), static_cast<size_t>(result)};
    if (operation == kReceive && result <= 0 && result != -ENOBUFS && result != -ECANCELED)
      socket->end = -result;
    if (socket->watcher && operation == kPollOut) {
      socket->send_now();
      if (socket->wants_write && !socket->blocked) socket->watcher->on_ready(false, true);
    } else if (socket->watcher && socket->wants_read) {
      socket->watcher->on_ready(true, false);
    }
    socket->unread.append(std::exchange(socket->arrived, {}));
    if (flags & IORING_CQE_F_BUFFER) recycle(buffer);
  }

  io_uring ring_;
  io_uring_buf_ring* buffers_ = static_cast<io_uring_buf_ring*>(
      mmap(nullptr, kMapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Descriptor bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  bool enabled_ = false;
  bool bell_armed_ = false;
  std::list<Socket> sockets_;
  std::vector<Socket*> changed_;
  std::deque<Completion> completed_;
};

}  // namespace

std::unique_ptr<Poller> make_uring_poller() { return std::make_unique<UringPoller>(); }

}  // namespace tercet::net
