#include "guest/files/transaction.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "guest/files/store_reserve.h"

namespace tercet::files {
namespace {

constexpr size_t kMebibyte = 1 << 20;

Bytes put(ByteView key, ByteView value) {
  const Transaction::WriteHeader header{static_cast<uint32_t>(key.size()),
                                        static_cast<uint32_t>(value.size())};
  return Bytes(bytes_of(header)).append(key).append(value);
}

Bytes erase(ByteView key) {
  const Transaction::WriteHeader header{static_cast<uint32_t>(key.size()), Transaction::kDeletion};
  return Bytes(bytes_of(header)).append(key);
}

class KeyValues : public testing::Test {
 protected:
  using Model = std::map<Bytes, Bytes>;
  static constexpr uint32_t kLargestQuotaMib = 64;

  void mount(uint32_t quota_mib) { files_ = FileSystem::mount(*memory_, quota_mib, {}).value(); }
  Outcome<> commit(ByteView writes) { return Transaction(*files_, writes, format_).commit(0); }
  Outcome<Bytes> get(ByteView key, ByteView writes = "") {
    return Transaction(*files_, writes, format_).get(key);
  }
  Outcome<Bytes> seek(ByteView from, ByteView writes = "") {
    return Transaction(*files_, writes, format_).seek(from);
  }
  Model contents() {
    Model found;
    for (auto key = seek(""); key; key = seek(*key + '\0')) found[*key] = get(*key).value();
    return found;
  }
  NodeId file() {
    return files_->open({kRoot, StorePages::kFileName}, {.create = true}, 0).value();
  }
  size_t file_size() { return files_->nodes().get(file()).size; }
  size_t count_changed_pages() {
    Delta delta;
    memory_->commit(delta);
    return delta.pages.size();
  }

