#include "host/cold/cold_keeper.h"

#include <algorithm>

#include "common/runtime/offload.h"
#include "guest/cold/tree_scrub.h"

namespace tercet::host {
namespace {

constexpr size_t kColdPagesPerScrub = 64;

// Versions may each have their own damage in one place. Those take turns.
std::vector<cold::PageName> names_to_fetch(std::vector<cold::PageFile::Damage> damage,
                                           size_t turn) {
  std::rotate(damage.begin(), damage.begin() + turn % damage.size(), damage.end());
  std::set<cold::TreePosition> chosen, above_chosen;
  std::vector<cold::PageName> names;
  for (const auto& [at, ref] : damage) {
    std::vector<cold::TreePosition> path{at};
    while (path.back() != cold::kRootPosition) path.push_back(path.back().parent());
    const auto is_chosen = [&](cold::TreePosition each) { return chosen.contains(each); };
    if (above_chosen.contains(at) || std::ranges::any_of(path, is_chosen)) continue;
    chosen.insert(at);
    above_chosen.insert(path.begin(), path.end());
    names.push_back({at, ref.hash});
  }
  return names;
}

}  // namespace

void ColdKeeper::stop() {
  is_stopped_ = true;
  if (scrubber_) scrubber_->stop();
}

void ColdKeeper::do_housekeeping() {
  if (is_stopped_) return upkeeps_.clear();
  std::erase_if(upkeeps_, [this](const auto& item) {
    const ColdShelf* shelf = handler_.shelf_of(item.first);
    return !shelf || shelf->file != item.second.file;
  });
  for (const GuestId guest : handler_.list_guests()) {
    ColdShelf& shelf = *handler_.shelf_of(guest);
    if (shelf.file->size() == 0) continue;
    if (const Result<> health = shelf.file->health(); !health)
      return handler_.on_disk_failure(health.error());
    shelf.drop_expired(loop_.now());
    upkeeps_[guest].file = shelf.file;
    look_after(guest, upkeeps_[guest]);
  }
  if (!scrubber_ && !upkeeps_.empty())
    scrubber_.emplace(loop_, std::bind_front(&ColdKeeper::scrubs, this), handler_.count_log_syncs);
}

void ColdKeeper::look_after(GuestId guest, Upkeep& upkeep) {
  if (upkeep.file->begin_collection_if_due())
    loop_.offload(Lane::kBulk, std::bind_front(&cold::PageFile::collect, upkeep.file), [] {});
  if (const uint64_t found = upkeep.file->damage_found();
      std::exchange(upkeep.damage_seen, found) != found) {
    handler_.on_damage(guest);
    // Rot seldom comes alone, and each page that a replica finds first costs it a restart.
    if (!std::exchange(upkeep.is_scrubbing_at_once, true)) scrub_at_once(guest, upkeep, 0);
  }
  if (!upkeep.mend && loop_.now() >= upkeep.next_mend) mend(guest, upkeep);
}

// Finding rot.

std::vector<DiskScrubber::Step> ColdKeeper::scrubs() {
  std::vector<DiskScrubber::Step> steps;
  for (const auto& item : upkeeps_) {
    steps.emplace_back([this, guest = item.first,
                        page = std::make_shared<uint32_t>()](const DiskScrubber::Done& done) {
      scrub(guest, *page, [page, done](uint32_t next_page, uint64_t bytes) {
        *page = next_page;
        done(bytes, next_page == cold::kMaxPages);
      });
    });
  }
  return steps;
}

void ColdKeeper::scrub(GuestId guest, uint32_t first_page,
                       std::function<void(uint32_t, uint64_t)> done) {
  const ColdShelf* shelf = handler_.shelf_of(guest);
  if (!shelf || !shelf->stored || is_stopped_) return done(cold::kMaxPages, 0);
  offload(
      loop_, Lane::kBulk,
      [version = shelf->stored, first_page] {
        return cold::scrub_pages(*version, first_page, kColdPagesPerScrub);
      },
      lifetime_.guard([done = std::move(done)](const cold::ScrubbedPages& scrubbed) {
        done(scrubbed.next_page, scrubbed.bytes);
      }));
}

void ColdKeeper::scrub_at_once(GuestId guest, Upkeep& upkeep, uint32_t first_page) {
  constexpr Duration kStepAt64MibPerSecond = 4ms;
  const RealTime due = loop_.now() + kStepAt64MibPerSecond;
  scrub(guest, first_page,
        upkeep.lifetime.guard([this, guest, &upkeep, due](uint32_t next, uint64_t) {
          if (next < cold::kMaxPages) {
            upkeep.next_scrub = loop_.make_timer(
                [this, guest, &upkeep, next] { scrub_at_once(guest, upkeep, next); });
            return upkeep.next_scrub->set(due);
          }
          look_after(guest, upkeep);
          upkeep.is_scrubbing_at_once = false;
        }));
}

// Mending it.

void ColdKeeper::mend(GuestId guest, Upkeep& upkeep) {
  constexpr size_t kQuickTries = 8;
  std::vector<cold::PageFile::Damage> damage = upkeep.file->damage();
  if (damage.empty()) {
    upkeep.mends_tried = 0;
    upkeep.sound_pages.reset();
    return;
  }
  const size_t turn = upkeep.mends_tried++;
  if (turn >= kQuickTries) upkeep.next_mend = loop_.now() + 3s;
  // What nobody has may be of a version that has gone here too.
  if (turn % kQuickTries == kQuickTries / 2) upkeep.file->make_collection_due();
  std::optional<Giver> giver = handler_.connect_to_giver(guest, turn);
  if (!giver) return;
  TreeFetch::Order order{upkeep.sound_pages ? upkeep.sound_pages : upkeep.file->pin(),
                         names_to_fetch(std::move(damage), turn / kQuickTries)};
  upkeep.mend = std::make_unique<TreeFetch>(
      loop_, std::move(giver->link), std::move(giver->hello), std::move(order),
      [this, &upkeep](const Result<cold::SharedVersion>& fetched) {
        upkeep.sound_pages = fetched.value_or(nullptr);
        if (!fetched) return upkeep.mend.reset();
        loop_.offload(Lane::kBulk, std::bind_front(cold::mend_from, *fetched),
                      upkeep.lifetime.guard([&upkeep] { upkeep.mend.reset(); }));
      });
}

}  // namespace tercet::host
