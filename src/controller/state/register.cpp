#include "controller/state/register.h"

#include <set>

#include "cluster/records/keys.h"
#include "common/base/check.h"
#include "common/base/hash.h"

namespace tercet::controller {
namespace {

using namespace cluster;

// An archiver that is further behind gets the whole.
constexpr size_t kMostRememberedChanges = 1024;

archive::RegisterCopy empty_copy_of(const RegisterRecord& label, Store::Revision revision) {
  return {{label.term, revision}, label.keepers, label.origins};
}

}  // namespace

Bytes revocation_under(ByteView seal_key) {
  return fmt::format(R"({{"credentials":"{}"}})", to_hex(keyed_hash(seal_key, "revocation")));
}

bool Register::covers(const std::string& key) {
  return std::ranges::any_of(keys::kInRegister,
                             [&](const std::string& prefix) { return key.starts_with(prefix); });
}

Register::Register(const Context& context, const Mirror& mirror, CommitChain& chain)
    : context_(context), chain_(chain), changes_after_(chain.revision()) {
  for (const std::string& prefix : keys::kInRegister) {
    for (Store::Item& item : mirror.under(prefix)) entries_[item.key] = std::move(*item.value);
  }
  const Store::Item label = mirror.get(keys::kRegister);
  label_ = context.read<RegisterRecord>(label).if_sound().value_or(RegisterRecord{});
  committed_ = empty_copy_of(label_, label.modified);
}

Store::Item Register::get(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? Store::Item{key} : Store::Item{key, found->second};
}

std::ranges::subrange<Register::Entries::const_iterator> Register::under(
    const std::string& prefix) const {
  return {entries_.lower_bound(prefix), entries_.lower_bound(prefix + '\x7f')};
}

size_t Register::bytes() const {
  size_t total = 0;
  for (const auto& [key, value] : entries_) total += key.size() + value.size();
  return total;
}

void Register::put(const std::string& key, const std::optional<Bytes>& value) {
  TERCET_CHECK(covers(key));
  uncommitted_.try_emplace(key, get(key).value);
  entries_.erase(key);
  if (value) entries_.emplace(key, *value);
  std::vector<Store::Write> writes{{key, value}};
  if (is_own_label_) writes.push_back({keys::kRegister, print_record(label_)});
  chain_.amend(std::move(writes));
}

void Register::take(const std::string& key, const std::optional<Bytes>& value) {
  if (get(key).value == value) return;
  begin_step();
  put(key, value);
  on_taken_(key);
}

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
  entries_.erase(item.key);
  if (item.value) entries_.emplace(item.key, *item.value);
  on_taken_(item.key);
}

void Register::on_commit(const std::vector<Store::Write>& writes, Store::Revision revision) {
  for (const auto& [key, value] : writes) {
    if (key == keys::kRegister)
      committed_ = empty_copy_of(parse_record<RegisterRecord>(*value).value(), revision);
    if (!covers(key)) continue;
    uncommitted_[key] = value;
    if (value == get(key).value) uncommitted_.erase(key);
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
  is_own_label_ = false;
  std::set<std::string> dropped;
  for (const auto& [key, value] : entries_) dropped.insert(key);
  for (const auto& [key, value] : chosen.entries) {
    if (!covers(key)) continue;
    dropped.erase(key);
    take(key, value);
  }
  for (const std::string& key : dropped) take(key, std::nullopt);
  label_ = {term, chosen.keepers, chosen.origins, label_.is_kept};
  is_own_label_ = true;
  write_label();
}

void Register::note_is_kept() {
  if (!std::exchange(label_.is_kept, true)) write_label();
}

void Register::write_label() { chain_.append({{keys::kRegister, print_record(label_)}}); }

archive::StoreRegister Register::changes_since(std::optional<archive::RegisterMark> stored) const {
  archive::StoreRegister message{.copy = committed_};
  std::set<std::string> keys;
  if (stored && stored->term == mark().term && stored->revision >= changes_after_) {
    message.after = stored;
    for (const auto& [revision, key] : changes_) {
      if (revision > stored->revision) keys.insert(key);
    }
  } else {
    for (const auto& [key, value] : entries_) keys.insert(keys.end(), key);
    for (const auto& [key, value] : uncommitted_) keys.insert(key);
  }
  for (const std::string& key : keys) {
    const auto waiting = uncommitted_.find(key);
    message.copy.entries.push_back(
        {key, waiting == uncommitted_.end() ? get(key).value : waiting->second});
  }
  return message;
}

std::optional<archive::RegisterMark> Register::mark_of(const std::string& key) const {
  if (uncommitted_.contains(key)) return std::nullopt;
  const auto last = std::ranges::find(changes_.rbegin(), changes_.rend(), key,
                                      &decltype(changes_)::value_type::second);
  return archive::RegisterMark{label_.term, last == changes_.rend() ? changes_after_ : last->first};
}

}  // namespace tercet::controller
