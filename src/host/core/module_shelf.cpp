#include "host/core/module_shelf.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/model/spec.h"
#include "common/runtime/offload.h"

namespace tercet::host {
namespace {

constexpr std::string_view kPrefix = "module-";
constexpr size_t kMaxJobsAheadOfARead = 16;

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
Result<> write_module(Disk& disk, const std::string& hash, ByteView wasm) {
  const auto file = disk.open(name_of(hash));
  TERCET_TRY(file);
  const Result<Bytes> found = read_part(**file, 0, wasm.size() + 1);
  TERCET_TRY(found);
  if (*found != wasm) {
    TERCET_TRY((*file)->trickle(0, wasm));
    TERCET_TRY((*file)->truncate(wasm.size()));
  }
  TERCET_TRY((*file)->sync());
  return disk.sync_names();
}

Bytes nothing() { return {}; }

}  // namespace

Result<> ModuleShelf::read_disk() {
  const auto names = disk_.list();
  TERCET_TRY(names);
  for (const std::string& name : *names) {
    if (name.starts_with(kPrefix)) hashes_.insert(name.substr(kPrefix.size()));
  }
  return {};
}

void ModuleShelf::put(const std::string& hash, SharedBytes wasm) {
  hashes_.insert(hash);
  enqueue({[&disk = disk_, hash, wasm = std::move(wasm)]() mutable {
    return write_module(disk, hash, std::exchange(wasm, {}).view()).map(nothing);
  }});
}

void ModuleShelf::load(const std::string& hash, std::function<void(SharedBytes)> done) {
  if (!hashes_.contains(hash)) return done({});
  const auto work = [&disk = disk_, hash] {
    return disk.open(name_of(hash))
        .and_then([](const auto& file) { return read_part(*file, 0, kMaxModuleSize); })
        .map([&](Bytes wasm) { return to_hex(sha256(wasm)) == hash ? std::move(wasm) : Bytes(); });
  };
  enqueue({work, [done = std::move(done)](Bytes wasm) { done(SharedBytes(std::move(wasm))); }});
}

void ModuleShelf::remove_unless(const std::function<bool(const std::string& hash)>& is_needed) {
  for (auto next = hashes_.begin(); next != hashes_.end();) {
    const auto at = next++;
    if (is_needed(*at)) continue;
    enqueue({[&disk = disk_, name = name_of(*at)] { return disk.remove(name).map(nothing); }});
    hashes_.erase(at);
  }
}

void ModuleShelf::read(const std::string& hash, uint64_t offset, size_t size,
                       std::function<void(Bytes)> done) {
  if (!hashes_.contains(hash) || jobs_.size() > kMaxJobsAheadOfARead) return done({});
  const auto work = [&disk = disk_, hash, offset, size] {
    return disk.open(name_of(hash)).and_then([&](const auto& file) {
      return read_part(*file, offset, size);
    });
  };
  enqueue({work, std::move(done)});
}

void ModuleShelf::enqueue(Job job) {
  jobs_.push_back(std::move(job));
  if (jobs_.size() == 1) run_next();
}

void ModuleShelf::run_next() {
  offload(loop_, Lane::kBulk, std::move(jobs_.front().work),
          lifetime_.guard([this](Result<Bytes> result) {
            if (!result) return on_disk_failure_(result.error());
            const auto done = std::move(jobs_.front().done);
            jobs_.pop_front();
            if (!jobs_.empty()) run_next();
            if (done) done(std::move(*result));
          }));
}

}  // namespace tercet::host
