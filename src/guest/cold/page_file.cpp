#include "guest/cold/page_file.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/probe.h"

namespace tercet::cold {
namespace {

// More is found again when this has been mended.
constexpr size_t kMostDamageListed = 16 << 10;

// Only a file that is never synced has so many.
constexpr size_t kMostUnpushedListed = 1 << 20;

uint64_t offset_of_slot(uint64_t slot) { return slot * kPageSize; }
ByteView view_of_page(const PageBytes& page) { return {page.data(), page.size()}; }

// In its slot, a node is followed by this, since no hash covers its children's slots.
uint64_t checksum_of_node(const PageBytes& stored) {
  static_assert(std::has_unique_object_representations_v<TreeNode>);
  return checksum({stored.data(), sizeof(TreeNode)});
}

bool is_sound(TreePosition at, const PageHash& hash, const PageBytes& stored) {
  if (at.level == 0) return PageHash::of(view_of_page(stored)) == hash;
  const uint64_t sum = checksum_of_node(stored);
  return std::memcmp(&stored[sizeof(TreeNode)], &sum, sizeof sum) == 0 &&
         PageHash::of({stored.data(), sizeof TreeNode::hashes}) == hash;
}

void set_slot_bit(std::vector<bool>& bits, uint32_t slot) {
  if (slot >= bits.size()) bits.resize(size_t{slot} + 1);
  bits[slot] = true;
}

}  // namespace

// Versions.

SharedVersion PageFile::pin(const PageRef& root) {
  auto version = std::make_shared<const TreeVersion>(TreeVersion{shared_from_this(), root});
  const std::lock_guard lock(mutex_);
  std::erase_if(versions_, [](const auto& other) { return other.expired(); });
  if (!root.hash.is_zero()) versions_.push_back(version);
  return version;
}

std::vector<SharedVersion> PageFile::versions() {
  const std::lock_guard lock(mutex_);
  std::vector<SharedVersion> alive;
  for (auto each = versions_.rbegin(); each != versions_.rend(); ++each) {
    if (SharedVersion version = each->lock()) alive.push_back(std::move(version));
  }
  return alive;
}

std::shared_ptr<PageFile::Claim> PageFile::make_claim() {
  const std::lock_guard lock(mutex_);
  auto claim = std::make_shared<Claim>(Claim{.mended_nodes = mended_nodes_});
  std::erase_if(claims_, [](const auto& other) { return other.expired(); });
  claims_.push_back(claim);
  return claim;
}

void PageFile::add_to(Claim& claim, uint32_t slot) {
  const std::lock_guard lock(mutex_);
  claim.slots.push_back(slot);
  if (is_collecting_) taken_while_collecting_.push_back(slot);
}

SharedVersion PageFile::publish(Claim& claim, const PageRef& root, uint64_t mended_nodes) {
  SharedVersion version = pin(root);
  const std::lock_guard lock(mutex_);
  claim = {.mended_nodes = mended_nodes};
  return version;
}

uint64_t PageFile::mended_nodes() {
  const std::lock_guard lock(mutex_);
  return mended_nodes_;
}

// Reading and writing.

Result<std::shared_ptr<File>> PageFile::opened() {
  if (const std::lock_guard lock(mutex_); file_) return file_;
  const std::lock_guard writing(write_mutex_);
  if (is_closed_) return fail("its pages have been deleted");
  if (file_) return file_;
  auto file = open_();
  TERCET_TRY(file);
  const Result<uint64_t> size = (*file)->size();
  TERCET_TRY(size);
  const std::lock_guard lock(mutex_);
  next_slot_ =
      std::max<uint64_t>({first_slot_, is_used_.size(), (*size + kPageSize - 1) / kPageSize});
  is_used_.assign(next_slot_, true);
  writes_until_collection_ = next_slot_ > first_slot_ ? 0 : limits_.least_garbage;
  return file_ = std::move(*file);
}

void PageFile::close() {
  std::shared_ptr<File> last;
  const std::lock_guard writing(write_mutex_);
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  last = std::exchange(file_, nullptr);
}

Result<> PageFile::read_slot(TreePosition at, const PageRef& ref, PageBytes& into) {
  if (ref.hash.is_zero()) {
    into.fill(0);
    return {};
  }
  const auto file = opened();
  TERCET_TRY(file);
  const Result<> read = (*file)->read(offset_of_slot(ref.slot), into);
  TERCET_PROBE("cold pages: read one");
  if (read && is_sound(at, ref.hash, into)) return {};
  note_damage(at, ref);
  TERCET_TRY(read);
  return fail("one of its pages is damaged on the disk");
}

Result<> PageFile::read_page(uint32_t page, const PageRef& ref, PageBytes& into) {
  return read_slot({0, page}, ref, into);
}

Result<> PageFile::read_node(TreePosition at, const PageRef& ref, TreeNode& into) {
  PageBytes stored;
  TERCET_TRY(read_slot(at, ref, stored));
  std::memcpy(static_cast<void*>(&into), stored.data(), sizeof into);
  return {};
}

void PageFile::prefetch(const PageRef& ref) {
  if (ref.hash.is_zero()) return;
  if (const auto file = opened()) (*file)->prefetch(offset_of_slot(ref.slot), kPageSize);
}

Result<uint32_t> PageFile::write_page(Claim& claim, ByteView content) {
  TERCET_CHECK(content.size() == kPageSize);
  TERCET_TRY(opened());
  const std::lock_guard writing(write_mutex_);
  if (is_closed_) return fail("its pages have been deleted");
  uint32_t slot = 0;
  {
    const std::lock_guard lock(mutex_);
    TERCET_TRY(health_);
    while (next_slot_ < is_used_.size() && is_used_[next_slot_]) ++next_slot_;
    slot = next_slot_++;
    free_slots_ -= slot < is_used_.size() && free_slots_ > 0;
    ++slots_written_;
    set_slot_bit(is_used_, slot);
    claim.slots.push_back(slot);
    if (unpushed_.size() < kMostUnpushedListed) unpushed_.push_back(slot);
    if (is_collecting_) taken_while_collecting_.push_back(slot);
    if (writes_until_collection_ > 0) --writes_until_collection_;
  }
  TERCET_TRY(note_outcome(file_->write(offset_of_slot(slot), content)));
  return slot;
}

Result<uint32_t> PageFile::write_node(Claim& claim, const TreeNode& node) {
  PageBytes stored{};
  std::memcpy(stored.data(), &node, sizeof node);
  const uint64_t sum = checksum_of_node(stored);
  std::memcpy(&stored[sizeof node], &sum, sizeof sum);
  return write_page(claim, view_of_page(stored));
}

Result<> PageFile::note_outcome(const Result<>& written) {
  const std::lock_guard lock(mutex_);
  has_unsynced_writes_ = true;
  if (health_) health_ = written;
  return health_;
}

Result<> PageFile::health() {
  const std::lock_guard lock(mutex_);
  return health_;
}

// The log shares the disk, and its syncs would wait behind one that had tens of megabytes to write.
void PageFile::push_in_slices(File& file) {
  constexpr size_t kSlotsPerSlice = 32;
  std::vector<uint32_t> slots;
  {
    const std::lock_guard lock(mutex_);
    slots.swap(unpushed_);
  }
  std::sort(slots.begin(), slots.end());
  for (size_t first = 0; first + kSlotsPerSlice <= slots.size(); first += kSlotsPerSlice) {
    const uint64_t begin = offset_of_slot(slots[first]);
    const uint64_t end = offset_of_slot(slots[first + kSlotsPerSlice - 1] + uint64_t{1});
    if (const Result<> pushed = file.push(begin, end - begin); !pushed)
      std::ignore = note_outcome(pushed);
  }
}

Result<> PageFile::sync() {
  const std::lock_guard syncing(sync_mutex_);
  std::shared_ptr<File> file;
  if (const std::lock_guard lock(mutex_); std::exchange(has_unsynced_writes_, false)) file = file_;
  if (!file) return health();
  push_in_slices(*file);
  push_in_slices(*file);  // What was written meanwhile.
  if (const Result<> synced = file->sync(); !synced) return note_outcome(synced);
  return health();
}

uint64_t PageFile::size() {
  const std::lock_guard lock(mutex_);
  return offset_of_slot(is_used_.size());
}

// Collecting.

PageFile::Usage PageFile::usage() {
  const std::lock_guard lock(mutex_);
  return {offset_of_slot(is_used_.size() - free_slots_), offset_of_slot(slots_written_),
          is_collecting_};
}

void PageFile::make_collection_due() {
  const std::lock_guard lock(mutex_);
  writes_until_collection_ = 0;
}

bool PageFile::begin_collection_if_due() {
  const std::lock_guard lock(mutex_);
  const auto is_stale = [this](const std::weak_ptr<Claim>& each) {
    const auto claim = each.lock();
    return claim && claim->mended_nodes != mended_nodes_;
  };
  if (!file_ || is_collecting_ || writes_until_collection_ > 0 ||
      std::ranges::any_of(claims_, is_stale)) {
    return false;
  }
  mended_before_collection_ = mended_nodes_;
  // A slot passes from a claim to a version, and collect() lists the versions after this.
  for (const std::weak_ptr<Claim>& each : claims_) {
    if (const auto claim = each.lock())
      std::ranges::copy(claim->slots, std::back_inserter(taken_while_collecting_));
  }
  return is_collecting_ = true;
}

void PageFile::collect() {
  std::vector<bool> reached(first_slot_, true);
  const bool is_whole = std::ranges::all_of(versions(), [&](const SharedVersion& version) {
    return mark(kRootPosition, version->root, reached).has_value();
  });
  const size_t live = std::count(reached.begin() + first_slot_, reached.end(), true);

  const std::lock_guard writing(write_mutex_);
  const std::lock_guard lock(mutex_);
  TERCET_CHECK(std::exchange(is_collecting_, false));
  const std::vector<uint32_t> taken = std::exchange(taken_while_collecting_, {});
  writes_until_collection_ = std::max(limits_.least_garbage, live / 8);
  if (!is_whole || mended_nodes_ != mended_before_collection_) return;
  TERCET_PROBE("cold pages: collected");
  for (const uint32_t slot : taken) set_slot_bit(reached, slot);
  reached.resize(std::max(reached.size(), is_used_.size()));
  is_used_ = std::move(reached);
  free_slots_ = std::count(is_used_.begin(), is_used_.end(), false);
  next_slot_ = first_slot_;
  std::erase_if(damage_, [this](const auto& item) {
    return item.first >= is_used_.size() || !is_used_[item.first];
  });
}

Result<> PageFile::mark(TreePosition at, const PageRef& ref, std::vector<bool>& reached) {
  if (ref.hash.is_zero() || (ref.slot < reached.size() && reached[ref.slot])) return {};
  set_slot_bit(reached, ref.slot);
  if (at.level == 0) return {};
  TreeNode node;
  TERCET_TRY(read_node(at, ref, node));
  for (uint32_t place = 0; place < kFanOut; ++place)
    TERCET_TRY(mark(at.child(place), node.child(place), reached));
  return {};
}

// Damage.

Result<std::unique_ptr<File>> PageFile::open_for_scrubbing() {
  TERCET_TRY(opened());
  const std::lock_guard writing(write_mutex_);
  if (is_closed_) return fail("its pages have been deleted");
  auto own = open_();
  TERCET_TRY(own);
  const Result<uint64_t> named = (*own)->identity(), in_use = file_->identity();
  if (!named || !in_use || *named == *in_use) return own;

  PageBytes page;
  for (uint64_t offset = 0; offset < size(); offset += kPageSize) {
    if (file_->read(offset, page))
      TERCET_TRY(note_outcome((*own)->write(offset, view_of_page(page))));
  }
  TERCET_TRY(note_outcome((*own)->sync()));
  std::shared_ptr<File> copy = std::move(*own);
  {
    const std::lock_guard lock(mutex_);
    ++damage_found_;
    std::swap(file_, copy);
  }
  return open_();
}

bool PageFile::scrub(File& own, std::vector<Damage> suspects) {
  bool are_sound = true;
  std::sort(suspects.begin(), suspects.end(),
            [](const Damage& one, const Damage& other) { return one.ref.slot < other.ref.slot; });
  for (std::span<const Damage> rest = suspects; !rest.empty();) {
    const uint32_t first = rest.front().ref.slot;
    size_t count = 1;
    while (count < rest.size() && rest[count].ref.slot == first + count) ++count;
    std::vector<PageBytes> stored(count);
    const bool is_read = own.reread(offset_of_slot(first),
                                    {reinterpret_cast<char*>(stored.data()), count * kPageSize})
                             .has_value();
    for (const Damage& suspect : rest.first(count)) {
      PageBytes& page = stored[suspect.ref.slot - first];
      if (is_read && is_sound(suspect.at, suspect.ref.hash, page)) continue;
      note_damage(suspect.at, suspect.ref);
      are_sound &= read_slot(suspect.at, suspect.ref, page) && rewrite(suspect, page);
    }
    rest = rest.subspan(count);
  }
  return are_sound;
}

void PageFile::note_damage(TreePosition at, const PageRef& ref) {
  TERCET_PROBE("cold pages: found damage");
  const std::lock_guard lock(mutex_);
  if (damage_.size() < kMostDamageListed && damage_.try_emplace(ref.slot, Damage{at, ref}).second)
    ++damage_found_;
}

std::vector<PageFile::Damage> PageFile::damage() {
  const std::lock_guard lock(mutex_);
  std::vector<Damage> all;
  for (const auto& [slot, damage] : damage_) all.push_back(damage);
  return all;
}

uint64_t PageFile::damage_found() {
  const std::lock_guard lock(mutex_);
  return damage_found_;
}

Result<> PageFile::put_back(const Damage& damage, const PageRef& sound) {
  TERCET_CHECK(sound.hash == damage.ref.hash);
  PageBytes stored;
  TERCET_TRY(read_slot(damage.at, sound, stored));
  return rewrite(damage, stored);
}

// A slot that has been collected meanwhile is no longer listed.
Result<> PageFile::rewrite(const Damage& damage, const PageBytes& content) {
  const std::lock_guard writing(write_mutex_);
  if (const std::lock_guard lock(mutex_); is_closed_ || !damage_.contains(damage.ref.slot) ||
                                          damage_.at(damage.ref.slot).ref != damage.ref) {
    return {};
  }
  TERCET_TRY(note_outcome(file_->write(offset_of_slot(damage.ref.slot), view_of_page(content))));
  TERCET_PROBE("cold pages: mended one");
  const std::lock_guard lock(mutex_);
  damage_.erase(damage.ref.slot);
  if (damage.at.level > 0) ++mended_nodes_;
  return {};
}

}  // namespace tercet::cold
