#pragma once

#include <mutex>
#include <vector>

#include "common/runtime/loop.h"
#include "platform/loop/poller.h"

namespace tercet::net {

// Carries tasks from any thread to the loop, with a system call only when the loop is asleep.
class Mailbox {
 public:
  struct Letter {
    Task task;
    Task spent;  // Finished work. What it holds may belong to the loop, so it is destroyed there.
  };

  explicit Mailbox(Poller& poller) : poller_(poller) {}

  // Any thread. Without `wake`, the letter waits until the loop wakes for another reason.
  void post(Letter letter, bool wake = true);

  // False if there is mail. Otherwise the next letter wakes the poller.
  bool prepare_to_sleep();
  void deliver();
  void clear();

 private:
  Poller& poller_;
  std::mutex mutex_;
  std::vector<Letter> letters_;
  bool asleep_ = false;
  std::vector<Letter> taken_;
};

}  // namespace tercet::net
