// A Poller on Asio's reactor.
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "net/poller.h"
#include "runtime/lifetime.h"

namespace tercet::net {
namespace {

class AsioWatch final : public Poller::Watch {
 public:
  AsioWatch(asio::io_context& context, int descriptor, Poller::Watcher& watcher)
      : socket_(context, descriptor), watcher_(watcher) {}
  ~AsioWatch() override { socket_.release(); }

  void want(bool read, bool write) override {
    read_.wanted = read;
    write_.wanted = write;
    arm(read_);
    arm(write_);
  }

 private:
  using Socket = asio::posix::stream_descriptor;
  struct Interest {
    Socket::wait_type type;
    bool wanted = false;
    bool armed = false;
  };

  void arm(Interest& interest) {
    if (!interest.wanted || std::exchange(interest.armed, true)) return;
    socket_.async_wait(interest.type, [this, &interest, alive = lifetime_.witness()](auto) {
      if (alive.expired()) return;
      interest.armed = false;
      if (interest.wanted) watcher_.on_ready(&interest == &read_, &interest == &write_);
      if (!alive.expired()) arm(interest);
    });
  }

  Socket socket_;
  Poller::Watcher& watcher_;
  Interest read_{Socket::wait_read};
  Interest write_{Socket::wait_write};
  Lifetime lifetime_;
};

class AsioPoller final : public Poller {
 public:
  std::unique_ptr<Watch> watch(int descriptor, Watcher& watcher) override {
    return std::make_unique<AsioWatch>(context_, descriptor, watcher);
  }

  void wait(RealTime now, RealTime deadline) override {
    if (deadline > now) {
      if (deadline < alarm_at_) set_alarm(deadline);
      context_.run_one();
    }
    for (int events = 0; events < kEventsPerWait && context_.poll_one() > 0;) ++events;
  }

  void wake() override {
    asio::post(context_, [] {});
  }

 private:
  void set_alarm(RealTime when) {
    alarm_at_ = when;
    alarm_.expires_at(when);
    alarm_.async_wait([this](asio::error_code cancelled) {
      if (!cancelled) alarm_at_ = RealTime::max();
    });
  }

  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> busy_{context_.get_executor()};
  asio::steady_timer alarm_{context_};
  RealTime alarm_at_ = RealTime::max();
};

}  // namespace

std::unique_ptr<Poller> make_asio_poller() { return std::make_unique<AsioPoller>(); }

}  // namespace tercet::net
