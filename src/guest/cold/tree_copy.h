// How cold pages get from one file to another: to a new replica, to the archive and back, and to
// mend rot. The receiver names what it lacks, from the root down, and checks each answer against
// the hash that it asked for. So a copy costs what differs, and the giver need not be trusted.
//
// The answer for a page is its bytes, and for a node its children's hashes. An empty one says that
// the giver lacks it. Calls block, and one thread at a time may use each object.
#pragma once

#include <span>

#include "guest/cold/cold_tree.h"

namespace tercet::cold {

class TreeCopy {
 public:
  // Changes `base` until it has the `targets`, none of which may be zeros or lie beneath another.
  // What is known to be damaged in the base is copied again.
  TreeCopy(const SharedVersion& base, std::span<const PageName> targets);

  // Each must be answered. Empty if nothing is wanted until then.
  std::vector<PageName> take_wanted(size_t most);
  // Fails if the answer is false, or the file fails.
  Result<> add(const PageName& name, ByteView answer);

  // Durable. After a failure or a lack it has some of the targets, and is a good base to try again.
  Result<SharedVersion> finish();

 private:
  void want_unless_here(const PageName& name, const PageRef& own);
  Result<> add_node(TreePosition at, ByteView hashes);

  ColdTree tree_;
  std::set<TreePosition> damaged_;  // And all above those.
  std::vector<PageName> wanted_;    // The next one last.
  size_t unsynced_ = 0;
};

class TreeSource {
 public:
  // The likeliest first.
  explicit TreeSource(const std::vector<SharedVersion>& versions);

  // The names need not be trusted.
  std::vector<Bytes> answer(std::span<const PageName> names);

 private:
  std::optional<PageRef> find(const PageName& name);

  std::vector<ColdTree> trees_;
};

// Between two files of one machine. It fails beyond `most_pages`, since `from` may be forged.
Result<SharedVersion> copy_tree(const SharedVersion& from, const SharedVersion& base,
                                uint64_t most_pages);

}  // namespace tercet::cold
