#include "platform/disk/file_reaper.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common/base/clock.h"
#include "platform/os/core_pin.h"

namespace tercet::net {
namespace {

constexpr off_t kSlice = 512 << 10;
// After each slice it rests this many times as long as the slice took. A machine has many hosts,
// and a stopped guest leaves a file on three.
constexpr int kRestPerWork = 9;
// With more files waiting, space matters more than latency.
constexpr size_t kMostWaiting = 32;
constexpr Duration kWaitForReaders = 50ms;

}  // namespace

FileReaper::FileReaper(const Descriptor& folder, LogGaps& gaps)
    : folder_(::openat(folder.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC)), gaps_(gaps) {}

FileReaper::~FileReaper() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void FileReaper::take(Descriptor file) {
  struct stat status;
  if (::fstat(file.get(), &status) != 0 || status.st_nlink > 0 || status.st_size <= kSlice) return;
  const std::lock_guard lock(mutex_);
  files_.push_back(std::move(file));
  if (!thread_.joinable()) thread_ = std::thread([this] { work(); });
  changed_.notify_one();
}

void FileReaper::work() {
  unpin_this_thread();
  pthread_setname_np(pthread_self(), "reaper");
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_stopping_ || !files_.empty(); });
    if (is_stopping_) return;
    Descriptor file = std::move(files_.front());
    files_.pop_front();
    const bool hurries = files_.size() >= kMostWaiting;
    lock.unlock();
    if (reap(file, hurries)) continue;
    rest(kWaitForReaders);
    take(std::move(file));
  }
}

bool FileReaper::reap(const Descriptor& file, bool hurries) {
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return errno != EWOULDBLOCK;
  // Or a loss of power could bring the name back, with only a part of the file.
  struct stat status;
  if (hurries || ::fsync(folder_.get()) != 0 || ::fstat(file.get(), &status) != 0) return true;
  for (off_t size = status.st_size - kSlice; size > 0; size -= kSlice) {
    gaps_.await_gap();
    const RealTime began = real_now();
    if (::ftruncate(file.get(), size) != 0 || !rest(kRestPerWork * (real_now() - began))) break;
  }
  return true;
}

bool FileReaper::rest(Duration length) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, length, [this] { return is_stopping_; });
}

}  // namespace tercet::net
