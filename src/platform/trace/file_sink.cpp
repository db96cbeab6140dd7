#include "platform/trace/file_sink.h"

#include <cerrno>
#include <cstring>

#include "common/base/codec.h"
#include "platform/trace/format.h"

#include "common/base/clock.h"

namespace tercet::trace {
namespace {

// A killed node loses at most this much of its trace.
constexpr Duration kWritePeriod = 100ms;

std::string first_line(const char* path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Each process has a lead of its own, but all those of a machine share what is beneath it.
RealTime machine_now() { return real_now() - real_time_lead(); }

TraceSource source_of(std::string node) {
  // Machines cloned from one running image can share a boot id.
  return {.node = std::move(node),
          .clock = first_line("/proc/sys/kernel/hostname") + "/" +
                   first_line("/proc/sys/kernel/random/boot_id"),
          .wall_zero = wall_now() - machine_now().time_since_epoch()};
}

}  // namespace

Result<std::unique_ptr<FileSink>> FileSink::open(const std::filesystem::path& path,
                                                 std::string node, Limits limits) {
  std::ofstream file(path, std::ios::binary | std::ios::app | std::ios::ate);
  if (!file) return fail("cannot record to {}: {}", path.string(), std::strerror(errno));
  const auto size = static_cast<uint64_t>(file.tellp());
  return std::unique_ptr<FileSink>(new FileSink(std::move(file), size, std::move(node), limits));
}

FileSink::FileSink(std::ofstream file, uint64_t size, std::string node, Limits limits)
    : source_(source_of(std::move(node))),
      limits_(limits),
      file_(std::move(file)),
      size_(size),
      from_(machine_now()),
      writer_([this] { write_until_closed(); }) {}

FileSink::~FileSink() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  on_closed_.notify_one();
  writer_.join();
}

void FileSink::record(GuestId guest, const Event& event) {
  const std::lock_guard lock(mutex_);
  if (events_.size() < limits_.buffer) {
    encode_to(events_, machine_now() - from_, guest, event);
  } else if (!overflowed_) {
    overflowed_ = machine_now();
  }
}

void FileSink::write_until_closed() {
  Bytes events;
  for (bool last = false; !last;) {
    TraceBlock block{.source = source_};
    {
      std::unique_lock lock(mutex_);
      last = on_closed_.wait_for(lock, kWritePeriod, [this] { return closed_; });
      block.from = std::exchange(from_, machine_now());
      block.until = std::exchange(overflowed_, std::nullopt).value_or(from_);
      events.clear();
      events.swap(events_);
    }
    if (size_ >= limits_.file) continue;
    block.events = events;
    const Bytes framed = frame(block);
    // After a failed write the disk may have room again.
    file_.clear();
    file_ << framed << std::flush;
    size_ += framed.size();
  }
}

}  // namespace tercet::trace
