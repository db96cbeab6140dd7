#include "controller/state/final_backups.h"

#include "cluster/records/keys.h"

namespace tercet::controller {

using cluster::FinalBackupRecord;
using cluster::keys::kFinalBackups;
using cluster::keys::kRecentBackups;

FinalBackups::FinalBackups(const cluster::Context& context, const cluster::Mirror& mirror,
                           CommitChain& chain, LastingWriter& lasting)
    : context_(context), chain_(chain), lasting_(lasting) {
  for (const Store::Item& item : mirror.under(kFinalBackups)) {
    by_state_[item.key.substr(kFinalBackups.size())] =
        context.read<FinalBackupRecord>(item).if_sound().value_or(
            FinalBackupRecord{.successor = "(its record is damaged)"});
  }
  for (const auto& [key, known] : lasting.known()) follow(key);
}

void FinalBackups::follow(const std::string& key) {
  if (!key.starts_with(kRecentBackups)) return;
  auto newest = context_.read<FinalBackupRecord>(lasting_.get(key)).if_sound();
  if (!newest) return;
  // A file that went to another tenant has a record under each.
  FinalBackupRecord& known = by_state_[key.substr(key.rfind('/') + 1)];
  if (known.successor.empty() || known.tenant == newest->tenant) known = std::move(*newest);
}

bool FinalBackups::has(const std::string& state, const std::optional<std::string>& tenant) const {
  const auto found = by_state_.find(state);
  return found != by_state_.end() && (!tenant || *tenant == found->second.tenant);
}

bool FinalBackups::has_moved(GuestId succession, uint64_t generation) const {
  return std::ranges::any_of(by_state_, [&](const auto& each) {
    const FinalBackupRecord& record = each.second;
    return record.succession == succession && record.generation >= generation &&
           !record.successor.empty();
  });
}

Outcome<> FinalBackups::check_start(const GuestSpec& spec) const {
  const auto found = by_state_.find(spec.origin);
  if (spec.archive.value.restored_as != RestoredAs::kMove || found == by_state_.end() ||
      found->second.successor.empty()) {
    return {};
  }
  return refuse(Refusal::Kind::kUndone,
                "the guest of that file has been restored already, as {}, and the file lacks what "
                "it did since. Use a later backup, or --from-archive. Or leave --continue out, and "
                "review the calls with `tercet calls`",
                found->second.successor);
}

void FinalBackups::on_start(const GuestSpec& spec) {
  if (spec.archive.value.generation == 0) {
    // A fork uses the file up too: once it is released, it makes calls that the file lacks.
    const auto found = by_state_.find(spec.origin);
    if (found == by_state_.end()) {
      if (spec.archive.value.restored_as == RestoredAs::kMove)
        add(spec.origin, {spec.tenant, spec.name});
    } else if (found->second.successor.empty()) {
      found->second.successor = spec.name;
      write(spec.origin, found->second);
    }
    return;
  }
  for (auto& [state, record] : by_state_) {
    if (record.succession != succession_of(spec) || !record.successor.empty()) continue;
    record.successor = spec.name;
    record.succession = {};
    write(state, record);
  }
}

void FinalBackups::on_stop(const Guest& guest, const std::string& state) {
  const GuestSpec& spec = guest.record.spec;
  if (!state.empty() && !by_state_.contains(state))
    add(state, {spec.tenant, {}, succession_of(spec), spec.archive.value.generation});
  // A guest that never started has done nothing, so its file still lacks nothing.
  const auto own = by_state_.find(spec.origin);
  if (own == by_state_.end() || !guest.assignment().fresh ||
      spec.archive.value.restored_as != RestoredAs::kMove) {
    return;
  }
  own->second.successor.clear();
  write(own->first, own->second);
}

void FinalBackups::write(const std::string& state, const FinalBackupRecord& record) {
  constexpr size_t kMostLastingBytesOfTenant = 64 << 10;  // Over 200 records.
  chain_.append({{kFinalBackups + state, print_record(record)}});
  const std::string own = kRecentBackups + record.tenant + "/";
  lasting_.write(own + state, record);
  lasting_.prune(own, kMostLastingBytesOfTenant, [](const std::string&) { return true; });
}

void FinalBackups::add(const std::string& state, FinalBackupRecord record) {
  std::map<uint64_t, const std::string*> own;
  for (const auto& [other, each] : by_state_) {
    if (each.tenant == record.tenant) own[each.number] = &other;
  }
  record.number = own.empty() ? 0 : own.rbegin()->first + 1;
  if (own.size() >= kMostOfTenant) {
    const auto oldest = by_state_.extract(*own.begin()->second);
    chain_.append({{kFinalBackups + oldest.key(), std::nullopt}});
  }
  write(state, by_state_[state] = std::move(record));
}

}  // namespace tercet::controller
