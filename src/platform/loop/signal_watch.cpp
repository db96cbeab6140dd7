#include "platform/loop/signal_watch.h"

#include <fcntl.h>

#include <atomic>

#include "common/base/check.h"

namespace tercet::net {
namespace {

std::atomic<int> signal_pipe = -1;

void forward_signal(int signal) {
  const int interrupted_errno = errno;
  const char number = static_cast<char>(signal);
  [[maybe_unused]] const auto ignored = ::write(signal_pipe, &number, 1);
  errno = interrupted_errno;
}

}  // namespace

SignalWatch::SignalWatch(Poller& poller) {
  int ends[2];
  TERCET_CHECK(::pipe2(ends, O_CLOEXEC | O_NONBLOCK) == 0);
  read_end_ = Descriptor(ends[0]);
  write_end_ = Descriptor(ends[1]);
  TERCET_CHECK(signal_pipe.exchange(write_end_.get()) == -1);
  watch_.emplace(poller, read_end_.get(), static_cast<Watcher&>(*this));
  watch_->want(true, false);
}

SignalWatch::~SignalWatch() {
  for (const auto& [signal, task] : tasks_) std::signal(signal, SIG_DFL);
  signal_pipe = -1;
}

void SignalWatch::on(int signal, Task task) {
  tasks_[signal] = std::move(task);
  std::signal(signal, forward_signal);
}

void SignalWatch::on_ready(bool, bool) {
  char number;
  if (::read(read_end_.get(), &number, 1) != 1) return;
  watch_->rearm();
  if (const auto found = tasks_.find(number); found != tasks_.end()) Task(found->second)();
}

}  // namespace tercet::net
