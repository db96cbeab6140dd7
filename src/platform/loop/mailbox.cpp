#include "platform/loop/mailbox.h"

#include <utility>

namespace tercet::net {

void Mailbox::post(Letter letter, bool wake) {
  std::unique_lock lock(mutex_);
  letters_.push_back(std::move(letter));
  if (!wake || !std::exchange(asleep_, false)) return;
  lock.unlock();
  poller_.wake();
}

bool Mailbox::prepare_to_sleep() {
  const std::lock_guard lock(mutex_);
  asleep_ = letters_.empty();
  return asleep_;
}

void Mailbox::deliver() {
  {
    const std::lock_guard lock(mutex_);
    asleep_ = false;
    taken_.swap(letters_);
  }
  for (Letter& letter : taken_) {
    letter.spent = nullptr;
    if (letter.task) std::exchange(letter.task, nullptr)();
  }
  taken_.clear();
}

void Mailbox::clear() {
  std::vector<Letter> dropped;
  const std::lock_guard lock(mutex_);
  dropped.swap(letters_);
}

}  // namespace tercet::net
