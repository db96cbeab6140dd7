#include "controller/recovery/site_restorer.h"

#include "cluster/records/keys.h"
#include "controller/recovery/lost_records.h"

namespace tercet::controller {
namespace {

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
  return sites;
}

}  // namespace

void SiteRestorer::start(Done<std::vector<ArchivedGuest>> done) {
  if (done_) return done(refuse(Refusal::Kind::kNotYet, "the site is being restored: try again"));
  done_ = std::move(done);
  poll_ = archive::ArchiverPoll::ask(
      context_.loop, context_.network, parts_.archivers.all(), archive::AskFormerSites{}, 3s,
      [this](const Answers& answers) {
        parts_.chain.when_committed(
            [guests = restore(answers), tell = std::exchange(done_, nullptr)](Outcome<> committed) {
              tell(committed.and_then([&] { return guests; }));
            });
      });
}

void SiteRestorer::cancel(const Refusal& why) {
  poll_.reset();
  if (done_) std::exchange(done_, nullptr)(tl::unexpected(why));
}

Outcome<std::vector<ArchivedGuest>> SiteRestorer::restore(const Answers& answers) {
  const std::vector<archive::SiteRecords> sites = newest_copies(answers);
  if (sites.empty()) {
    return refuse(Refusal::Kind::kNotFound,
                  "no archiver that answered has served another cluster: start the lost cluster's "
                  "archivers, on their --data-dir, with this cluster's --etcd");
  }
  const auto newest = std::ranges::find_if(
      sites, [](const auto& site) { return !site.records.empty() || !site.guests.empty(); });
  if (newest != sites.end()) put_back_records(*newest);

  std::vector<ArchivedGuest> guests;
  std::set<std::string> names;
  for (const archive::SiteRecords& site : sites) {
    for (const auto& [name, succession] : site.guests) {
      const Guest* listed = parts_.state.find(name);
      if (listed && succession_of(listed->record.spec) == succession) continue;
      if (names.insert(name).second) guests.push_back({name, succession});
    }
  }
  return guests;
}

// Quotas only once, or a repeat would bring back one that has been changed since.
void SiteRestorer::put_back_records(const archive::SiteRecords& site) {
  namespace keys = cluster::keys;
  LostRecords{context_, parts_.mirror, parts_.chain, parts_.lasting}.put_back(site);
  const std::string mark = keys::kRestoredSites + site.site;
  if (parts_.mirror.get(mark).value) return;
  for (const auto& [key, value] : site.records) {
    if (parts_.mirror.get(key).value) continue;
    if (!key.starts_with(keys::kQuotas)) continue;
    if (const auto quota = cluster::parse_record<cluster::QuotaRecord>(value))
      (void)parts_.quotas.change(key.substr(keys::kQuotas.size()), *quota);
  }
  parts_.chain.append({{mark, ""}});
}

}  // namespace tercet::controller
