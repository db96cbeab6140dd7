#include "archiver/core/file_scrubber.h"

#include "archiver/store/parity_file.h"
#include "common/runtime/offload.h"

namespace tercet::archive {
namespace {

struct ScrubbedFile {
  Result<> as_found;
  bool is_mended = false;
};

// Blocks.
ScrubbedFile scrub_file(Disk& disk, const Secret& key, const std::string& file, bool keeps_parity) {
  ScrubbedFile scrubbed{verify_sealed_file(disk, key, file)};
  if (keeps_parity && scrubbed.as_found) {
    std::ignore = write_parity_if_missing(disk, key, file);  // The next round tries again.
  } else if (keeps_parity) {
    scrubbed.is_mended = mend_by_parity(disk, key, file).has_value();
  }
  return scrubbed;
}

}  // namespace

FileScrubber::FileScrubber(Loop& loop, ArchiveStore& store, bool keeps_parity, OnDamage on_damage)
    : loop_(loop),
      store_(store),
      keeps_parity_(keeps_parity),
      on_damage_(std::move(on_damage)),
      pace_(
          loop, std::bind_front(&FileScrubber::list_steps, this),
          [this] { return store_.last_block(); }, /*first_wait=*/3s) {}

bool FileScrubber::is_damaged(const LogRun& run) const {
  const auto has_damage = [this](const auto& part) { return is_damaged(part.file); };
  return std::ranges::any_of(run.bases, has_damage) || std::ranges::any_of(run.logs, has_damage);
}

bool FileScrubber::has_damaged_module(const Succession& succession) const {
  return !damaged_.empty() &&
         std::ranges::any_of(store_.catalog().modules_for(succession),
                             [this](const StoredBlob& module) { return is_damaged(module.file); });
}

// A round has all that is loose and the next few bundles, so running guests do not wait for a day's
// stopped ones. Those take an hour or more.
std::vector<host::DiskScrubber::Step> FileScrubber::list_steps() {
  constexpr size_t kBundledInARound = 1000;
  std::erase_if(damaged_, [this](const std::string& file) { return !store_.keeps(file); });
  std::vector<host::DiskScrubber::Step> steps;
  const auto add_step = [&](std::function<FileSizes()> list) {
    steps.emplace_back([this, list = std::move(list), left = std::make_shared<FileSizes>()](
                           const host::DiskScrubber::Done& done) {
      if (left->empty()) *left = list();
      scrub_next(*left, done);
    });
  };
  if (!store_.catalog().loose_files().empty())
    add_step([this] { return store_.catalog().loose_files(); });
  const Bundles& bundles = store_.catalog().bundles();
  auto next = bundles.all().upper_bound(last_bundle_);
  for (size_t guests = 0; next != bundles.all().end() && guests < kBundledInARound; ++next) {
    add_step([&bundles, number = next->first] { return bundles.files_in(number); });
    guests += next->second.successions.size();
  }
  last_bundle_ = next == bundles.all().end() ? 0 : next->first - 1;
  return steps;
}

void FileScrubber::scrub_next(FileSizes& left, const host::DiskScrubber::Done& done) {
  constexpr uint64_t kCostOfOpening = 64 << 10;
  if (left.empty()) return done(0, /*is_finished=*/true);
  const auto next = left.extract(left.begin());
  const uint64_t cost = store_.keeps(next.key()) ? next.mapped() + kCostOfOpening : 0;
  scrub(next.key(), [done, cost, is_finished = left.empty()] { done(cost, is_finished); });
}

void FileScrubber::scrub_now(GuestId succession, Task done) {
  const Succession* known = store_.catalog().find(succession);
  scrub_each(known ? store_.catalog().files_of(*known) : std::set<std::string>(), std::move(done));
}

void FileScrubber::scrub_each(std::set<std::string> files, Task done) {
  if (files.empty()) return done();
  const std::string first = files.extract(files.begin()).value();
  scrub(first,
        [this, files = std::move(files), done = std::move(done)] { scrub_each(files, done); });
}

void FileScrubber::scrub(const std::string& file, Task done) {
  if (!store_.keeps(file)) return loop_.defer(lifetime_.guard(std::move(done)));
  offload(
      loop_, Lane::kBulk,
      [&disk = store_.disk(), key = store_.key(), file, keeps_parity = keeps_parity_] {
        return scrub_file(disk, key, file, keeps_parity);
      },
      lifetime_.guard([this, file, done = std::move(done),
                       may_be_unwritten = store_.is_closing()](const ScrubbedFile& scrubbed) {
        const Result<>& sound = scrubbed.as_found;
        if (!store_.keeps(file)) {
          store_.discard({file, parity_file_of(file)});  // To open them may have made them anew.
        } else if (sound || scrubbed.is_mended) {
          damaged_.erase(file);
          mends_ += scrubbed.is_mended;
          if (!sound) on_damage_(file, {sound.error().message + ". Its parity has mended it"});
        } else if (may_be_unwritten) {
          if (!store_.is_closing()) return scrub(file, done);
          return store_.after_this_closing(
              lifetime_.guard([this, file, done] { scrub(file, done); }));
        } else {
          damaged_.insert(file);
          on_damage_(file, sound.error());
        }
        done();
      }));
}

}  // namespace tercet::archive
