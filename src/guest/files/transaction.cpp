#include "guest/files/transaction.h"

#include "common/base/format_rules.h"
#include "guest/files/costs.h"
#include "guest/files/timer_order.h"

namespace tercet::files {

Transaction::Transaction(FileSystem& files, ByteView writes, Format format)
    : format_(format),
      pages_(files, format),
      tree_(pages_, pages_.root(), format_rules::manages_store_space(format)) {
  for (size_t count = 1, total = 0; !writes.empty(); ++count) {
    auto [key_size, marked_size] = load_at<WriteHeader>(writes, 0);
    const auto queue = static_cast<AgendaQueue>(key_size >> 24);
    const AgendaQueue last_queue =
        format_rules::has_stored_calls(format) ? AgendaQueue::kCalls : AgendaQueue::kGivenUp;
    const bool is_of_agenda =
        queue >= AgendaQueue::kTimers && queue <= last_queue && format_rules::has_agenda(format);
    if (is_of_agenda) key_size &= 0xff'ffff;
    const size_t value_size = marked_size == kDeletion ? 0 : marked_size;
    const size_t size = sizeof(WriteHeader) + key_size + value_size;
    total += key_size + value_size;
    if (size > writes.size() || count > kMaxWrites || total > kMaxBytes ||
        key_size > StoreTree::kMaxKey || value_size > StoreTree::kMaxValue) {
      pages_.set_error(size > writes.size() ? kInvalid : kTooBig);
      break;
    }
    pages_.charge(cost::of_listed_write(key_size));
    const ByteView key = writes.substr(sizeof(WriteHeader), key_size);
    if (is_of_agenda) agenda_writes_.push_back({queue, Bytes(key)});
    std::optional<ByteView>& value = is_of_agenda ? agenda_writes_.back().value : writes_[key];
    value = writes.substr(size - value_size, value_size);
    if (marked_size == kDeletion) value.reset();
    writes.remove_prefix(size);
  }
}

Outcome<Bytes> Transaction::outcome_of(std::optional<ByteView> found) const {
  TERCET_TRY(pages_.check());
  if (!found) return refuse(kNoEntry);
  return Bytes(*found);
}

Outcome<Bytes> Transaction::get(ByteView key) {
  const auto written = writes_.find(key);
  if (written == writes_.end()) return outcome_of(tree_.get(key));
  pages_.charge(written->second.value_or("").size() / 4);
  return outcome_of(written->second);
}

Outcome<Bytes> Transaction::seek(ByteView from) {
  std::optional<ByteView> stored = tree_.seek(from);
  for (auto write = writes_.lower_bound(from); write != writes_.end(); ++write) {
    const auto& [key, value] = *write;
    if (stored && *stored < key) break;
    if (value) return outcome_of(key);
    if (stored == key) stored = tree_.seek(Bytes(key) + '\0');
  }
  return outcome_of(stored);
}

Outcome<Bytes> Transaction::scan(ByteView from, size_t room) {
  const Outcome<Bytes> first = seek(from);
  TERCET_TRY(first);
  Bytes list;
  const auto add = [&](ByteView key, std::optional<ByteView> value) {
    const WriteHeader header{static_cast<uint32_t>(key.size()),
                             value ? static_cast<uint32_t>(value->size()) : kDeletion};
    list.append(bytes_of(header)).append(key).append(value.value_or(""));
  };
  // It ends before the next key that the transaction has written.
  const auto written = writes_.lower_bound(*first);
  tree_.visit_leaf(*first, [&](ByteView key, std::optional<ByteView> value) {
    const size_t size = sizeof(WriteHeader) + key.size() + value.value_or("").size();
    if ((written != writes_.end() && key >= written->first) || list.size() + size > room) {
      return false;
    }
    add(key, value);
    return true;
  });
  if (list.empty()) add(*first, std::nullopt);
  return outcome_of(list);
}

Outcome<> Transaction::commit(Timestamp now) {
  mark_before_ = mark_after_ = pages_.mark();
  // For a few writes, the second descents would cost more than they are likely to save.
  constexpr size_t kFewestPrefetched = 8;
  if (writes_.size() >= kFewestPrefetched && pages_.is_on_disk()) {
    std::vector<PageId> leaves;
    for (const auto& [key, value] : writes_) leaves.push_back(tree_.leaf_for(key));
    pages_.prefetch(std::move(leaves));
  }
  // Deletions go first, so that the rest can have the pages that they free.
  for (const bool deletes : {true, false}) {
    for (const auto& [key, value] : writes_) {
      TERCET_TRY(pages_.check());
      if (deletes != value.has_value()) tree_.set(key, value);
    }
  }
  if (pages_.changed_pages() > 0 && format_rules::has_feeds(format_))
    pages_.set_mark(mark_after_ = {mark_before_.number + 1, now});
  Agenda agenda(pages_, format_);
  TimerOrder order(agenda_writes_, now, format_);
  for (const AgendaWrite& write : agenda_writes_) {
    TERCET_TRY(pages_.check());
    agenda.apply(write, now, order);
  }
  return pages_.flush(now);
}

}  // namespace tercet::files
