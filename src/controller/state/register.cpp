#include "controller/state/register.h"

#include <set>

#include "cluster/records/past_page.h"
#include "common/base/check.h"
#include "common/base/hash.h"

namespace tercet::controller {
namespace {

using namespace cluster;

// The copy of an archiver that is further behind is compared with this one.
constexpr size_t kMostRememberedChanges = 1024;
// About one transaction.
constexpr size_t kWritesInBacklog = 128;

std::optional<SharedBytes> to_shared(const std::optional<Bytes>& value) {
  return value ? std::optional(SharedBytes(*value)) : std::nullopt;
}

std::optional<Bytes> to_owned(const std::optional<SharedBytes>& value) {
  return value ? std::optional(Bytes(value->view())) : std::nullopt;
}

archive::RegisterCopy empty_copy_of(const RegisterRecord& label, Store::Revision revision) {
  return {{label.term, revision}, label.keepers, label.origins};
}

}  // namespace

Bytes revocation_under(ByteView seal_key) {
  return fmt::format(R"({{"credentials":"{}"}})", to_hex(keyed_hash(seal_key, "revocation")));
}

bool Register::covers(const std::string& key) {
  return key.starts_with(keys::kPages) ||
         std::ranges::any_of(keys::kInRegister,
                             [&](const std::string& prefix) { return key.starts_with(prefix); });
}

Register::Register(const Context& context, const Mirror& mirror, const PastMirror& past,
                   CommitChain& chain)
    : context_(context),
      past_(past),
      chain_(chain),
      is_whole_(!past.exists()),
      changes_after_(chain.revision()) {
  for (const std::string& prefix : keys::kInRegister) {
    for (Store::Item& item : mirror.under(prefix))
      set(item.key, SharedBytes(std::move(*item.value)));
  }
  const Store::Item label = mirror.get(keys::kRegister);
  label_ = context.read<RegisterRecord>(label).if_sound().value_or(RegisterRecord{});
  committed_ = empty_copy_of(label_, label.modified);
}

void Register::load_pages() {
  if (is_whole_ || !past_.is_current()) return;
  for (const auto& [key, page] : past_.pages()) {
    set(key, page);
    on_taken_(key);
  }
  is_whole_ = true;
}

Register::Value Register::value_of(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? Value() : found->second;
}

Store::Item Register::get(const std::string& key) const { return {key, to_owned(value_of(key))}; }

SharedBytes Register::page(const std::string& key) const {
  return value_of(key).value_or(SharedBytes());
}

std::ranges::subrange<Register::Entries::const_iterator> Register::under(
    const std::string& prefix) const {
  return {entries_.lower_bound(prefix), entries_.lower_bound(prefix + '\x7f')};
}

void Register::set(const std::string& key, const Value& value) {
  const auto weight = [&](const Value& of) {
    return of && !key.starts_with(keys::kPages) ? key.size() + of->size() : 0;
  };
  bytes_outside_pages_ = bytes_outside_pages_ + weight(value) - weight(value_of(key));
  entries_.erase(key);
  if (value) entries_.emplace(key, *value);
}

std::vector<Store::Write> Register::change(const std::string& key, const Value& value) {
  TERCET_CHECK(covers(key));
  uncommitted_.try_emplace(key, value_of(key));
  set(key, value);
  std::vector<Store::Write> writes{{key, to_owned(value)}};
  if (key.starts_with(keys::kPages)) {
    TERCET_CHECK(is_whole_);
    writes.push_back({keys::kPastMark, "{}"});
    writes.push_back({keys::kMarkInPast, "{}"});
  }
  if (is_own_label_) writes.push_back({keys::kRegister, print_record(label_)});
  return writes;
}

void Register::put(const std::string& key, const std::optional<Bytes>& value) {
  chain_.amend(change(key, to_shared(value)));
}

void Register::take(const std::string& key, const std::optional<Bytes>& value) {
  take_shared(key, to_shared(value));
}

void Register::take_shared(const std::string& key, const Value& value) {
  if (value_of(key) == value) return;
  chain_.append(change(key, value));
  on_taken_(key);
}

bool Register::has_backlog() const { return uncommitted_.size() >= kWritesInBacklog; }

// Before the claim, nodes of format 5 may still write back what etcd has lost.
void Register::follow(const Store::Item& item) {
  if (item.key == keys::kRegister && is_own_label_) return write_label();
  const auto is_later = [&](const auto& change) {
    return change.first > item.modified && change.second == item.key;
  };
  if (!covers(item.key) || uncommitted_.contains(item.key) || get(item.key).value == item.value ||
      std::ranges::any_of(changes_, is_later)) {
    return;
  }
  if (is_own_label_) {
    context_.log(fmt::format("{} was changed in etcd, and is written again", item.key));
    begin_step();
    return put(item.key, get(item.key).value);
  }
  set(item.key, to_shared(item.value));
  on_taken_(item.key);
}

void Register::follow_page(const Store::Item& item) {
  if (is_own_label_) follow(item);
}

void Register::on_commit(const std::vector<Store::Write>& writes, Store::Revision revision) {
  for (const auto& [key, value] : writes) {
    if (key == keys::kRegister)
      committed_ = empty_copy_of(parse_record<RegisterRecord>(*value).value(), revision);
    if (!covers(key)) continue;
    uncommitted_[key] = to_shared(value);
    if (uncommitted_.at(key) == value_of(key)) uncommitted_.erase(key);
    changes_.emplace_back(revision, key);
  }
  for (; changes_.size() > kMostRememberedChanges; changes_.pop_front())
    changes_after_ = changes_.front().first;
}

archive::RegisterCopy Register::whole() const {
  archive::RegisterCopy copy = empty_copy_of(label_, mark().revision);
  for (const auto& [key, value] : entries_) copy.entries.push_back({key, value});
  return copy;
}

// The label comes last. If this leader dies before it, the next chooses the same way.
void Register::adopt(const archive::RegisterCopy& chosen, uint64_t term) {
  TERCET_CHECK(is_whole_);
  is_own_label_ = false;
  archive::RegisterEntries changes = archive::changes_between(whole().entries, chosen.entries);
  // Nodes learn of a revocation only from etcd, and the rest may take seconds to write.
  std::ranges::stable_partition(changes, [](const archive::RegisterEntry& change) {
    return change.key.starts_with(keys::kRevoked);
  });
  for (const auto& [key, value] : changes) {
    if (covers(key)) take_shared(key, value);
  }
  label_ = {term, chosen.keepers, chosen.origins, label_.is_kept};
  is_own_label_ = true;
  write_label();
}

void Register::note_is_kept() {
  if (!std::exchange(label_.is_kept, true)) write_label();
}

void Register::write_label() { chain_.append({{keys::kRegister, print_record(label_)}}); }

Register::Value Register::committed_value_of(const std::string& key) const {
  const auto waiting = uncommitted_.find(key);
  return waiting == uncommitted_.end() ? value_of(key) : waiting->second;
}

archive::RegisterEntries Register::committed_entries() const {
  archive::RegisterEntries entries;
  for (const auto& [key, value] : entries_) {
    if (!uncommitted_.contains(key)) entries.push_back({key, value});
  }
  const auto settled = std::ssize(entries);
  for (const auto& [key, value] : uncommitted_) {
    if (value) entries.push_back({key, value});
  }
  std::ranges::inplace_merge(entries, entries.begin() + settled, {}, &archive::RegisterEntry::key);
  return entries;
}

archive::OfferRegister Register::offer_for(
    std::optional<archive::RegisterMark> stored,
    const std::optional<archive::RegisterDigests>& draft) const {
  archive::OfferRegister offer{{.copy = committed_}};
  if (stored && stored->term == mark().term && stored->revision >= changes_after_) {
    std::set<std::string> keys;
    for (const auto& [revision, key] : changes_ | std::views::reverse) {
      if (revision <= stored->revision) break;
      keys.insert(key);
    }
    offer.sent.after = stored;
    for (const std::string& key : keys)
      offer.sent.copy.entries.push_back({key, committed_value_of(key)});
    return offer;
  }
  const archive::RegisterEntries entries = committed_entries();
  offer.whole = archive::digests_of(entries, draft ? draft->seed : mark().revision);
  if (draft) offer.patch = archive::patch_for(*draft, entries, offer.whole);
  return offer;
}

std::optional<archive::RegisterMark> Register::mark_of(const std::string& key) const {
  if (uncommitted_.contains(key)) return std::nullopt;
  const auto last = std::ranges::find(changes_.rbegin(), changes_.rend(), key,
                                      &decltype(changes_)::value_type::second);
  return archive::RegisterMark{label_.term, last == changes_.rend() ? changes_after_ : last->first};
}

}  // namespace tercet::controller
