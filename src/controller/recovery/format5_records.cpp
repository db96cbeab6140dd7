#include "controller/recovery/format5_records.h"

#include "cluster/records/format5_records.h"
#include "cluster/records/rebuilt_lineage.h"
#include "common/base/json.h"
#include "controller/policy/timings.h"
#include "protocol/archive/register_origins.h"

namespace tercet::controller {

using namespace cluster;
using namespace cluster::format5;

Format5Records::Format5Records(const Context& context, const Parts& parts)
    : context_(context), parts_(parts), next_poll_(context.loop.now()) {
  for (const Store::Item& item : parts.mirror.under(kRemembered)) follow(item);
  read_etcd();
  parts.records.before_write([this](const std::string& key, Bytes value) {
    return is_in_use() ? with_next_version(parts_.records.get(key).value, value) : value;
  });
  parts.successions.on_write(std::bind_front(&Format5Records::write_succession, this));
  parts.state.on_removal(std::bind_front(&Format5Records::write_stop, this));
}

void Format5Records::follow(const Store::Item& item) {
  has_news_ |= item.key.starts_with(kStopped) || item.key.starts_with(kRecentBackups);
  if (!item.key.starts_with(kRemembered)) return;
  for (const KeptReplica& entry :
       context_.read<KeptRecord>(item).if_sound().value_or(KeptRecord{}).replicas) {
    const Guest* guest = parts_.state.find(entry.guest);
    if (guest && !accounts_for(guest->record, entry.lineage))
      remembered_[entry.guest][item.key.substr(kRemembered.size())] = entry.lineage;
  }
}

void Format5Records::tick() {
  if (has_news_) read_etcd();
  if (parts_.records.is_whole()) ask_archivers();
  if (parts_.records.label().is_kept && !std::exchange(are_deleted_, true)) delete_from_etcd();
}

// Reading.

// A leader of the last release may have started and stopped guests, and has told the register
// nothing.
void Format5Records::read_etcd() {
  has_news_ = !parts_.records.is_whole();
  if (has_news_ || parts_.records.label().term > 0) return;
  is_reading_ = true;
  Successions& successions = parts_.successions;
  const auto read_listed = [&](const GuestSpec& spec, uint64_t forced_recoveries) {
    const auto stop =
        context_.read<StoppedRecord>(parts_.mirror.get(stop_key(spec.tenant, spec.id))).if_sound();
    const auto record = successions.find(succession_of(spec));
    const bool is_stopped = stop && stop->forced_recoveries >= forced_recoveries;
    if (record && record->guest == spec.id && record->is_live() != is_stopped) return;
    parts_.records.begin_step();
    successions.begin(spec);
    if (is_stopped) successions.give_up(succession_of(spec));
  };
  for (const auto& [id, guest] : parts_.state.guests())
    read_listed(guest.record.spec, guest.record.lineage.forced_recoveries);
  for (const auto& [name, guest] : parts_.state.quarantined()) {
    if (guest.spec.id != GuestId{}) read_listed(guest.spec, UINT64_MAX);
  }
  // Those without a guest are of lost sites.
  for (const GuestId id : successions.missing()) {
    if (successions.find(id)->guest != GuestId{}) successions.give_up(id);
  }
  for (const std::string& prefix : {kStopped, kFinalBackups, kRecentBackups}) {
    for (const Store::Item& item : parts_.mirror.under(prefix)) read_record(item.key, *item.value);
  }
  is_reading_ = false;
}

void Format5Records::read_record(const std::string& key, const Bytes& value) {
  Successions& successions = parts_.successions;
  const auto write = [&](GuestId id, const SuccessionRecord& record) {
    parts_.records.begin_step();
    successions.write(id, record);
  };
  constexpr auto kEnded = SuccessionRecord::Stage::kEnded;
  if (key.starts_with(kStopped)) {
    const GuestId id = keys::id_at_end_of(key);
    const Result<StoppedRecord> stop = parse_record<StoppedRecord>(value);
    if (successions.find(id) || parts_.state.find(id)) return;
    return write(id, {.tenant = key.substr(kStopped.size(), key.rfind('/') - kStopped.size()),
                      .guest = id,
                      .stage = kEnded,
                      .was_starting = stop && stop->was_starting});
  }
  const std::string state = key.substr(key.rfind('/') + 1);
  const Result<FinalBackupRecord> file = parse_record<FinalBackupRecord>(value);
  const std::optional<GuestId> known = successions.find_by_final_state(state);
  if (!file || (!known && file->succession == GuestId{})) return;
  const GuestId id = known.value_or(file->succession);
  SuccessionRecord record = successions.find(id)
                                ? *successions.find(id)
                                : SuccessionRecord{.tenant = file->tenant, .stage = kEnded};
  const std::optional<FinalBackup>& had = record.final_backup;
  const bool is_news = known ? had->successor.empty() && !file->successor.empty()
                             : !had || had->generation < file->generation;
  if (!is_news) return;
  record.final_backup = {state, file->generation, file->successor,
                         !file->successor.empty() && file->succession != GuestId{}};
  write(id, record);
}

bool Format5Records::was_read(const ArchiverSets::Set& set) const {
  const size_t heard = std::ranges::count_if(
      set.members, [&](const ArchiverAddress& member) { return told_.contains(member); });
  return heard >= archive_quorum(set.size);
}

void Format5Records::ask_archivers() {
  if (context_.loop.now() < next_poll_) return;
  next_poll_ = context_.loop.now() + timings::kEtcdRetry;
  for (const auto& [name, set] : parts_.archivers.sets()) {
    for (const ArchiverAddress& member : set.members) {
      const Store::Revision registered = parts_.mirror.get(keys::kArchivers + member.id).modified;
      if ((told_.contains(member) && told_.at(member) == registered) || polls_.contains(member))
        continue;
      const auto on_end = [this, member, registered, set = set](auto answers) {
        const auto ended = polls_.extract(member);
        if (answers.empty()) return;
        const bool was_read_before = was_read(set);
        told_[member] = registered;
        for (archive::SiteRecords& site : answers.front().second) note_site(std::move(site));
        if (!was_read_before && was_read(set)) read_sites();
      };
      polls_[member] = archive::ArchiverPoll::ask(context_.loop, context_.network, {member},
                                                  archive::AskFormerSites{},
                                                  timings::kDiskQuestionPatience, on_end);
    }
  }
}

// An archiver that was down has an older copy of a site.
void Format5Records::note_site(archive::SiteRecords site) {
  const auto [known, is_first] = sites_.try_emplace(site.site, site);
  archive::SiteRecords& had = known->second;
  if (is_first ||
      std::pair(site.revision, had.guests.size()) <= std::pair(had.revision, site.guests.size())) {
    return;
  }
  if (site.revision > had.revision) {
    for (const auto& [name, succession] : had.guests) unlisted_.insert(succession);
  }
  had = std::move(site);
}

bool Format5Records::is_unread(const archive::SiteRecords& site) const {
  return !archive::covers_site(parts_.records.label().origins, site.site, site.revision);
}

std::vector<std::string> Format5Records::read_former_sites() {
  std::vector<std::string> origins;
  for (const auto& [id, site] : sites_) {
    if (is_unread(site))
      origins.push_back(archive::origin_of_site(id, site.revision, context_.loop.random_bytes(8)));
  }
  if (!origins.empty()) read_sites();
  return origins;
}

void Format5Records::read_sites() {
  std::vector<const archive::SiteRecords*> sites;
  for (const auto& [id, site] : sites_) {
    sites.push_back(&site);
    for (const auto& [name, succession] : site.guests) unlisted_.erase(succession);
  }
  std::ranges::stable_sort(sites, std::greater(), &archive::SiteRecords::written);

  is_reading_ = true;
  for (const GuestId id : std::exchange(unlisted_, {})) {
    const auto record = parts_.successions.find(id);
    if (record && record->is_live() && record->guest == GuestId{}) parts_.successions.give_up(id);
  }
  std::set<std::string> of_later_sites;
  for (const archive::SiteRecords* each : sites) {
    const archive::SiteRecords& site = *each;
    if (!is_unread(site)) {
      for (const auto& [key, value] : site.records) of_later_sites.insert(key);
      continue;
    }
    for (const auto& [name, succession] : site.guests) {
      const std::string mark = fmt::format("{}{}/{}", kRestoredSites, site.site, succession);
      if (parts_.successions.find(succession) || parts_.successions.find_missing(name) ||
          parts_.state.find(name) || of_later_sites.contains(mark) ||
          of_later_sites.contains(mark + "/superseded") || parts_.mirror.get(mark).value ||
          parts_.mirror.get(mark + "/superseded").value) {
        continue;
      }
      parts_.records.begin_step();
      parts_.successions.write(succession, SuccessionRecord{name});
    }
    for (const auto& [key, value] : site.records) {
      of_later_sites.insert(key);
      if (!is_lasting(key) || !version_of(key, value)) continue;
      Register::covers(key) ? read_lasting(key, value) : read_record(key, value);
    }
  }
  is_reading_ = false;
}

void Format5Records::read_lasting(const std::string& key, const Bytes& value) {
  // Under other credentials the same id is another node. Format 4 named none.
  if (key.starts_with(keys::kRevoked) && value != "{}" &&
      value != revocation_under(context_.seal_key)) {
    return;
  }
  // What was written in format 6 has no version, and is later.
  const std::optional<Bytes> present = parts_.records.get(key).value;
  if (!present || version_of(key, *present) != 0)
    parts_.records.take(key, merge(key, present, value));
}

// Writing.

Bytes Format5Records::with_next_version(const std::optional<Bytes>& present,
                                        ByteView printed) const {
  const int64_t last = version_of({}, present.value_or("")).value_or(0);
  const RecordVersion next{std::max(last + 1, context_.loop.wall_time().time_since_epoch() / 1ms),
                           parts_.chain.revision()};
  json::Value record = json::parse_value(printed).value();
  std::get<json::Object>(record.held).emplace_back("version", json::to_value(next));
  return json::print_value(record, false);
}

void Format5Records::write_succession(GuestId id, const SuccessionRecord& record) {
  if (is_reading_ || !is_in_use()) return;
  const std::string stop = stop_key(record.tenant, record.guest);
  if (record.is_live() && parts_.mirror.get(stop).value) parts_.chain.amend({{stop, std::nullopt}});
  if (!record.final_backup || record.final_backup->state.empty()) return;
  const auto& [state, generation, successor, has_moved] = *record.final_backup;
  const GuestId succession = successor.empty() || has_moved ? id : GuestId{};
  const Bytes printed = print_record(
      FinalBackupRecord{record.tenant, successor, succession, generation, record.number});
  const std::string recent = kRecentBackups + record.tenant + "/" + state;
  parts_.chain.amend({{kFinalBackups + state, printed},
                      {recent, with_next_version(parts_.mirror.get(recent).value, printed)}});
}

void Format5Records::write_stop(const GuestRecord& guest) {
  if (!is_in_use()) return;
  const GuestSpec& spec = guest.spec;
  const std::vector<Store::Item> earlier = parts_.mirror.under(kStopped + spec.tenant + "/");
  if (earlier.size() >= Successions::kMostEnded)
    parts_.chain.amend({{std::ranges::min(earlier, {}, &Store::Item::modified).key, std::nullopt}});
  const auto record = parts_.successions.find(succession_of(spec));
  const StoppedRecord stop{guest.lineage.forced_recoveries, record && record->was_starting};
  const std::string key = stop_key(spec.tenant, spec.id);
  parts_.chain.amend({{key, with_next_version(parts_.mirror.get(key).value, print_record(stop))}});
}

void Format5Records::delete_from_etcd() {
  for (const std::string& prefix :
       {kStopped, kFinalBackups, kRecentBackups, kRestoredSites, kRemembered, kRecalled}) {
    for (const Store::Item& item : parts_.mirror.under(prefix))
      parts_.chain.append({{item.key, std::nullopt}});
  }
}

}  // namespace tercet::controller
