#include "guest/lifecycle/format3_rehearsal.h"

#include "common/base/codec.h"

namespace tercet::replica {

using guest::Phase;
namespace cost = guest::cost;

Rehearsal::Rehearsal(const guest::Process& process, const guest::Executable& executable,
                     const GuestSpec& spec, Memories& memories, Savepoint& savepoint,
                     const StandIns& stand_ins)
    : memories_(memories),
      savepoint_(savepoint),
      stand_ins_(stand_ins),
      guest_size_(memories.guest->size()),
      files_size_(memories.files->size()),
      start_(process.instructions()),
      of_mounting_(cost::of_mounting(spec.data_mib, process.file_count())) {
  for (memory::PagedMemory* memory : memories_.undoable()) memory->set_watcher(this);
  const Bytes saved = process.save();
  outcome_.instructions = cost::of_reopening(saved.size(), executable.module.element_count());
  outcome_.time = cost::of_rehearsal(spec.memory_mib, spec.data_mib);
  auto opened = guest::Process::open(executable, spec, *memories.guest, *memories.files, *this,
                                     saved, /*is_brief=*/true);
  if (opened) process_ = std::move(*opened);
}

Rehearsal::~Rehearsal() {
  process_.reset();
  for (const auto& [memory, size] : {std::pair(memories_.guest.get(), guest_size_),
                                     std::pair(memories_.files.get(), files_size_)}) {
    memory->set_watcher(nullptr);
    for (const auto& [page, content] : pages_) {
      if (memory->owns(page)) TERCET_CHECK(memory->put_page(page, content).has_value());
    }
    memory->forget_size();
    memory->grow_to(size);
  }
  savepoint_.watch_again();
}

std::optional<Rehearsal::Outcome> Rehearsal::go_on() {
  if (!process_) return outcome_;
  const uint64_t limit = process_->instructions() + kSlice;
  while (!is_over()) {
    if (process_->instructions() >= limit) return std::nullopt;
    if (process_->phase() == Phase::kRunning) {
      process_->run(kNever, limit);
    } else {
      process_->time_out();
    }
  }
  outcome_.instructions += process_->instructions() - start_;
  outcome_.time += 2 * cost::kKeptPage * pages_.size();
  if (process_->has_mounted_files()) outcome_.time += of_mounting_;
  return std::move(outcome_);
}

// A runtime may look for events in passing, with a timeout of zero.
bool Rehearsal::is_over() const {
  return outcome_.call || process_->instructions() - start_ >= kMaxInstructions ||
         pages_.size() >= kMaxPages ||
         (process_->phase() != Phase::kRunning && process_->deadline() > process_->now());
}

std::optional<uint64_t> Rehearsal::call(const Call& call) {
  outcome_.call = encode(call.request);
  return std::nullopt;
}

guest::Draw Rehearsal::draw() {
  const uint64_t number = outcome_.draws++;
  return {number == stand_ins_.varied ? stand_ins_.other : stand_ins_.usual, number};
}

void Rehearsal::before_first_write(PageId page, ByteView content) {
  pages_.try_emplace(page, is_zero_page(content.data()) ? ByteView() : content);
}

}  // namespace tercet::replica