  size_t below(size_t limit) { return random_() % limit; }
  // Long keys make a deep tree of few keys.
  Bytes random_key() {
    const size_t number = below(1500);
    return fmt::format("{:\xff<{}}", number,
                       number % 3 == 0 ? 1 : StoreTree::kMaxKey - number % 99);
  }
  Bytes random_value() {
    const size_t sizes[] = {0, 8, 8, below(100), 1499 + below(3), 4091 + below(3), below(20'000)};
    Bytes value(sizes[below(std::size(sizes))], '\0');
    for (size_t at = 0; at < value.size(); at += 97) value[at] = static_cast<char>(random_());
    return value;
  }
  Bytes random_writes(Model& model, size_t deletions_in_ten) {
    Bytes writes;
    for (size_t count = below(40); count > 0; --count) {
      Bytes key = random_key();
      if (below(10) >= deletions_in_ten) {
        writes += put(key, model[key] = random_value());
        continue;
      }
      if (const auto near = model.lower_bound(key); near != model.end()) key = near->first;
      model.erase(key);
      writes += erase(key);
    }
    return writes;
  }

  // Returns the keys that fitted.
  std::vector<Bytes> fill_with_payments(ByteView prefix) {
    for (std::vector<Bytes> keys;;) {
      const Bytes key = fmt::format("{}/{:08x}{}", prefix, random_(), keys.size());
      if (!commit(put(key, Bytes(300, 'v')))) return keys;
      keys.push_back(key);
    }
  }
  std::optional<size_t> counted_free_pages() {
    return StorePages(*files_, Format::kSixth).free_pages();
  }
  size_t length_of_free_list() {
    size_t length = 0;
    for (const size_t head : {size_t{12}, kBlockSize - sizeof(PageId)}) {
      for (auto page = load_at<PageId>(files_->nodes().block(file(), 0), head); page != 0; ++length)
        page = load_at<PageId>(files_->nodes().block(file(), page), 0);
    }
    return length;
  }
  Bytes whole_file() {
    Bytes bytes;
    for (size_t page = 0; page < file_size() / kBlockSize; ++page)
      bytes += files_->nodes().block(file(), page);
    return bytes;
  }

  Format format_ = Format::kSixth;
  std::mt19937 random_{static_cast<uint32_t>(testing::UnitTest::GetInstance()->random_seed())};
  std::unique_ptr<memory::PagedMemory> memory_ =
      memory::PagedMemory::reserve(Volume::memory_for(kLargestQuotaMib), 0, memory::PageHasher(""))
          .value();
  std::unique_ptr<FileSystem> files_ = FileSystem::mount(*memory_, kLargestQuotaMib, {}).value();
};

TEST_F(KeyValues, TakeNoMemoryUntilThereAreSome) {
  EXPECT_EQ(get("a"), refuse(kNoEntry));
  EXPECT_EQ(seek(""), refuse(kNoEntry));
  EXPECT_TRUE(commit(erase("a")));
  EXPECT_EQ(memory_->size(), 0);
}

TEST_F(KeyValues, AreScannedInOrderWithTheTransactionsOwnWrites) {
  Model model;
  size_t scans = 0, values = 0;
  for (int round = 0; round < 60; ++round) {
    const Bytes writes = random_writes(model, 3);
    const size_t room = 520 + below(4000);
    Bytes from;
    for (auto wanted = model.begin(); wanted != model.end(); ++scans) {
      const Bytes list = Transaction(*files_, writes, format_).scan(from, room).value();
      ASSERT_TRUE(!list.empty() && list.size() <= room);
      for (ByteView rest = list; !rest.empty(); from = wanted++->first + '\0') {
        ASSERT_NE(wanted, model.end());
        const bool has_value = !rest.starts_with(erase(wanted->first));
        const Bytes entry = has_value ? put(wanted->first, wanted->second) : erase(wanted->first);
        ASSERT_TRUE(rest.starts_with(entry));
        rest.remove_prefix(entry.size());
        values += has_value ? 1 : 0;
      }
    }
    ASSERT_EQ(Transaction(*files_, writes, format_).scan(from, room), refuse(kNoEntry));
    ASSERT_TRUE(commit(writes));
  }
  EXPECT_GT(values, scans);
}

TEST_F(KeyValues, AreThoseOfAMapAsItGrowsAndShrinksToNothing) {
  Model model;
  for (const size_t deletions_in_ten : {1, 5, 10, 2, 9}) {
    for (int round = 0; round < 120; ++round) {
      const Bytes writes = random_writes(model, deletions_in_ten);
      for (int read = 0; read < 10; ++read) {
        const Bytes key = random_key();
        const auto next = model.lower_bound(key);
        ASSERT_EQ(seek(key, writes),
                  next == model.end() ? refuse(kNoEntry) : Outcome<Bytes>(next->first));
        ASSERT_EQ(get(key, writes),
                  model.contains(key) ? Outcome<Bytes>(model[key]) : refuse(kNoEntry));
      }
      ASSERT_TRUE(commit(writes));
    }
    mount(kLargestQuotaMib);
    ASSERT_TRUE(contents() == model);
    ASSERT_EQ(counted_free_pages(), length_of_free_list());
  }
}

TEST_F(KeyValues, ThatAreDeletedOrReplacedCannotBeReadInTheFile) {
  // Each key and value is made of a label, so any piece of one gives its number away.
  const auto label = [](size_t number, size_t size) {
    Bytes text;
    while (text.size() < size) text += fmt::format("<<{:06}>>", number);
    return text;
  };
  std::map<size_t, size_t> live;  // From the label of a key to that of its value.
  size_t next_value = 1000;
  for (const size_t deletions_in_ten : {1, 5, 9, 2, 10}) {
    for (int round = 0; round < 60; ++round) {
      Bytes writes;
      for (size_t count = below(60); count > 0; --count) {
        const size_t key = below(1000), sizes[] = {10, 200, 1400, 1600, 9000};
        const bool deletes = below(10) < deletions_in_ten;
        const Bytes name = label(key, 1).append(key % 400, '.');
        writes +=
            deletes ? erase(name) : put(name, label(live[key] = ++next_value, sizes[below(5)]));
        if (deletes) live.erase(key);
      }
      ASSERT_TRUE(commit(writes));
      std::set<size_t> wanted, readable;
      for (const auto& [key, value] : live) wanted.insert({key, value});
      const Bytes bytes = whole_file();
      for (size_t at = 0; (at = bytes.find("<<0", at)) != Bytes::npos; ++at) {
        if (at + 10 <= bytes.size() && bytes.compare(at + 8, 2, ">>") == 0)
          readable.insert(std::stoul(bytes.substr(at + 2, 6)));
      }
      ASSERT_EQ(readable, wanted);
    }
  }
}

TEST_F(KeyValues, ThatAreTooManyToEraseAtOnceAreErasedByLaterCommits) {
  Bytes purge;
  for (char key = 'a'; key < 'a' + 17; ++key) {
    ASSERT_TRUE(commit(put({&key, 1}, Bytes(kMebibyte, 'x'))));
    purge += erase({&key, 1});
  }
  ASSERT_TRUE(commit(purge));
  EXPECT_TRUE(whole_file().find("xxxx") != Bytes::npos);
  for (int later = 0; later < 40; ++later) ASSERT_TRUE(commit(put("count", "1")));
  EXPECT_FALSE(whole_file().find("xxxx") != Bytes::npos);
  EXPECT_EQ(counted_free_pages(), length_of_free_list());
}

TEST_F(KeyValues, ThatFormat5FreedAreErasedByLaterCommits) {
  format_ = Format::kFifth;
  ASSERT_TRUE(commit(put("a", Bytes(60'000, 'x'))));
  ASSERT_TRUE(commit(erase("a")));
  EXPECT_TRUE(whole_file().find("xxxx") != Bytes::npos);
  format_ = Format::kSixth;
  for (int later = 0; later < 2; ++later) ASSERT_TRUE(commit(put("count", "1")));
  EXPECT_FALSE(whole_file().find("xxxx") != Bytes::npos);
  EXPECT_EQ(counted_free_pages(), length_of_free_list());
}

TEST_F(KeyValues, ThatArePurgedOrShortenedMakeRoomForOthersElsewhere) {
  mount(8);
  for (const ByteView way : {"ascending", "descending", "scattered", "shortened"}) {
    ASSERT_TRUE(files_->nodes().resize(file(), 0, 0));
    std::vector<Bytes> purged = fill_with_payments("2026");
    EXPECT_EQ(measure_fill(*files_).store_is_full, true);
    purged.resize(purged.size() * 3 / 4);
    if (way == "ascending") std::ranges::sort(purged);
    if (way == "descending") std::ranges::sort(purged, std::greater());
    for (const Bytes& key : purged)
      ASSERT_TRUE(commit(way == "shortened" ? put(key, "") : erase(key)));
    EXPECT_LT(measure_fill(*files_).used_percent, 50) << way;
    EXPECT_GT(fill_with_payments("2027").size(), purged.size() * 3 / 4) << way;
  }
}

TEST_F(KeyValues, HaveRoomForEveryCallThatLeftBeforeTheFirstCommit) {
  mount(8);
  StoreReserve reserve;
  uint64_t calls = 0;
  while (calls < 12'000 && reserve.allows_call(*files_)) reserve.on_call(*files_, ++calls);
  EXPECT_GT(calls, 1000);
  for (uint64_t call = 1; call <= calls; ++call)
    ASSERT_TRUE(commit(put(std::to_string(call), Bytes(1000, 'v'))));
}

TEST_F(KeyValues, OfTheThirdFormatAreKeptAndTheirFreePagesAreCountedOverSomeCommits) {
  format_ = Format::kThird;
  Model model;
  for (int round = 0; round < 200; ++round) ASSERT_TRUE(commit(random_writes(model, round / 30)));
  for (char key = 'a'; key < 'k'; ++key) ASSERT_TRUE(commit(put({&key, 1}, Bytes(kMebibyte, 'v'))));
  for (char key = 'a'; key < 'k'; ++key) ASSERT_TRUE(commit(erase({&key, 1})));
  mount(file_size() / kMebibyte + 1);
  EXPECT_EQ(counted_free_pages(), std::nullopt);

  format_ = Format::kFourth;
  for (int round = 0; round < 100; ++round) {
    ASSERT_FALSE(is_store_full(*files_));
    ASSERT_TRUE(commit(random_writes(model, 7)));
  }
  EXPECT_EQ(counted_free_pages(), length_of_free_list());
  EXPECT_TRUE(contents() == model);
}

// The two numbers are what the release of that format gives.
TEST_F(KeyValues, OfTheThirdFormatKeepTheirCostsAndBytes) {
  format_ = Format::kThird;
  random_.seed(1);
  files_->take_cost();
  for (uint32_t step = 0; step < 20'000; ++step) {
    const Bytes key = std::to_string(below(3000));
    ASSERT_TRUE(commit(below(20'000) < step ? erase(key) : put(key, Bytes(step % 1700, 'v'))));
  }
  EXPECT_EQ(files_->take_cost(), 201496195);
  Bytes bytes(file_size(), '\0');
  files_->nodes().read(file(), 0, bytes);
  EXPECT_EQ(memory::PageHasher("").bytes(bytes).low, 17307816740000081392U);
}

TEST_F(KeyValues, ThatPassThroughAQueueLeaveNoPageBehind) {
  const auto key = [](int number) { return fmt::format("{:0500}", number); };
  size_t settled_size = 0;
  for (int number = 0; number < 5000; ++number) {
    ASSERT_TRUE(commit(put(key(number), Bytes(5000, 'v')) + erase(key(number - 200))));
    if (number == 1000) settled_size = file_size();
  }
  EXPECT_LE(file_size(), settled_size + 4 * kBlockSize);
}

TEST_F(KeyValues, ThatDoNotFitChangeNoPageUntilOthersAreDeleted) {
  mount(1);
  const auto both = [](int number) {
    return put("count", std::to_string(number)) + put(fmt::format("k{}", number), Bytes(9000, 'v'));
  };
  int count = 0;
  while (commit(both(count + 1))) ++count;
  count_changed_pages();
  EXPECT_EQ(commit(both(count + 1)), refuse(kNoSpace));
  EXPECT_EQ(count_changed_pages(), 0);
  EXPECT_EQ(get("count"), std::to_string(count));
  EXPECT_TRUE(commit(both(count + 1) + erase("k9")));
}

TEST_F(KeyValues, HaveTheLimitsThatAreDocumented) {
  const Bytes longest(512, 'k'), largest(kMebibyte, 'v');
  Bytes most;
  for (int number = 0; number < 1000; ++number)
    most += put(fmt::format("{:512}", number), Bytes(1585, 'v'));
  const Bytes heaviest = put(longest, largest) + put("", Bytes(kMebibyte - 512, 'v'));
  for (const Bytes& writes :
       {put(longest + 'k', ""), put("a", largest + 'v'), most + erase(""), heaviest + erase("a")}) {
    EXPECT_EQ(get("a", writes), refuse(kTooBig));
    EXPECT_EQ(commit(writes), refuse(kTooBig));
  }
  EXPECT_EQ(commit(put("a", "b") + "rest"), refuse(kInvalid));
  EXPECT_EQ(memory_->size(), 0);
  EXPECT_TRUE(commit(most));
  EXPECT_TRUE(commit(heaviest));
  EXPECT_TRUE(get(longest) == largest);
  EXPECT_EQ(contents().size(), 1002);
}

TEST_F(KeyValues, AreNeverWrittenOverAFileThatIsNotAStore) {
  ASSERT_TRUE(files_->nodes().resize(file(), kBlockSize, 0));
  files_->nodes().write(file(), 0, "something else");
  EXPECT_EQ(get("a"), refuse(kDamaged));
  EXPECT_EQ(commit(put("a", "b")), refuse(kDamaged));
}

// What a commit is charged follows the time for which it keeps a thread from other guests.
TEST_F(KeyValues, OfTheLeastSizeAreNoDearerToChangeThanOrdinaryOnes) {
  const auto cost_of_scattered_writes = [&](size_t value_size) {
    const auto write = [&](uint32_t number) {
      return put(Bytes(bytes_of(number * 2654435761u).substr(1)), Bytes(value_size, 'v'));
    };
    EXPECT_TRUE(files_->nodes().resize(file(), 0, 0));
    for (uint32_t round = 0; round < 20; ++round) {
      Bytes writes;
      for (uint32_t number = 0; number < 1000; ++number) writes += write(1000 * round + number);
      files_->take_cost();
      EXPECT_TRUE(commit(writes));
    }
    return files_->take_cost();
  };
  EXPECT_LE(cost_of_scattered_writes(0), cost_of_scattered_writes(24));
}

TEST_F(KeyValues, AreDamagedIfANodeHasMoreCellsThanACommitWouldPutThere) {
  ASSERT_TRUE(commit(put("a", "b")));
  std::vector<uint16_t> node(kBlockSize / 2, kBlockSize);  // Every cell is empty.
  node[0] = 0;
  node[1] = kBlockSize / 4 - 1;
  files_->nodes().write(file(), kBlockSize,
                        {reinterpret_cast<const char*>(node.data()), kBlockSize});
  EXPECT_EQ(commit(put("a", "b")), refuse(kDamaged));
}

// The file is the tenant's. The sanitizers and the checks in the code are the judges here.
TEST_F(KeyValues, CannotHarmTheHostWhateverTheFileHolds) {
  Model ignored;
  for (int round = 0; round < 15; ++round) ASSERT_TRUE(commit(random_writes(ignored, 2)));
  Bytes sound(file_size(), '\0');
  files_->nodes().read(file(), 0, sound);
  const size_t pages = sound.size() / kBlockSize;

  int refusals = 0;
  for (int round = 0; round < 400; ++round) {
    ASSERT_TRUE(files_->nodes().resize(file(), sound.size(), 0));
    files_->nodes().write(file(), 0, sound);
    for (size_t count = below(200); count > 0; --count) {
      // Mostly where headers, tables and links are, and with numbers that could be a page's.
      const size_t place = below(4) == 0 ? below(kBlockSize - 1) : 2 * below(8);
      const uint16_t number = below(2) == 0 ? below(pages) : random_() >> below(32);
      files_->nodes().write(file(), below(pages) * kBlockSize + place, bytes_of(number));
    }
    for (int call = 0; call < 3; ++call) {
      const Bytes writes = random_writes(ignored, 5), from = random_key();
      EXPECT_GE(seek(from, writes).value_or(from), from);
      EXPECT_LE(get(from).value_or("").size(), kMebibyte);
      count_changed_pages();
      if (commit(writes)) continue;
      ++refusals;
      EXPECT_EQ(count_changed_pages(), 0);
    }
  }
  EXPECT_GT(refusals, 0);
}

TEST_F(KeyValues, ATimerDoesNotChangeTheMarkOfKeysThatAnEarlierFormatWrote) {
  ASSERT_TRUE(Transaction(*files_, put("key", "value"), Format::kFifth).commit(100));
  const CommitMark before = StorePages(*files_, Format::kSixth).mark();
  EXPECT_EQ(before, (CommitMark{0, 100}));

  Bytes timer = put("name", bytes_of(int64_t{500}));
  timer[3] = static_cast<char>(AgendaQueue::kTimers);
  ASSERT_TRUE(Transaction(*files_, timer, Format::kSixth).commit(200));
  ASSERT_EQ(files_->nodes().get(file()).modified, 200);
  EXPECT_EQ(StorePages(*files_, Format::kSixth).mark(), before);
}

}  // namespace
}  // namespace tercet::files
