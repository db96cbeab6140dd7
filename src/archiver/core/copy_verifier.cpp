#include "archiver/core/copy_verifier.h"

#include "archiver/core/replay_queue.h"
#include "common/base/check.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"
#include "guest/cold/tree_scrub.h"

namespace tercet::archive {
namespace {

constexpr size_t kVerificationsAtOnce = 16;
constexpr size_t kJobsPerVerification = 2;
// Long enough for one stop. A slow verification holds for longer, since the set's other archivers
// may be slower still.
constexpr Duration kShortestVerdictLife = 15s;
constexpr int kVerdictLifePerDuration = 4;

struct VerifiedFiles {
  std::string damage;
  std::vector<StoredBlob> damaged_modules;
  Result<std::vector<uint32_t>> regions;
};

VerifiedFiles verify_files(Disk& disk, const Secret& key, const ReplayFiles& files,
                           const cold::SharedVersion& pages) {
  VerifiedFiles verified;
  const auto verify = [&](const std::string& file) {
    const Result<> read = verify_sealed_file(disk, key, file);
    if (!read) verified.damage = read.error().message;
    return read.has_value();
  };
  for (const StoredBlob& module : files.modules) {
    if (!verify(module.file)) verified.damaged_modules.push_back(module);
  }
  if (!files.snapshot.empty()) verify(files.snapshot);
  for (const std::string& log : files.logs) verify(log);
  if (pages) verified.regions = cold::ColdTree(pages).regions();
  return verified;
}

}  // namespace

CopyVerdict CopyVerifier::verify(const ReplayRange& range) {
  const GuestId succession = succession_of(range.run->spec);
  const RealTime now = loop_.now();
  if (const auto found = verifications_.find(succession); found != verifications_.end()) {
    const Verification& last = found->second;
    const bool holds =
        last.run == range.run->number && now < last.expires &&
        (last.verdict.state == CopyState::kSound || last.base == range.base->checkpoint.index);
    if (holds || last.verdict.state == CopyState::kBeingRead) return last.verdict;
  }
  if (running_ == kVerificationsAtOnce) return {CopyState::kBeingRead};

  std::erase_if(verifications_, [&](const auto& item) {
    const auto& [id, each] = item;
    return each.verdict.state != CopyState::kBeingRead &&
           (!find_run(id, each) || (each.damaged_through == 0 && now >= each.expires));
  });
  ++running_;
  Verification& verification = verifications_[succession];
  verification.run = range.run->number;
  verification.guest_name = range.run->spec.name;
  verification.verdict = {CopyState::kBeingRead};
  verification.began = now;
  read_files(succession, verification);
  return verification.verdict;
}

Index CopyVerifier::damaged_through(const LogRun& run) const {
  const auto found = verifications_.find(succession_of(run.spec));
  return found != verifications_.end() && found->second.run == run.number
             ? found->second.damaged_through
             : 0;
}

// Null if a later run has begun.
const LogRun* CopyVerifier::find_run(GuestId succession, const Verification& verification) const {
  const Succession* known = store_.catalog().find(succession);
  return known && !known->runs.empty() && known->runs.back().number == verification.run
             ? &known->runs.back()
             : nullptr;
}

void CopyVerifier::read_files(GuestId succession, Verification& verification) {
  // Meanwhile the catalog names files that are yet to be written.
  if (store_.is_closing()) {
    return store_.after_this_closing(verification.lifetime.guard(
        [this, succession, &verification] { read_files(succession, verification); }));
  }
  const LogRun* run = find_run(succession, verification);
  const std::optional<ReplayRange> range = run ? store_.catalog().best_range(*run) : std::nullopt;
  if (!range) {
    --running_;
    verifications_.erase(succession);
    return;
  }
  verification.base = range->base->checkpoint.index;
  verification.verdict.damage = range->base->why_pages_are_lost;
  if (range->base->has_cold_pages())
    verification.pages = cold_.version_of(succession, range->base->cold);
  offload(
      loop_, Lane::kBulk,
      [&disk = store_.disk(), key = store_.key(), files = files_to_replay(store_.catalog(), *range),
       pages = verification.pages] { return verify_files(disk, key, files, pages); },
      verification.lifetime.guard(
          [this, succession, &verification, last = run->last,
           pin = pin_for_replay(store_, *range)](const VerifiedFiles& files) {
            verification.damaged_through = files.damage.empty() ? 0 : last;
            if (!files.damage.empty()) verification.verdict.damage = files.damage;
            for (const StoredBlob& module : files.damaged_modules)
              modules_.fetch_again(module, verification.lifetime);
            verification.page_bounds = {0};
            for (const uint32_t region : files.regions.value_or(std::vector<uint32_t>()))
              verification.page_bounds.push_back((region + 1) * cold::kRegionPages);
            if (!files.regions) on_damaged_pages(succession, verification);
            read_pages(succession, verification);
          }));
}

// It goes on past damage, so that one fetch mends all.
void CopyVerifier::read_pages(GuestId succession, Verification& verification) {
  std::vector<uint32_t>& bounds = verification.page_bounds;
  for (; verification.jobs < kJobsPerVerification && bounds.size() > 1; bounds.pop_back()) {
    ++verification.jobs;
    offload(
        loop_, Lane::kBulk,
        [pages = verification.pages, first = bounds[bounds.size() - 2], end = bounds.back()] {
          return cold::scrub_pages(*pages, first, SIZE_MAX, end).are_sound;
        },
        verification.lifetime.guard([this, succession, &verification](bool are_sound) {
          --verification.jobs;
          if (!are_sound) on_damaged_pages(succession, verification);
          read_pages(succession, verification);
        }));
  }
  if (verification.jobs == 0) conclude(succession, verification);
}

void CopyVerifier::on_damaged_pages(GuestId succession, Verification& verification) {
  verification.verdict.damage = "a block of its files or keys is damaged on the disk";
  cold_.want_fetch(succession);
}

void CopyVerifier::conclude(GuestId succession, Verification& verification) {
  TERCET_CHECK(running_ > 0 && verification.jobs == 0);
  --running_;
  verification.pages.reset();
  const RealTime now = loop_.now();
  verification.expires =
      now + kShortestVerdictLife + kVerdictLifePerDuration * (now - verification.began);
  CopyVerdict& verdict = verification.verdict;
  verdict.state = verdict.damage.empty() ? CopyState::kSound : CopyState::kDamaged;
  if (verdict.damage.empty()) return;
  TERCET_PROBE("archiver: found its copy of a guest damaged");
  on_damage_(succession,
             fmt::format("{} is fetched again, since {}", verification.guest_name, verdict.damage));
}

}  // namespace tercet::archive
