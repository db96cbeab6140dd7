// Writes a node's trace to a file without ever making the loop wait for the disk.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "common/base/result.h"
#include "platform/trace/trace.h"

namespace tercet::trace {

// When the disk cannot keep up, or the file reaches its limit, events are dropped in a way that a
// reader can see. Destroying the sink writes what is left.
class FileSink final : public Sink {
 public:
  struct Limits {
    size_t buffer = 64 << 20;
    uint64_t file = uint64_t{8} << 30;
    uint64_t one_in = 1;  // Only guests whose id is a multiple of this are recorded.
  };

  // Appends to `path`, so that a restarted node keeps what it recorded before.
  static Result<std::unique_ptr<FileSink>> open(const std::filesystem::path& path, std::string node,
                                                Limits limits);
  static Result<std::unique_ptr<FileSink>> open(const std::filesystem::path& path,
                                                std::string node) {
    return open(path, std::move(node), Limits{});
  }
  ~FileSink() override;

  bool follows(GuestId guest) const override { return guest.value % limits_.one_in == 0; }
  void record(GuestId guest, const Event& event) override;

 private:
  FileSink(std::ofstream file, uint64_t size, std::string node, Limits limits);

  void write_until_closed();

  const TraceSource source_;
  const Limits limits_;
  std::ofstream file_;
  uint64_t size_;

  std::mutex mutex_;  // Guards the four below, and is never held across a write.
  RealTime from_;
  Bytes events_;
  std::optional<RealTime> overflowed_;
  bool closed_ = false;

  std::condition_variable on_closed_;
  std::thread writer_;
};

}  // namespace tercet::trace
