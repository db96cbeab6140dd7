// The one place where a loop sleeps. Everything above it is the same for any way of waiting.
#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/time.h"

namespace tercet::net {

class Poller {
 public:
  // Timers are served between calls to wait(), so this bounds how late sockets can make them.
  static constexpr int kEventsPerWait = 32;

  class Watcher {
   public:
    // Called again and again for as long as it holds. An error counts as ready.
    virtual void on_ready(bool readable, bool writable) = 0;

   protected:
    ~Watcher() = default;
  };

  // Destroy it before closing the descriptor. That is allowed inside any callback.
  class Watch {
   public:
    virtual ~Watch() = default;
    virtual void want(bool read, bool write) = 0;

    // Like the system calls, which io_uring replaces.
    virtual ssize_t receive(int descriptor, std::span<char> buffer, ByteView& bytes);
    virtual ssize_t send(int descriptor, ByteView head, ByteView body);
    virtual void flush() {}
  };

  // TERCET_POLLER=asio or uring chooses another than epoll, to compare them.
  static std::unique_ptr<Poller> create();
  virtual ~Poller() = default;

  // At first the watch wants nothing.
  virtual std::unique_ptr<Watch> watch(int descriptor, Watcher& watcher) = 0;
  // Sleeps until something is ready, wake() is called or `deadline` comes. Calls the watchers.
  virtual void wait(RealTime now, RealTime deadline) = 0;
  // Ends the current wait, or else the next. Any thread may call.
  virtual void wake() = 0;

  // Every socket reads into this, so that an idle one has no buffer.
  std::span<char> read_buffer() { return buffer_; }

 private:
  char buffer_[64 << 10];
};

}  // namespace tercet::net
