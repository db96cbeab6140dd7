#include "controller/recovery/site_restorer.h"

#include "cluster/archive/site_list.h"
#include "cluster/records/keys.h"
#include "controller/recovery/lost_records.h"

namespace tercet::controller {
namespace {

constexpr Duration kPatienceForLostGuests = 10min;

using RecordKeys = std::set<std::pair<std::string, std::string>>;  // Each after its site's id.

RecordKeys keys_of(const std::vector<archive::SiteRecords>& sites) {
  RecordKeys all;
  for (const archive::SiteRecords& site : sites) {
    for (const auto& [key, value] : site.records) all.emplace(site.site, key);
  }
  return all;
}

// A cluster that was given up before any use has records too, which it got from the archivers.
bool was_in_use(const archive::SiteRecords& site) {
  return !site.guests.empty() || std::ranges::any_of(site.records, [](const auto& record) {
    return record.key.starts_with(cluster::keys::kTenants);
  });
}

// One copy of each, newest site first. An archiver that was down has an older copy.
std::vector<archive::SiteRecords> newest_copies(
    const archive::ArchiverPoll::Answers<archive::AskFormerSites>& answers) {
  std::vector<archive::SiteRecords> sites;
  for (const auto& [archiver, copies] : answers) {
    for (const archive::SiteRecords& copy : copies) {
      const auto known = std::ranges::find(sites, copy.site, &archive::SiteRecords::site);
      if (known == sites.end()) {
        sites.push_back(copy);
      } else if (std::pair(copy.revision, known->guests.size()) >
                 std::pair(known->revision, copy.guests.size())) {
        *known = copy;
      }
    }
  }
  std::ranges::sort(sites, std::greater(), &archive::SiteRecords::written);
  const RecordKeys marks = keys_of(sites);
  for (archive::SiteRecords& site : sites) {
    auto progress = archive::WatchProgress::of(site);
    for (const auto& [archiver, copies] : answers) {
      const auto copy = std::ranges::find(copies, site.site, &archive::SiteRecords::site);
      if (copy != copies.end()) progress.merge(archive::WatchProgress::of(*copy));
    }
    std::move(progress).store_in(site);
    std::erase_if(site.guests, [&](const auto& guest) {
      // Only a later site's mark counts, since the guest may have gone back to this one.
      return std::any_of(sites.data(), &site, [&](const archive::SiteRecords& later) {
        return marks.contains({later.site, cluster::keys::taken_over(site.site, guest.succession)});
      });
    });
  }
  return sites;
}

}  // namespace

SiteRestorer::SiteRestorer(const cluster::Context& context, const Dependencies& parts)
    : context_(context), parts_(parts) {
  if (parts.mirror.get(cluster::keys::kRestoringSite).value)
    expected_until_ = context.loop.now() + kPatienceForLostGuests;
}

void SiteRestorer::ask(std::function<void(const Answers&)> then) {
  const auto poll = polls_.emplace(polls_.end());
  *poll = archive::ArchiverPoll::ask(context_.loop, context_.network, parts_.archivers.all(),
                                     archive::AskFormerSites{}, 3s,
                                     [this, poll, then = std::move(then)](const Answers& answers) {
                                       const auto ended = std::move(*poll);
                                       polls_.erase(poll);
                                       then(answers);
                                     });
}

void SiteRestorer::start(Done<std::vector<ArchivedGuest>> done) {
  if (done_) return done(refuse(Refusal::Kind::kNotYet, "the site is being restored: try again"));
  done_ = std::move(done);
  ask([this](const Answers& answers) {
    parts_.chain.when_committed(
        [guests = restore(answers), tell = std::exchange(done_, nullptr)](Outcome<> committed) {
          tell(committed.and_then([&] { return guests; }));
        });
  });
}

void SiteRestorer::find_lost(const std::string& name,
                             std::function<void(std::optional<GuestId>)> done) {
  ask([this, name, done = std::move(done)](const Answers& answers) {
    const std::vector<archive::SiteRecords> sites = newest_copies(answers);
    const std::vector<ArchivedGuest> missing = missing_from(sites);
    const auto found = std::ranges::find(missing, name, &ArchivedGuest::name);
    if (found == missing.end()) return done(std::nullopt);
    expect_guests_of(sites);
    done(found->succession);
  });
}

void SiteRestorer::expect_guests_of(const std::vector<archive::SiteRecords>& sites) {
  for (const archive::SiteRecords& site : sites) {
    for (const auto& guest : site.guests)
      expected_[cluster::keys::taken_over(site.site, guest.succession)] = guest;
  }
  for (const ArchivedGuest& lost : missing_from(sites)) {
    if (lost.was_superseded)
      std::erase_if(expected_,
                    [&](const auto& each) { return each.second.succession == lost.succession; });
  }
  if (expected_.empty()) return;
  if (!expected_until_) parts_.chain.append({{cluster::keys::kRestoringSite, "{}"}});
  expected_until_ = context_.loop.now() + kPatienceForLostGuests;
}

void SiteRestorer::tick(bool is_restoring) {
  const RealTime now = context_.loop.now();
  if (!expected_until_) return;
  const size_t come_back = std::erase_if(expected_, [&](const auto& each) {
    if (!is_back(each.second)) return false;
    parts_.chain.append({{each.first, "{}"}});
    return true;
  });
  if (now >= *expected_until_ || (come_back > 0 && expected_.empty())) {
    expected_.clear();
    expected_until_.reset();
    return parts_.chain.append({{cluster::keys::kRestoringSite, std::nullopt}});
  }
  if (is_restoring) expected_until_ = now + kPatienceForLostGuests;
  // An earlier leader wrote the mark.
  if (!expected_.empty() || !polls_.empty() || now < next_look_) return;
  next_look_ = now + 1s;
  ask([this](const Answers& answers) {
    expect_guests_of(newest_copies(answers));
    if (expected_until_ && !answers.empty() && expected_.empty())
      expected_until_ = context_.loop.now();
  });
}

void SiteRestorer::cancel(const Refusal& why) {
  polls_.clear();
  if (done_) std::exchange(done_, nullptr)(tl::unexpected(why));
}

Outcome<std::vector<ArchivedGuest>> SiteRestorer::restore(const Answers& answers) {
  const std::vector<archive::SiteRecords> sites = newest_copies(answers);
  if (sites.empty()) {
    return refuse(Refusal::Kind::kNotFound,
                  "no archiver that answered has served another cluster: start the lost cluster's "
                  "archivers, on their --data-dir, with this cluster's --etcd");
  }
  for (const archive::SiteRecords& site : sites) {
    put_back_records(site);
    if (was_in_use(site)) break;
  }
  expect_guests_of(sites);
  return missing_from(sites);
}

bool SiteRestorer::is_back(const archive::SiteRecords::Guest& guest) const {
  const Guest* listed = parts_.state.find(guest.name);
  return listed && succession_of(listed->record.spec) == guest.succession;
}

std::vector<ArchivedGuest> SiteRestorer::missing_from(
    const std::vector<archive::SiteRecords>& sites) const {
  std::vector<ArchivedGuest> guests;
  std::set<std::string> names;
  const RecordKeys marks = keys_of(sites);
  for (const archive::SiteRecords& site : sites) {
    for (const auto& guest : site.guests) {
      if (is_back(guest) || !names.insert(guest.name).second) continue;
      const bool was_superseded = std::ranges::any_of(sites, [&](const auto& later) {
        return marks.contains({later.site, cluster::keys::superseded(site.site, guest.succession)});
      });
      guests.push_back({guest.name, guest.succession, was_superseded});
    }
  }
  return guests;
}

void SiteRestorer::put_back_records(const archive::SiteRecords& site) {
  namespace keys = cluster::keys;
  LostRecords{context_, parts_.mirror, parts_.chain, parts_.lasting}.put_back(site);
  const std::string mark = keys::kRestoredSites + site.site;
  if (!parts_.mirror.get(mark).value) parts_.chain.append({{mark, ""}});
}

}  // namespace tercet::controller
