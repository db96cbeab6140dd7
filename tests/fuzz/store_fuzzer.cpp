// Transactions on a guest's key-value store, between which the tenant writes to the store's file.
//
// Until the file is first damaged, the store must answer as a map does. Afterwards it may answer
// anything, but no call may harm the host, and a commit that fails must leave the file as it was.
// Throughout, a second replica makes the same calls and mounts its files anew for each, as one that
// was restored from a snapshot has. Its answers, its charges and its file must be the same.
#include <fuzzer/FuzzedDataProvider.h>

#include <map>

#include "common/base/check.h"
#include "guest/files/transaction.h"

namespace tercet::files {
namespace {

constexpr uint32_t kQuotaMib = 1;
constexpr size_t kMostSteps = 40;

class Replica {
 public:
  void mount() { files_ = FileSystem::mount(*memory_, kQuotaMib, {}).value(); }

  // What the call gave, and what it cost.
  template <class Call>
  std::pair<Outcome<Bytes>, uint64_t> transact(ByteView writes, Call call) {
    files_->take_cost();
    Transaction transaction(*files_, writes, Format::kFourth);
    return {call(transaction), files_->take_cost()};
  }

  Bytes read_file() {
    const NodeId id = file();
    Bytes bytes(files_->nodes().get(id).size, '\0');
    files_->nodes().read(id, 0, bytes);
    return bytes;
  }
  void write_file(size_t offset, ByteView bytes) { files_->nodes().write(file(), offset, bytes); }
  void resize_file(size_t size) { TERCET_CHECK(files_->nodes().resize(file(), size, 0)); }

 private:
  NodeId file() {
    return files_->open({kRoot, StorePages::kFileName}, {.create = true}, 0).value();
  }

  std::unique_ptr<memory::PagedMemory> memory_ =
      memory::PagedMemory::reserve(Volume::memory_for(kQuotaMib), 0, memory::PageHasher(""))
          .value();
  std::unique_ptr<FileSystem> files_ = FileSystem::mount(*memory_, kQuotaMib, {}).value();
};

class Trial {
 public:
  Trial(const uint8_t* data, size_t size) : input_(data, size) {}

  void run() {
    for (size_t step = 0; step < kMostSteps && input_.remaining_bytes() > 0; ++step) {
      (this->*input_.PickValueInArray({&Trial::write, &Trial::write, &Trial::commit, &Trial::commit,
                                       &Trial::get, &Trial::seek, &Trial::damage}))();
    }
  }

 private:
  using Model = std::map<Bytes, Bytes>;

  size_t up_to(size_t most) { return input_.ConsumeIntegralInRange<size_t>(0, most); }

  // Long keys make a deep tree of few keys.
  static Bytes key_of(size_t number, size_t size) {
    Bytes key{static_cast<char>(number >> 8), static_cast<char>(number)};
    key.resize(size, 'k');
    return key;
  }
  size_t draw_key_size() { return input_.PickValueInArray<size_t>({StoreTree::kMaxKey, 2, 0, 90}); }
  Bytes draw_key() {
    const size_t number = up_to(255);
    return key_of(number, draw_key_size());
  }

  // Of a run of keys, so that a short input can fill and empty whole branches.
  void write() {
    const size_t first = up_to(255), count = 1 + up_to(99), key_size = draw_key_size();
    const bool deletes = input_.ConsumeBool();
    const size_t sizes[] = {0, 12, up_to(1500), 1500, 1501, 4092, 4093, 9000};
    const Bytes value(deletes ? 0 : input_.PickValueInArray(sizes), static_cast<char>(up_to(255)));
    const Transaction::WriteHeader header{
        static_cast<uint32_t>(key_size),
        deletes ? Transaction::kDeletion : static_cast<uint32_t>(value.size())};
    if (write_count_ + count > Transaction::kMaxWrites ||
        writes_.size() + count * (key_size + value.size()) > Transaction::kMaxBytes) {
      return;
    }
    write_count_ += count;
    for (size_t number = first; number < first + count; ++number) {
      const Bytes key = key_of(number, key_size);
      writes_.append(bytes_of(header)).append(key).append(value);
      pending_.erase(key);
      if (!deletes) pending_.emplace(key, value);
    }
  }

  template <class Call>
  Outcome<Bytes> on_both(Call call) {
    restored_.mount();
    const auto result = running_.transact(writes_, call);
    TERCET_CHECK(result == restored_.transact(writes_, call));
    return result.first;
  }

  void commit() {
    const Bytes before = running_.read_file();
    TERCET_CHECK(before == restored_.read_file());
    const Outcome<Bytes> outcome =
        on_both([](Transaction& open) { return open.commit(0).map([] { return Bytes(); }); });
    if (outcome) {
      committed_ = pending_;
    } else {
      TERCET_CHECK(is_damaged_ || outcome.error() == kNoSpace);
      TERCET_CHECK(running_.read_file() == before);
      pending_ = committed_;
    }
    writes_.clear();
    write_count_ = 0;
  }

  void get() {
    const Bytes key = draw_key();
    const Outcome<Bytes> value = on_both([&](Transaction& open) { return open.get(key); });
    TERCET_CHECK(value.value_or("").size() <= StoreTree::kMaxValue);
    const auto found = pending_.find(key);
    TERCET_CHECK(is_damaged_ ||
                 (found == pending_.end() ? value == refuse(kNoEntry) : value == found->second));
  }

  // The SDKs' loops over keys rely on these bounds, whatever the file holds.
  void seek() {
    const Bytes from = draw_key();
    const Outcome<Bytes> key = on_both([&](Transaction& open) { return open.seek(from); });
    TERCET_CHECK(!key || (*key >= from && key->size() <= StoreTree::kMaxKey));
    const auto next = pending_.lower_bound(from);
    TERCET_CHECK(is_damaged_ ||
                 (next == pending_.end() ? key == refuse(kNoEntry) : key == next->first));
  }

  void damage() {
    is_damaged_ = true;
    const Bytes file = running_.read_file();
    const size_t pages = file.size() / kBlockSize;
    if (pages == 0 || up_to(15) == 15) {
      const size_t size = up_to(255) * kBlockSize + input_.ConsumeBool();
      for (Replica* replica : {&running_, &restored_}) replica->resize_file(size);
      return;
    }
    const size_t page = up_to(pages - 1) * kBlockSize;
    const size_t place = draw_place(ByteView(file).substr(page, kBlockSize));
    Bytes bytes(bytes_of(static_cast<PageId>(up_to(pages))));
    if (input_.ConsumeBool()) bytes = input_.ConsumeBytesAsString(1 + up_to(15));
    if (up_to(7) == 7) bytes = file.substr(up_to(pages - 1) * kBlockSize + place);
    bytes.resize(std::min(bytes.size(), kBlockSize - place));
    for (Replica* replica : {&running_, &restored_}) replica->write_file(page + place, bytes);
  }

  // Mostly where numbers of pages are: at a page's start, and just after the key of a cell.
  size_t draw_place(ByteView page) {
    const size_t after_a_key = load_at<uint16_t>(page, 4 + 4 * up_to(7));
    const size_t places[] = {up_to(31), up_to(kBlockSize), after_a_key, after_a_key + up_to(12)};
    return input_.PickValueInArray(places) % kBlockSize;
  }

  FuzzedDataProvider input_;
  Replica running_, restored_;
  Bytes writes_;  // Of the open transaction.
  size_t write_count_ = 0;
  Model committed_, pending_;
  bool is_damaged_ = false;
};

}  // namespace
}  // namespace tercet::files

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tercet::files::Trial(data, size).run();
  return 0;
}
