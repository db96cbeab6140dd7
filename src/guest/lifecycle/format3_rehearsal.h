// Only for format 3. Runs a guest on from a call of `random_get`, to see which call those bytes are
// for, and then puts everything back. The guest never learns of it, except that it is charged for
// the work.
//
// A second process runs on the guest's own memories, with stand-ins for the bytes, and nothing that
// it sends goes anywhere. It takes no virtual time until it is over, so no snapshot holds any of
// it. It goes in slices of fixed sizes, so that every replica stops at the same place.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "guest/lifecycle/savepoint.h"

namespace tercet::replica {

class Rehearsal final : private guest::Outside, private memory::PagedMemory::Watcher {
 public:
  // It gives up after so many instructions, or once it has written to so many pages.
  static constexpr uint64_t kMaxInstructions = 16'000'000;
  static constexpr size_t kMaxPages = 2048;
  static constexpr uint64_t kSlice = 100'000;

  struct Outcome {
    std::optional<Bytes> call;  // An encoded Request, unless the guest waited or halted first.
    uint64_t draws = 0;
    // What to charge.
    uint64_t instructions = 0;
    Duration time{};
  };

  // The draw of that number comes from `other`.
  struct StandIns {
    Secret usual;
    Secret other;
    std::optional<uint64_t> varied;
  };

  // `process` is in its call of `random_get`, and must not run while this exists.
  Rehearsal(const guest::Process& process, const guest::Executable& executable,
            const GuestSpec& spec, Memories& memories, Savepoint& savepoint,
            const StandIns& stand_ins);
  Rehearsal(const Rehearsal&) = delete;
  ~Rehearsal();

  // Runs a slice. Empty if more must follow.
  std::optional<Outcome> go_on();

 private:
  bool reply(uint64_t, const Response&) override { return true; }
  std::optional<uint64_t> call(const Call& call) override;
  void log(ByteView) override {}
  guest::Draw draw() override;
  void before_first_write(PageId page, ByteView content) override;
  bool is_over() const;

  Memories& memories_;
  Savepoint& savepoint_;
  const StandIns stand_ins_;
  const size_t guest_size_;
  const size_t files_size_;
  const uint64_t start_;
  const Duration of_mounting_;
  std::map<PageId, Bytes> pages_;            // What they held. Empty stands for zeros.
  std::unique_ptr<guest::Process> process_;  // Null if the host lacked the memory.
  Outcome outcome_;
};

}  // namespace tercet::replica
