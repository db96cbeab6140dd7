#include "guest/cold/cold_pages.h"

#include <gmock/gmock.h>

#include <random>

#include "common/base/probe.h"
#include "guest/cold/tree_copy.h"
#include "guest/cold/tree_scrub.h"
#include "sim/fakes/disk.h"

namespace tercet::cold {
namespace {

using Content = std::map<uint32_t, char>;  // A page is one byte over and over.

struct TestFile {
  std::shared_ptr<PageFile> open() {
    return std::make_shared<PageFile>([this] { return disk.open("pages"); },
                                      CacheLimits{.pages = 20, .nodes = 2, .least_garbage = 50});
  }
  void collect() const {
    file->make_collection_due();
    if (file->begin_collection_if_due()) file->collect();
  }
  void rot(const SharedVersion& version, TreePosition at) {
    disk.rot("pages", ColdTree(version).find(at)->slot * kPageSize + 3100);
  }

  sim::FakeDisk disk;
  std::shared_ptr<PageFile> file = open();
};

void put(ColdPages& pages, const Content& content) {
  for (const auto& [page, byte] : content) {
    std::memset(pages.write(page), byte, kPageSize);
    pages.trim();
  }
}

SharedVersion changed(const SharedVersion& base, const Content& content) {
  ColdPages pages(base);
  put(pages, content);
  return pages.commit();
}

Content content_of(const SharedVersion& version) {
  ColdPages pages(version);
  Content content;
  for (const uint32_t page : pages.list_pages()) content[page] = pages.read(page).back();
  EXPECT_FALSE(pages.fault());
  return content;
}

Content many_pages(uint32_t count, char byte) {
  Content content;
  for (uint32_t page = 0; page < count; ++page) content[ColdPages::kPinnedPages + page] = byte;
  return content;
}

uint64_t reads() { return probe_count("cold pages: read one"); }

TEST(ColdPages, RememberedPagesComeBackAfterWritesAndCollections) {
  TestFile own;
  ColdPages pages(changed(own.file->pin(), many_pages(200, 'a')));
  put(pages, many_pages(100, 'b'));
  Content before = many_pages(100, 'b');
  before.merge(many_pages(200, 'a'));
  ColdPages::Remembered remembered;
  for (const char byte : {'c', 'd', 'e'}) {
    for (const auto& page : many_pages(300, byte)) pages.remember(page.first, remembered);
    put(pages, many_pages(300, byte));
    pages.commit();
    own.collect();
  }
  EXPECT_LE(remembered.cached.size(), own.file->limits().pages);
  pages.put_back(remembered, [&](uint32_t page, ByteView content) {
    std::ranges::copy(content, pages.write(page));
  });
  EXPECT_EQ(content_of(pages.commit()), before);
}

TEST(ColdPages, EachVersionKeepsWhatWasFrozenThroughLaterWritesAndCollections) {
  TestFile own, other;
  ColdPages pages(own.file->pin());
  std::mt19937 random(1);
  Content now;
  const auto scribble = [&] {
    const uint32_t page = random() % 20 == 0 ? kMaxPages - 1 : 4000 + random() % 600;
    const auto byte = static_cast<char>(random() % 4);
    ASSERT_EQ(pages.read(page).front(), now.contains(page) ? now[page] : 0);
    put(pages, {{page, byte}});
    byte == 0 ? void(now.erase(page)) : void(now[page] = byte);
    if (random() % 16 == 0) own.collect();
  };
  std::deque<std::pair<SharedVersion, Content>> kept;
  for (int round = 0; round < 60; ++round) {
    for (size_t writes = random() % 200; writes > 0; --writes) scribble();
    pages.freeze();
    const Content frozen(now.begin(), now.end());
    for (size_t budget = 1; !pages.thaw(budget); budget = 1) scribble();
    kept.emplace_back(pages.version(), frozen);
    if (kept.size() > 3) kept.pop_front();
    for (const auto& [version, content] : kept) ASSERT_EQ(content_of(version), content);
    EXPECT_EQ(changed(other.file->pin(), frozen)->root.hash, pages.version()->root.hash);
    EXPECT_TRUE(pages.scrub(1));
  }
  EXPECT_LT(own.file->size(), 1200 * kPageSize);
  EXPECT_LT(pages.size_in_memory(), 200 * kPageSize);
}

TEST(ColdPages, ASyncedVersionOutlastsALossOfPowerDuringLaterWrites) {
  TestFile own;
  const SharedVersion synced = changed(changed(own.file->pin(), many_pages(300, 1)), {{5000, 2}});
  const Content content = content_of(synced);
  ASSERT_TRUE(own.file->sync());
  own.collect();
  changed(synced, many_pages(400, 3));
  own.disk.lose_power();
  EXPECT_EQ(content_of(own.open()->pin(synced->root)), content);
}

TEST(ColdPages, ADamagedPageReadsAsZerosAndIsAFault) {
  TestFile own;
  const SharedVersion version = changed(own.file->pin(), {{5000, 1}});
  own.rot(version, {0, 5000});
  ColdPages pages(version);
  EXPECT_FALSE(pages.fault());
  EXPECT_TRUE(is_zero_page(pages.read(5000).data()));
  EXPECT_TRUE(pages.fault());
}

TEST(ColdPages, NoSyncSucceedsAfterAWriteHasFailed) {
  TestFile own;
  ColdPages pages(changed(own.file->pin(), {{1, 1}}));
  own.disk.fail_after(0);
  put(pages, many_pages(50, 1));
  own.disk.repair();
  EXPECT_TRUE(pages.fault());
  EXPECT_FALSE(own.file->sync());
}

TEST(ColdPages, ABitThatFlipsInTheCacheIsFound) {
  TestFile own;
  ColdPages pages(changed(own.file->pin(), {{5000, 1}}));
  const_cast<char&>(pages.read(5000).front()) ^= 4;
  EXPECT_FALSE(pages.scrub(1));
}

TEST(TreeCopy, ACopyCostsWhatDiffers) {
  TestFile giver, taker;
  const SharedVersion first = changed(giver.file->pin(), many_pages(2000, 1));
  const SharedVersion copy = copy_tree(first, taker.file->pin(), 3000).value();
  const SharedVersion second = changed(first, {{4100, 2}, {6000, 0}, {1 << 20, 3}});
  const uint64_t before = reads();
  const SharedVersion next = copy_tree(second, copy, 10).value();
  EXPECT_LT(reads() - before, 30);
  EXPECT_EQ(next->root.hash, second->root.hash);
  EXPECT_EQ(content_of(next), content_of(second));
  EXPECT_EQ(content_of(copy), content_of(first));
  EXPECT_FALSE(copy_tree(first, taker.file->pin(), 1000));
}

TEST(TreeCopy, AFalseAnswerIsRefusedAndWhatCameBeforeIsKept) {
  TestFile giver, taker;
  const SharedVersion wanted = changed(giver.file->pin(), many_pages(1000, 1));
  TreeSource source({wanted});
  const PageName root{kRootPosition, wanted->root.hash};
  TreeCopy copy(taker.file->pin(), {&root, 1});
  for (int count = 0; count < 900; ++count) {
    const std::vector<PageName> names = copy.take_wanted(1);
    Bytes answer = source.answer(names).front();
    answer.back() ^= 1;
    ASSERT_FALSE(copy.add(names.front(), answer));
    answer.back() ^= 1;
    ASSERT_TRUE(copy.add(names.front(), answer));
  }
  const SharedVersion part = copy.finish().value();
  EXPECT_NE(part->root.hash, root.hash);
  EXPECT_EQ(copy_tree(wanted, part, 150).value()->root.hash, root.hash);
}

TEST(TreeCopy, NamesThatMakeNoSenseGetEmptyAnswers) {
  TestFile giver;
  const SharedVersion version = changed(giver.file->pin(), {{1, 1}});
  const PageHash hash = version->root.hash;
  const PageName names[] = {{{9, 0}, hash}, {{kRootLevel, 1}, hash}, {{0, 1}, hash}, {{0, 2}, {}}};
  EXPECT_THAT(TreeSource({version}).answer(names), testing::Each(""));
}

// A mended node has other slots for its children than the copy that a running replica has.
TEST(TreeScrub, RottenPagesAndNodesAreMendedUnderATreeThatIsInUse) {
  TestFile own, peer;
  const Content content = many_pages(256, 1);
  const SharedVersion stored = changed(own.file->pin(), content);
  ColdPages running(stored);
  running.read(4096);
  own.rot(stored, {0, 4300});
  own.rot(stored, {1, 32});
  for (uint32_t page = 0; page < kMaxPages;) page = scrub_pages(*stored, page, 7).next_page;
  ASSERT_EQ(own.file->damage().size(), 2);

  mend_from(copy_tree(changed(peer.file->pin(), content), own.file->pin(), 300).value());
  EXPECT_TRUE(own.file->damage().empty());
  for (char round = 2; round < 5; ++round) {
    own.collect();
    changed(stored, many_pages(600, round));
    put(running, {{4096, round}});
    EXPECT_EQ(content_of(running.commit()).at(4200), 1);
  }
  EXPECT_EQ(content_of(stored), content);
}

}  // namespace
}  // namespace tercet::cold
