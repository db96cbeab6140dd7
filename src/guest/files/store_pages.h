// The store's file, as numbered pages, for the length of one call. Changes are made to copies, and
// reach the file together or not at all.
//
// The file is the tenant's, who may have written anything to it. So a page that is out of range
// or makes no sense sets an error, which stays, and the caller goes on with zeros and checks once.
//
// What a tenant deletes must not stay readable in the file. A freed page first joins the list that
// page 0's header begins. The flush then overwrites it with zeros, and moves it to a second list.
// One flush changes at most kMostChanged pages, so it leaves the rest to later ones.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "common/base/fields.h"
#include "common/base/format.h"
#include "guest/files/file_system.h"

namespace tercet::files {

using PageId = uint32_t;

// Of a number or a struct that begins at `offset`. It is zero if it does not lie within `bytes`.
template <class T>
T load_at(ByteView bytes, size_t offset) {
  T value{};
  if (offset <= bytes.size() && sizeof value <= bytes.size() - offset) {
    std::memcpy(&value, bytes.data() + offset, sizeof value);
  }
  return value;
}

template <class T>
ByteView bytes_of(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Names a state of the store's keys, by the last commit that changed them. It lies in page 0.
struct CommitMark {
  uint64_t number = 0;
  Timestamp time = 0;  // It tells a commit from another of that number, which was undone.

  bool operator==(const CommitMark&) const = default;
  TERCET_FIELDS(number, time)
};

class StorePages {
 public:
  static constexpr ByteView kFileName = "tercet.store";
  // It bounds the time of a commit, whatever the file holds.
  static constexpr size_t kMostChanged = 4096;

  // A list of pages, each of which begins with the number of the next. The free pages are one too,
  // so a chain of any length is freed by changing its last page.
  struct Chain {
    uint32_t size;  // In bytes.
    PageId first;
    PageId last;
  };

  // Nothing else may change `files` while this object lives.
  StorePages(FileSystem& files, Format format);

  // The root of the tree, or 0 if there is none yet.
  PageId& root() { return header_.root; }
  PageId& agenda_root() { return header_.agenda_root; }
  // The bytes of page 0 that follow its header, which are the Agenda's. A change to them is flushed
  // only if a page has changed too.
  ByteView agenda_notes() const { return new_notes_ ? ByteView(*new_notes_) : notes_; }
  void set_agenda_notes(ByteView notes) { new_notes_ = notes; }

  // Before any change. Keys that an earlier format wrote have the number 0, and the time at which
  // their file was last changed. The next flush records that, since it changes the file again.
  CommitMark mark() const;
  void set_mark(CommitMark mark) { new_mark_ = mark; }

  // Both stay valid as long as this object does.
  ByteView read(PageId page);
  char* change(PageId page);
  // See ColdBlocks::prefetch().
  void prefetch(std::vector<PageId> pages);
  bool is_on_disk() const { return files_.nodes().is_on_disk(); }

  PageId allocate();
  void free(PageId page) { free(Chain{1, page, page}); }
  void free(Chain chain);
  Chain write_chain(ByteView bytes);
  Bytes read_chain(Chain chain);

  bool erases() const { return erases_; }
  bool exists() const { return pages_in_file_ > 0; }
  size_t changed_pages() const { return changed_.size(); }
  // Empty if there is no sound store, or its free pages have yet to be counted.
  std::optional<size_t> free_pages() const;
  // Those and the unused quota, before any change.
  size_t room() const { return files_.nodes().unused_blocks() + free_pages().value_or(0); }
  int64_t pages_taken() const { return pages_taken_; }

  // The last change to this object, if there is one.
  Outcome<> flush(Timestamp now);

  void set_error(Errno error) { error_ = error_.value_or(error); }
  Outcome<> check() const { return error_ ? refuse(*error_) : Outcome<>(); }
  void charge(uint64_t instructions) { files_.charge(instructions); }

 private:
  struct Page {
    explicit Page(ByteView content) { content.copy(bytes.data(), bytes.size()); }
    ByteView view() const { return {bytes.data(), bytes.size()}; }

    std::array<char, kBlockSize> bytes;
  };
  struct Header {
    std::array<char, 8> magic;
    PageId root;
    PageId first_free;
    // Format 3 kept no count, and left these zero. Its free pages lie at the end of the list, and
    // each commit counts some more of them.
    uint32_t counted_free;
    PageId first_uncounted;
    PageId agenda_root;
  };
  static constexpr std::array<char, 8> kMagic = {'T', 'e', 'r', 'c', 'e', 't', 'K', 'V'};
  static constexpr size_t kChainedBytes = kBlockSize - sizeof(PageId);

  static constexpr size_t kMostCountedAtOnce = 1024;
  // Beside as many as it has freed, so that what earlier commits left is erased in the end.
  static constexpr size_t kMostErasedForOthers = 8;
  static constexpr size_t kFirstErasedOffset = kBlockSize - sizeof(PageId);  // In page 0.
  static constexpr size_t kMarkOffset = kFirstErasedOffset - sizeof(CommitMark);
  static constexpr CommitMark kMarkOfDamage{0, 1};

  void count_more_free_pages();
  PageId take_free_page();
  void erase_freed_pages();
  bool takes_reserved_room() const;

  FileSystem& files_;
  const bool counts_free_pages_;
  const bool erases_;
  std::optional<NodeId> file_;
  Header header_{.magic = kMagic};  // It is page 0.
  PageId first_erased_ = 0;
  PageId first_erased_in_file_ = 0;
  ByteView notes_;
  std::optional<Bytes> new_notes_;
  CommitMark mark_;
  std::optional<CommitMark> new_mark_;
  PageId pages_in_file_ = 0;
  PageId end_ = 1;
  int64_t pages_taken_ = 0;  // Those allocated, less those freed.
  size_t pages_freed_ = 0;
  std::map<PageId, Page> changed_;
  std::optional<Errno> error_;
};

// Calls `read` with the store's pages. A host may ask at any moment, so it costs the guest nothing.
template <class Read>
auto inspect_store(FileSystem& files, const Read& read) {
  const uint64_t owed = files.take_cost();
  files.set_inspected(true);
  StorePages pages(files, Format::kSixth);
  auto result = std::invoke(read, pages);
  files.set_inspected(false);
  files.take_cost();
  files.charge(owed);
  return result;
}

}  // namespace tercet::files
