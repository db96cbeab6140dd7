#include "host/core/module_shelf.h"

#include <algorithm>
#include <ranges>

#include "common/base/hash.h"
#include "common/base/large_buffer.h"
#include "common/base/sha256_stream.h"
#include "common/runtime/offload.h"
#include "common/spec/spec.h"

namespace tercet::host {
namespace {

constexpr std::string_view kPrefix = "module-";
constexpr size_t kMaxJobsAheadOfARead = 64;
// A guest with a larger module has a fourth replica, so no pause waits for that module.
constexpr uint64_t kMaxBytesOfAShortJob = 16 << 20;
constexpr size_t kMaxBytesInMemory = 256 << 20;
constexpr ByteView kWasmMagic("\0asm", 4);

std::string name_of(const std::string& hash) { return fmt::format("{}{}", kPrefix, hash); }

Result<Bytes> read_part(File& file, uint64_t offset, uint64_t size) {
  const Result<uint64_t> end = file.size();
  TERCET_TRY(end);
  if (offset >= *end) return Bytes();
  Bytes part(std::min(size, *end - offset), '\0');
  TERCET_TRY(file.read(offset, part));
  return part;
}

// A copy that reads well is synced all the same, for a process that died may have left it so.
Result<> write_module(Disk& disk, const std::string& hash, ByteView wasm, bool is_damaged) {
  const auto file = disk.open(name_of(hash));
  TERCET_TRY(file);
  if (is_damaged || read_part(**file, 0, wasm.size() + 1).value_or("") != wasm) {
    TERCET_TRY((*file)->trickle(0, wasm));
    TERCET_TRY((*file)->truncate(wasm.size()));
  }
  TERCET_TRY((*file)->sync());
  return disk.sync_names();
}

// Origins and keys are tenants' secrets, which a stop must destroy. A deleted file's blocks stay on
// the disk, so whatever is not WebAssembly is overwritten first.
Result<> remove_from_shelf(Disk& disk, const std::string& hash) {
  constexpr uint64_t kAtOnce = 4 << 20;
  const auto file = disk.open(name_of(hash));
  TERCET_TRY(file);
  if (read_part(**file, 0, kWasmMagic.size()).value_or("") != kWasmMagic) {
    const Result<uint64_t> size = (*file)->size();
    TERCET_TRY(size);
    const Bytes zeros(std::min(*size, kAtOnce), '\0');
    for (uint64_t offset = 0; offset < *size; offset += kAtOnce)
      TERCET_TRY((*file)->trickle(offset, ByteView(zeros).substr(0, *size - offset)));
    TERCET_TRY((*file)->sync());
  }
  return disk.remove(name_of(hash));
}

Bytes nothing() { return {}; }

struct ModuleScrub {
  void step(Disk& disk, const std::string& hash) {
    constexpr uint64_t kAtOnce = 256 << 10;
    const auto file = disk.open(name_of(hash));
    // A lack of descriptors passes.
    is_finished = !file;
    if (!file) return;
    const uint64_t size = std::max(read, (*file)->size().value_or(0));
    Bytes part(std::min(kAtOnce, size - read), '\0');
    is_damaged = !(*file)->reread(read, part);
    stream.add(part);
    read += part.size();
    is_finished = is_damaged || read == size;
    is_damaged = is_damaged || (is_finished && to_hex(stream.finish()) != hash);
  }

  Sha256Stream stream;
  uint64_t read = 0;
  bool is_finished = false;
  bool is_damaged = false;
};

}  // namespace

Result<> ModuleShelf::read_disk() {
  const auto names = disk_.list();
  TERCET_TRY(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(kPrefix)) continue;
    sizes_[name.substr(kPrefix.size())] =
        disk_.open(name).and_then([](const auto& file) { return file->size(); }).value_or(0);
  }
  return {};
}

std::vector<std::string> ModuleShelf::hashes() const {
  const auto all = std::views::keys(sizes_);
  return {all.begin(), all.end()};
}

void ModuleShelf::put(const std::string& hash, SharedBytes wasm) {
  const uint64_t size = sizes_[hash] = wasm.size();
  keep_in_memory(hash, wasm);
  const bool is_damaged = damaged_.contains(hash);
  if (!written_.insert(hash).second && !is_damaged) return;
  auto work = [&disk = disk_, hash, wasm = std::move(wasm), is_damaged]() mutable {
    return write_module(disk, hash, std::exchange(wasm, {}).view(), is_damaged).map(nothing);
  };
  const auto write = unsynced_.insert(hash);
  enqueue({hash, size, std::move(work), [this, write](const Bytes&) { unsynced_.erase(write); }});
  damaged_.erase(hash);
}

void ModuleShelf::keep_in_memory(const std::string& hash, const SharedBytes& wasm) {
  size_t total = wasm.size();
  for (const auto& [other, copy] : in_memory_) total += other == hash ? 0 : copy.size();
  if (wasm.view().starts_with(kWasmMagic) && total <= kMaxBytesInMemory)
    in_memory_.try_emplace(hash, wasm);
}

