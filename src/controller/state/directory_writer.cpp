#include "controller/state/directory_writer.h"

#include "cluster/records/env_encryption.h"
#include "common/base/format_rules.h"
#include "common/base/hash.h"
#include "common/base/probe.h"

namespace tercet::controller {
namespace {

using namespace cluster;

constexpr format_rules::Rule kHasDirectory{Format::kSixth};

// Less than a transaction's worth, so that no repair waits behind many.
constexpr size_t kMendsPerTick = 32;
constexpr size_t kNamesCheckedPerTick = 512;

std::string owner_key(const std::string& name) { return keys::in_directory(keys::kGuests + name); }
std::string spec_key(const std::string& name) { return keys::in_directory(keys::kSpecs + name); }

}  // namespace

void DirectoryWriter::set_format(Format format) {
  const bool is_written = kHasDirectory(format);
  if (std::exchange(is_written_, is_written) || !is_written) return;
  for (const std::string& prefix : {keys::kGuests, keys::kSpecs, owner_key(""), spec_key("")}) {
    for (const Store::Item& item : mirror_.under(prefix))
      doubted_names_.insert(keys::last_part_of(item.key));
  }
}

std::optional<OwnerRecord> DirectoryWriter::listed_owner(const std::string& name) const {
  const std::optional<Bytes> stored = mirror_.get(owner_key(name)).value;
  const Result<OwnerRecord> owner = stored ? parse_record<OwnerRecord>(*stored) : fail("none");
  return owner ? std::optional(*owner) : std::nullopt;
}

void DirectoryWriter::add_copies(const std::string& name, const GuestRecord* before,
                                 const GuestRecord* after, Writes& writes) {
  if (!is_written_) {
    // The mirror may not have it yet when the format rises.
    after ? void(doubted_names_.insert(name)) : void(doubted_names_.erase(name));
    return;
  }
  Writes copies;
  bool has_new_spec = false;
  for (const auto& [key, value] : writes) {
    has_new_spec |= key.starts_with(keys::kSpecs);
    if (key.starts_with(keys::kSpecs)) copies.push_back({spec_key(name), value});
    if (key.starts_with(keys::kGuests) && after)
      copies.push_back({keys::owned_by(after->assignment.gateway) + name, value});
  }
  const std::optional<OwnerRecord> last = before ? OwnerRecord::of(*before) : listed_owner(name);
  if (last && (!after || last->gateway != after->assignment.gateway))
    copies.push_back({keys::owned_by(last->gateway) + name, std::nullopt});
  if (!after) {
    copies.push_back({owner_key(name), std::nullopt});
  } else if (has_new_spec || !last || !last->describes(*after)) {
    copies.push_back({owner_key(name), print_record(OwnerRecord::of(*after))});
  }
  std::ranges::move(copies, std::back_inserter(writes));
}

void DirectoryWriter::write_again(const GuestRecord& record) {
  if (!is_written_) return;
  const std::string& name = record.spec.name;
  // A spec's stored form can change when the leader is given the guest's key.
  std::optional<Bytes> spec = stored_spec(record.spec);
  if (checksum(*spec) != record.spec_checksum) spec = mirror_.get(keys::kSpecs + name).value;
  chain_.append({{owner_key(name), print_record(OwnerRecord::of(record))},
                 {spec_key(name), std::move(spec)},
                 {keys::owned_by(record.assignment.gateway) + name, print_record(record)}});
}

void DirectoryWriter::doubt(const std::string& key) {
  if (!key.starts_with(keys::kDirectory)) return;
  last_set_.erase(key);
  if (key.starts_with(owner_key("")) || key.starts_with(spec_key("")))
    doubted_names_.insert(keys::last_part_of(key));
}

bool DirectoryWriter::mend(const std::string& name) {
  const auto [record, is_quarantined] = find_(name);
  const std::optional<OwnerRecord> owner = listed_owner(name);
  const std::optional<Bytes> spec = mirror_.get(spec_key(name)).value;
  const bool is_listed = spec || mirror_.get(owner_key(name)).value;
  if (record) {
    if (owner && owner->describes(*record) && spec && checksum(*spec) == record->spec_checksum)
      return false;
    TERCET_PROBE("controller: mended the directory");
    write_again(*record);
  } else if (is_quarantined) {
    // Gateways must go on as they were, and not take the guest for stopped.
    if (is_listed) return false;
    chain_.append({{owner_key(name), print_record(OwnerRecord{})}});
  } else {
    if (!is_listed) return false;
    Writes writes{{spec_key(name), std::nullopt}};
    add_copies(name, nullptr, nullptr, writes);
    chain_.append(std::move(writes));
  }
  return true;
}

void DirectoryWriter::set(Writes wanted) {
  std::erase_if(wanted, [&](const Store::Write& write) {
    const auto last = last_set_.try_emplace(write.key, mirror_.get(write.key).value).first;
    return std::exchange(last->second, write.value) == write.value;
  });
  if (!wanted.empty()) chain_.append(std::move(wanted));
}

void DirectoryWriter::tick() {
  if (!is_written_) return set({{keys::kDirectoryIsWhole, std::nullopt}});
  for (size_t checked = 0, mended = 0; !doubted_names_.empty(); ++checked) {
    if (checked == kNamesCheckedPerTick || mended == kMendsPerTick) return;
    mended += mend(doubted_names_.extract(doubted_names_.begin()).value());
  }
  Writes wanted{{keys::kDirectoryIsWhole, "{}"}};
  for (const std::string& key : {keys::kRestoringSite, keys::kAllListed, keys::kDeadline})
    wanted.push_back({keys::in_directory(key), mirror_.get(key).value});
  set(std::move(wanted));
}

void DirectoryWriter::on_commit(const Writes& writes) {
  for (const auto& [key, value] : writes) {
    if (key == keys::kDirectoryIsWhole) is_whole_ = value.has_value();
  }
}

}  // namespace tercet::controller
