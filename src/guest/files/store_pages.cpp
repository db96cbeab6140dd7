#include "guest/files/store_pages.h"

#include <algorithm>

#include "common/base/format_rules.h"
#include "guest/files/costs.h"

namespace tercet::files {

StorePages::StorePages(FileSystem& files, Format format)
    : files_(files),
      counts_free_pages_(format_rules::manages_store_space(format)),
      erases_(format_rules::erases_freed_bytes(format)) {
  const Outcome<NodeId> file = files_.find({kRoot, kFileName}, /*follow_link=*/false);
  if (!file) return;
  const Inode node = files_.nodes().get(*file);
  if (node.type != NodeType::kFile || node.size % kBlockSize != 0) {
    set_error(kDamaged);
    return;
  }
  file_ = *file;
  if (node.size == 0) return;
  end_ = pages_in_file_ = node.size / kBlockSize;
  const ByteView first_page = files_.nodes().block(*file_, 0);
  header_ = load_at<Header>(first_page, 0);
  notes_ = first_page.substr(sizeof header_);
  if (erases_)
    first_erased_ = first_erased_in_file_ = load_at<PageId>(first_page, kFirstErasedOffset);
  if (header_.magic != kMagic) set_error(kDamaged);
  if (counts_free_pages_ && header_.counted_free == 0) header_.first_uncounted = header_.first_free;
  mark_ = load_at<CommitMark>(first_page, kMarkOffset);
  if (mark_ == CommitMark{} && header_.root != 0 && format_rules::has_feeds(format))
    new_mark_ = mark_ = {0, std::max(node.modified, kMarkOfDamage.time + 1)};
}

CommitMark StorePages::mark() const { return error_ == kDamaged ? kMarkOfDamage : mark_; }

std::optional<size_t> StorePages::free_pages() const {
  if (error_ || pages_in_file_ == 0 || header_.first_uncounted != 0) return std::nullopt;
  return std::min(header_.counted_free, pages_in_file_);
}

void StorePages::count_more_free_pages() {
  for (size_t count = 0; count < kMostCountedAtOnce && header_.first_uncounted != 0; ++count) {
    header_.first_uncounted = load_at<PageId>(read(header_.first_uncounted), 0);
    ++header_.counted_free;
  }
}

ByteView StorePages::read(PageId page) {
  static constexpr std::array<char, kBlockSize> kZeros{};
  if (page == 0 || page >= end_) set_error(kDamaged);
  if (const auto found = changed_.find(page); found != changed_.end()) {
    charge(cost::kBlock);
    return found->second.view();
  }
  return page < pages_in_file_ ? files_.nodes().block(*file_, page) : bytes_of(kZeros);
}

void StorePages::prefetch(std::vector<PageId> pages) {
  std::erase_if(pages, [this](PageId page) { return page >= pages_in_file_; });
  if (!pages.empty()) files_.nodes().prefetch(*file_, pages);
}

char* StorePages::change(PageId page) {
  const ByteView before = read(page);
  const auto [copy, is_new] = changed_.try_emplace(page, before);
  if (changed_.size() > kMostChanged) set_error(kTooBig);
  if (is_new) charge(cost::kChangedPage);
  return copy->second.bytes.data();
}

PageId StorePages::allocate() {
  ++pages_taken_;
  if (header_.first_free != 0) return take_free_page();
  const PageId page = first_erased_;
  if (page == 0) return end_++;
  first_erased_ = load_at<PageId>(read(page), 0);
  --header_.counted_free;
  return page;
}

PageId StorePages::take_free_page() {
  const PageId page = header_.first_free;
  header_.first_free = load_at<PageId>(read(page), 0);
  if (!counts_free_pages_) return page;
  if (page == header_.first_uncounted) {
    header_.first_uncounted = header_.first_free;
  } else {
    --header_.counted_free;
  }
  return page;
}

void StorePages::free(Chain chain) {
  std::ranges::copy(bytes_of(header_.first_free), change(chain.last));
  header_.first_free = chain.first;
  const uint32_t pages = (chain.size + kChainedBytes - 1) / kChainedBytes;
  pages_taken_ -= pages;
  pages_freed_ += pages;
  if (counts_free_pages_) header_.counted_free += pages;
}

void StorePages::erase_freed_pages() {
  for (size_t left = pages_freed_ + kMostErasedForOthers;
       left > 0 && header_.first_free != 0 && changed_.size() < kMostChanged && !error_; --left) {
    const PageId page = take_free_page();
    char* const bytes = change(page);
    std::fill_n(bytes, kBlockSize, 0);
    std::ranges::copy(bytes_of(std::exchange(first_erased_, page)), bytes);
    ++header_.counted_free;
  }
}

StorePages::Chain StorePages::write_chain(ByteView bytes) {
  const PageId first = allocate();
  for (Chain chain{static_cast<uint32_t>(bytes.size()), first, first};;) {
    char* const page = change(chain.last);
    if (erases_) std::fill_n(page, kBlockSize, 0);
    bytes.remove_prefix(bytes.copy(page + sizeof(PageId), kChainedBytes));
    if (bytes.empty()) return chain;
    chain.last = allocate();
    std::ranges::copy(bytes_of(chain.last), page);
  }
}

Bytes StorePages::read_chain(Chain chain) {
  Bytes bytes;
  for (PageId next = chain.first; bytes.size() < chain.size && !error_;) {
    const ByteView page = read(next);
    charge(cost::kCopiedPage);
    bytes += page.substr(sizeof(PageId), chain.size - bytes.size());
    next = load_at<PageId>(page, 0);
  }
  return bytes;
}

bool StorePages::takes_reserved_room() const {
  const NodeTable& nodes = files_.nodes();
  if (nodes.kept_free() == 0 || pages_taken_ <= 0) return false;
  return nodes.unused_blocks() + header_.counted_free < nodes.kept_free() + (end_ - pages_in_file_);
}

Outcome<> StorePages::flush(Timestamp now) {
  if (counts_free_pages_ && !changed_.empty()) count_more_free_pages();
  if (erases_ && !changed_.empty()) erase_freed_pages();
  TERCET_TRY(check());
  if (changed_.empty()) return {};
  if (takes_reserved_room()) return refuse(kNoSpace);
  const Outcome<NodeId> file =
      file_ ? *file_ : files_.open({kRoot, kFileName}, {.create = true, .write = true}, now);
  TERCET_TRY(file);
  NodeTable& nodes = files_.nodes();
  // A file takes its quota as it grows, so nothing can fail after this.
  TERCET_TRY(nodes.resize_within_quota(*file, uint64_t{end_} * kBlockSize, now));
  nodes.write(*file, 0, bytes_of(header_));
  if (new_mark_) {
    // It has just paid for that page, and a guest with no feed pays no more.
    const uint64_t owed = files_.take_cost();
    nodes.write(*file, kMarkOffset, bytes_of(*new_mark_));
    files_.take_cost();
    charge(owed);
  }
  if (new_notes_) nodes.write(*file, sizeof header_, *new_notes_);
  if (first_erased_ != first_erased_in_file_)
    nodes.write(*file, kFirstErasedOffset, bytes_of(first_erased_));
  for (const auto& [page, copy] : changed_) {
    nodes.write(*file, uint64_t{page} * kBlockSize, copy.view());
  }
  return {};
}

}  // namespace tercet::files
