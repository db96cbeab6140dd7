#include "archiver/core/format5_witness.h"

#include "cluster/membership/record_checks.h"
#include "cluster/membership/site_id.h"
#include "cluster/records/format5_records.h"
#include "cluster/records/rebuilt_lineage.h"
#include "common/base/codec.h"

namespace tercet::archive {
namespace {

namespace format5 = cluster::format5;
using format5::PrunedStops;

constexpr Duration kWitnessPeriod = 100ms;
constexpr size_t kMostWrittenBack = 16;  // Inside the store's limit on one transaction.
constexpr const char* kPrunedStops = "/archiver/pruned-stops";

}  // namespace

Format5Witness::Format5Witness(const cluster::Context& context, const cluster::Mirror& mirror,
                               std::string id, ArchiveStore& store)
    : context_(context),
      mirror_(mirror),
      id_(std::move(id)),
      store_(store),
      timer_(context.loop.make_timer([this] { tell_etcd(); })) {}

void Format5Witness::follow(const std::vector<Store::Item>& changes) {
  const std::string site = cluster::site_id(mirror_);
  if (!is_needed() || site.empty()) return;
  bool has_changed = site != site_;
  if (has_changed) begin_site(site);
  for (const Store::Item& item : has_changed ? mirror_.under(cluster::keys::kState) : changes) {
    if (format5::is_lasting(item.key)) has_changed |= follow_lasting(item);
    if (item.key.starts_with(cluster::keys::kGuests))
      has_changed |= follow_guest(item.key.substr(cluster::keys::kGuests.size()));
  }
  if (has_changed) record_site();
}

void Format5Witness::begin_site(const std::string& site) {
  site_ = site;
  timer_->set(context_.loop.now());
  const auto known = store_.catalog().sites().find(site);
  if (known == store_.catalog().sites().end()) return;
  for (const auto& [key, value] : known->second.records) {
    records_[key] = value;
    if (format5::is_lasting(key)) unconfirmed_.insert(key);
    if (key == kPrunedStops) pruned_ = decode<PrunedStops>(ByteView(value)).value_or(PrunedStops{});
  }
  for (const auto& [name, succession] : known->second.guests) {
    if (mirror_.get(cluster::keys::kGuests + name).value) successions_[name] = succession;
  }
}

bool Format5Witness::follow_lasting(const Store::Item& item) {
  unconfirmed_.insert(item.key);
  if (!item.value && item.key.starts_with(format5::kStopped)) note_pruned_stop(item.key);
  if (!item.value)
    return !item.key.starts_with(cluster::keys::kRevoked) && records_.erase(item.key) > 0;
  if (!format5::version_of(item.key, *item.value)) return false;
  Bytes& known = records_.try_emplace(item.key, *item.value).first->second;
  known = format5::merge(item.key, item.value, known);
  return true;
}

// A record that cannot be read is no stop.
bool Format5Witness::follow_guest(const std::string& name) {
  auto reading = cluster::read_guest(mirror_, name);
  if (reading.is_damaged()) return false;
  ahead_.erase(name);
  const std::optional<cluster::GuestRecord> guest = std::move(reading).if_sound();
  const std::string key = "/archiver/lineage/" + name;
  if (!guest) return records_.erase(key) + successions_.erase(name) > 0;

  recall_pruned_stop(*guest);
  const auto known = decode<KeptReplica>(ByteView(records_[key]));
  if (known && known->guest == guest->spec.id && !accounts_for(*guest, known->lineage)) {
    ahead_[name] = *known;
  } else {
    const Bytes now = encode(KeptReplica{.guest = guest->spec.id, .lineage = guest->lineage});
    has_new_lineages_ |= std::exchange(records_[key], now) != now;
  }
  return std::exchange(successions_[name], succession_of(guest->spec)) !=
         succession_of(guest->spec);
}

// The record of a stop that was overruled is deleted too, but its guest has more forced recoveries.
void Format5Witness::note_pruned_stop(const std::string& key) {
  const auto known = records_.find(key);
  if (known == records_.end()) return;
  const auto stop = cluster::parse_record<format5::StoppedRecord>(known->second);
  if (!stop) return;
  pruned_.add(cluster::keys::id_at_end_of(key), stop->forced_recoveries);
  records_[kPrunedStops] = encode(pruned_);
}

void Format5Witness::recall_pruned_stop(const cluster::GuestRecord& guest) {
  const std::optional<uint64_t> forced_recoveries = pruned_.forced_recoveries_of(guest.spec.id);
  if (!forced_recoveries || *forced_recoveries < guest.lineage.forced_recoveries) return;
  const std::string key = format5::stop_key(guest.spec.tenant, guest.spec.id);
  records_.try_emplace(key, cluster::print_record(format5::StoppedRecord{*forced_recoveries}));
  unconfirmed_.insert(key);
}

void Format5Witness::record_site() {
  has_new_lineages_ = false;
  SiteRecords now{site_, mirror_.revision(), context_.loop.wall_time()};
  for (const auto& [key, value] : records_) now.records.push_back({key, value});
  for (const auto& [name, succession] : successions_) now.guests.push_back({name, succession});
  store_.record(std::move(now));
}

void Format5Witness::tell_etcd() {
  if (!is_needed()) return;
  timer_->set(context_.loop.now() + kWitnessPeriod);
  if (has_new_lineages_) record_site();

  Store::Transaction transaction;
  const auto write = [&](const Store::Item& present, const std::optional<Bytes>& wanted) {
    if (present.value == wanted || transaction.writes.size() == kMostWrittenBack) return;
    transaction.conditions.push_back({present.key, present.modified});
    transaction.writes.push_back({present.key, wanted});
  };
  cluster::KeptRecord ahead;
  for (const auto& [name, guest] : ahead_) {
    if (ahead.replicas.size() < cluster::KeptRecord::kMaxReplicas) ahead.replicas.push_back(guest);
  }
  write(mirror_.get(format5::kRemembered + id_),
        ahead_.empty() ? std::nullopt : std::optional(print_record(ahead)));
  // What is known may itself be out of date, so it grants nothing in place of a missing record.
  std::erase_if(unconfirmed_, [&](const std::string& key) {
    const Store::Item item = mirror_.get(key);
    const bool is_token = key.starts_with(cluster::keys::kTenants);
    const bool is_grant = is_token || key.starts_with(cluster::keys::kQuotas);
    return !records_.contains(key) || item.value == records_.at(key) ||
           (item.value ? is_grant && !format5::version_of(key, *item.value) : is_token);
  });
  for (const std::string& key : unconfirmed_) write(mirror_.get(key), records_.at(key));
  if (!transaction.writes.empty())
    context_.store.commit(std::move(transaction), [](const auto&) {});
}

}  // namespace tercet::archive