void ModuleShelf::mend_from_memory(const std::string& hash) {
  const auto found = in_memory_.find(hash);
  if (found == in_memory_.end()) return;
  const SharedBytes wasm = found->second;
  enqueue({hash, wasm.size(), [wasm] { return to_hex(sha256(wasm.view())); },
           [this, hash, wasm](const Bytes& actual) {
             if (actual != hash) in_memory_.erase(hash);
             if (actual == hash && damaged_.contains(hash)) put(hash, wasm);
           }});
}

void ModuleShelf::when_durable(const std::string& hash, Task done) {
  if (!unsynced_.contains(hash)) return done();
  enqueue({hash, 0, nothing, [done = std::move(done)](const Bytes&) { done(); }});
}

void ModuleShelf::load(const std::string& hash, std::function<void(SharedBytes)> done) {
  if (!sizes_.contains(hash)) return done({});
  const auto work = [&disk = disk_, hash] {
    return disk.open(name_of(hash))
        .map([](const auto& file) { return read_part(*file, 0, UINT64_MAX).value_or(""); })
        .map([&](Bytes wasm) { return to_hex(sha256(wasm)) == hash ? std::move(wasm) : Bytes(); });
  };
  enqueue({hash, sizes_.at(hash), work, [this, hash, done = std::move(done)](Bytes wasm) {
             if (wasm.empty()) written_.erase(hash);
             done(SharedBytes(share_large(std::move(wasm))));
           }});
}

void ModuleShelf::remove_unless(const std::function<bool(const std::string& hash)>& is_needed) {
  for (auto next = sizes_.begin(); next != sizes_.end();) {
    const auto at = next++;
    const std::string hash = at->first;
    if (is_needed(hash)) continue;
    enqueue({hash, at->second,
             [&disk = disk_, hash] { return remove_from_shelf(disk, hash).map(nothing); }});
    damaged_.erase(hash);
    written_.erase(hash);
    if (auto copy = in_memory_.extract(hash))
      free_off_loop(loop_, std::make_shared<SharedBytes>(std::move(copy.mapped())));
    sizes_.erase(at);
  }
}

std::vector<DiskScrubber::Step> ModuleShelf::scrubs(const OnDamage& on_damage) {
  std::vector<DiskScrubber::Step> steps;
  for (const std::string& hash : std::views::keys(sizes_)) {
    steps.emplace_back([this, hash, on_damage,
                        scrub = std::make_shared<ModuleScrub>()](const DiskScrubber::Done& done) {
      if (!sizes_.contains(hash) || damaged_.contains(hash)) return done(0, true);
      const auto work = [&disk = disk_, hash, scrub] {
        scrub->step(disk, hash);
        return Bytes();
      };
      enqueue(
          {hash, 0, work, [this, hash, on_damage, scrub, done, before = scrub->read](const Bytes&) {
             if (scrub->is_damaged && sizes_.contains(hash)) {
               on_damage(hash, damaged_[hash]);
               mend_from_memory(hash);
             }
             done(scrub->read - before, scrub->is_finished);
           }});
    });
  }
  return steps;
}

void ModuleShelf::read(const std::string& hash, uint64_t offset, size_t size,
                       std::function<void(Bytes)> done) {
  if (!sizes_.contains(hash) || jobs_.size() > kMaxJobsAheadOfARead) return done({});
  const auto work = [&disk = disk_, hash, offset, size] {
    return disk.open(name_of(hash))
        .and_then([&](const auto& file) { return read_part(*file, offset, size); })
        .value_or("");
  };
  enqueue({hash, size, work, std::move(done)});
}

void ModuleShelf::enqueue(Job job) {
  jobs_.push_back(std::move(job));
  run_what_may_run();
}

// One file's jobs run in order, so that a removal cannot overtake a write. A restored state takes
// seconds, which a neighbour's learner has not got. So one short job may run beside one long one.
void ModuleShelf::run_what_may_run() {
  const auto is_long = [](const Job& job) { return job.bytes > kMaxBytesOfAShortJob; };
  for (const bool of_long : {false, true}) {
    const auto is_in_the_way = [&](const Job& job) {
      return job.is_running && is_long(job) == of_long;
    };
    if (std::ranges::any_of(jobs_, is_in_the_way)) continue;
    const auto next = std::ranges::find_if(jobs_, [&](const Job& job) {
      return is_long(job) == of_long && &*std::ranges::find(jobs_, job.hash, &Job::hash) == &job;
    });
    if (next != jobs_.end()) run(next);
  }
}

void ModuleShelf::run(std::list<Job>::iterator job) {
  job->is_running = true;
  offload(loop_, Lane::kBulk, std::move(job->work),
          lifetime_.guard([this, job](Result<Bytes> result) {
            if (!result) return on_disk_failure_(result.error());
            const auto done = std::move(job->done);
            jobs_.erase(job);
            run_what_may_run();
            if (done) done(std::move(*result));
          }));
}

}  // namespace tercet::host
