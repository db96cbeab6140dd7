#include "guest/work/feed_backlog.h"

#include <absl/strings/escaping.h>

#include "common/base/codec.h"
#include "common/base/probe.h"

namespace tercet::replica {
namespace {

// In instructions. Each byte that is printed costs one more, which covers its way here too.
constexpr uint64_t kCostOfPrintedChange = 150;

constexpr size_t size_before_base64(size_t size) { return size / 4 * 3; }

}  // namespace

void FeedBacklog::reset(files::CommitMark mark) {
  ring_.clear();
  state_ = {.last = mark, .settled = mark, .sent = mark};
}

VirtualTime FeedBacklog::oldest() const {
  return ring_.size() == 0 ? kNever : VirtualTime(Duration(load<Header>(0).at));
}

FeedBacklog::Header FeedBacklog::last_header() const {
  const Header sized{.size = load<uint32_t>(ring_.size() - sizeof(uint32_t))};
  return load<Header>(ring_.size() - sized.size_of_entry());
}

bool FeedBacklog::push(Header::Kind kind, files::CommitMark mark, VirtualTime at, ByteView writes) {
  const Header header{kind, static_cast<uint32_t>(writes.size()), mark,
                      at.time_since_epoch().count()};
  if (header.size_of_entry() > ring_.room()) return false;
  for (const ByteView part : {files::bytes_of(header), writes, files::bytes_of(header.size)})
    ring_.push_back(part);
  state_.last = mark;
  return true;
}

bool FeedBacklog::go_back_to(files::CommitMark store) {
  if (store.number < state_.settled.number) return false;
  while (state_.last.number > store.number && ring_.size() > 0) {
    TERCET_PROBE("replica: a feed dropped a commit that was undone");
    ring_.pop_back(last_header().size_of_entry());
    state_.last = ring_.size() == 0 ? state_.settled : last_header().mark;
  }
  return store == state_.last;
}

bool FeedBacklog::add(const files::Transaction& committed, VirtualTime now) {
  Bytes writes;
  for (const auto& [key, value] : committed.writes()) encode_to(writes, key, value);
  return push(Header::Kind::kCommit, committed.mark_after(), now, writes);
}

files::Outcome<uint64_t> FeedBacklog::copy_more(files::StorePages& pages, files::FileSystem& files,
                                                uint64_t budget, VirtualTime now) {
  constexpr size_t kEnough = size_before_base64(kBatchBytes);
  if (state_.copy != Copy::kReading || bytes() >= kEnough) return 0;
  files::StoreTree tree(pages, pages.root(), /*merges_nodes=*/false);
  Bytes writes;
  uint64_t cost = 0;
  const auto wants_more = [&] {
    cost += files.take_cost();
    return writes.empty() || (bytes() + writes.size() < kEnough && cost < budget);
  };
  while (wants_more()) {
    const std::optional<ByteView> first = tree.seek(state_.copy_from);
    TERCET_TRY(pages.check());
    if (!first) {
      state_.copy = Copy::kRead;
      break;
    }
    const uint64_t before = state_.copied_keys;
    tree.visit_leaf(*first, [&](ByteView key, std::optional<ByteView> value) {
      const std::optional<Bytes> chained = value ? std::nullopt : tree.get(key);
      encode_to(writes, key, value ? value : chained);
      state_.copy_from.assign(key).push_back('\0');
      ++state_.copied_keys;
      return wants_more();
    });
    if (state_.copied_keys == before) pages.set_error(files::kDamaged);
  }
  TERCET_TRY(pages.check());
  const auto kind = state_.copy == Copy::kRead ? Header::Kind::kLastKeys : Header::Kind::kKeys;
  TERCET_CHECK(push(kind, state_.last, now, writes));  // See feed_backlog_of().
  return cost + files.take_cost();
}

bool FeedBacklog::print_first(const Header& entry, Batch& batch) {
  Bytes& out = batch.commits;
  if (!out.empty()) out += ',';
  out += entry.kind == Header::Kind::kCommit
             ? fmt::format(R"({{"number":{},"time":{},"changes":[)", entry.mark.number,
                           Duration(entry.mark.time) / 1ms)
             : R"({"number":null,"time":null,"changes":[)";
  uint64_t& taken_of_value = state_.taken_of_value;
  Bytes spare;
  Decoder writes(ring_.read(sizeof entry + state_.taken, entry.size - state_.taken, spare));
  while (!writes.at_end() && out.size() < kBatchBytes) {
    const auto key = writes.take<ByteView>();
    const auto value = writes.take<std::optional<ByteView>>();
    if (out.back() != '[') out += ',';
    batch.cost += kCostOfPrintedChange;
    // Only a value that is larger than a page comes in pieces.
    const size_t room = size_before_base64(kBatchBytes - std::min(kBatchBytes, out.size()));
    const ByteView piece =
        value.value_or("").substr(taken_of_value, std::max(room, files::kBlockSize));
    out.append(R"({"key":")").append(absl::Base64Escape({key.data(), key.size()}));
    if (value) {
      out.append(R"(","value":")").append(absl::Base64Escape({piece.data(), piece.size()}));
      out += taken_of_value > 0 ? R"(","append":true})" : R"("})";
    } else {
      out += R"(","value":null})";
    }
    taken_of_value += piece.size();
    if (taken_of_value < value.value_or("").size()) break;
    taken_of_value = 0;
    state_.taken = entry.size - writes.rest().size();
  }
  out += "]}";
  return state_.taken == entry.size;
}

FeedBacklog::Batch FeedBacklog::take_batch() {
  state_.settled = state_.last;
  Batch batch{};
  while (ring_.size() > 0 && batch.commits.size() < kBatchBytes) {
    const auto entry = load<Header>(0);
    // A commit is divided only if it is larger than a batch.
    const size_t start = batch.commits.size();
    const bool can_wait = start > 0 && entry.kind == Header::Kind::kCommit;
    if (can_wait && start + entry.size > kBatchBytes) break;
    const bool is_done = print_first(entry, batch);
    batch.cost += batch.commits.size() - start;
    if (is_done || can_wait) state_.taken = state_.taken_of_value = 0;
    if (!is_done && can_wait) batch.commits.resize(start);
    if (!is_done) break;
    if (entry.kind == Header::Kind::kLastKeys) state_.copy = Copy::kSent;
    state_.sent = entry.mark;
    ring_.pop_front(entry.size_of_entry());
  }
  batch.end = state_.sent;
  batch.is_whole = !is_copying() && state_.taken == 0 && state_.taken_of_value == 0;
  return batch;
}

}  // namespace tercet::replica
