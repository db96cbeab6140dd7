// A host's one log: a sequence of checksummed blocks in segment files. See docs/formats.md.
// Calls block, and one thread at a time may make them.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "common/base/result.h"
#include "common/runtime/disk.h"
#include "host/storage/block.h"

namespace tercet::storage {

// Segments are numbered in the order written.
using Segment = uint64_t;

// Reads one segment again, as far as it had been written, on any one thread.
class SegmentScrub {
 public:
  SegmentScrub(Segment segment, std::unique_ptr<File> file, uint64_t end)
      : segment_(segment), file_(std::move(file)), end_(end) {}

  // Checks the next 256 KiB, and returns how many bytes that was. Once the segment is discarded,
  // its file may be reused and so seem damaged.
  uint64_t step();
  bool is_finished() const { return is_damaged_ || read_ == end_; }
  bool is_damaged() const { return is_damaged_; }
  Segment segment() const { return segment_; }

 private:
  Segment segment_;
  std::unique_ptr<File> file_;
  uint64_t end_;
  uint64_t read_ = 0;
  Bytes unchecked_;  // The last of what was read. It begins with a block.
  Chain chain_ = 0;
  bool is_damaged_ = false;
};

class WriteAheadLog {
 public:
  struct Options {
    size_t segment_size = 8 << 20;
  };
  using Visitor = std::function<void(Segment, SharedBytes block)>;

  // What lies beyond the first bad block.
  struct Remains {
    bool has_later_segment = false;  // No crash can cause that.
    // A sound one just after it. Either the log is damaged, or both are from the file's former use.
    std::optional<Bytes> block;
  };

  // Replays the blocks in order, up to the first that is torn or damaged. That one and all after
  // it are gone for good, so a damaged log is merely an old one. All that was replayed is durable.
  // `accept` is asked after the last block. If it fails, nothing has been written.
  static Result<std::unique_ptr<WriteAheadLog>> open(
      Disk& disk, Options options, const Visitor& visit,
      const std::function<Result<>(const Remains&)>& accept = nullptr);

  // Writes one block of any size and syncs it. After one failure, every commit fails.
  Result<Segment> commit(ByteView block);
  // The same without a copy, for a block that follows kBlockHeaderSize spare bytes. It changes
  // them, and may add bytes at both ends.
  Result<Segment> commit_in_place(Bytes& bytes);

  // The next commit begins a segment, however little the current one holds.
  void end_segment() { file_.reset(); }

  // The segments before `first_needed` may be reused or removed, oldest first.
  Result<> discard_before(Segment first_needed);

  // Null if the segment has been discarded, or cannot be opened just now.
  std::shared_ptr<SegmentScrub> scrub(Segment segment);

 private:
  WriteAheadLog(Disk& disk, Options options) : disk_(disk), options_(options) {}

  Result<bool> replay(Segment segment, const Visitor& visit);
  Result<> settle_tail();
  Result<> begin_segment(Bytes& preamble);
  Result<> append(Bytes& bytes);
  Result<> discard_oldest();

  Disk& disk_;
  const Options options_;
  std::optional<Error> failure_;

  Segment oldest_ = 1;
  Segment current_ = 0;
  std::map<Segment, uint64_t> ends_;  // Of the segments from the oldest to the current one.
  Segment spares_ = 0;  // Discarded files, already named as the segments after the current one.
  Remains remains_;
  bool busy_ = false;  // The segment before the current one was filled.

  std::unique_ptr<File> file_;  // Of the current segment. Null if the next commit begins one.
  uint64_t end_ = 0;            // Where its next block goes.
  uint64_t written_ = 0;        // Its size. Writing below this changes no metadata.
  Chain chain_ = 0;
  Bytes buffer_;  // The last write that was found, or that commit() has made.
};

}  // namespace tercet::storage
