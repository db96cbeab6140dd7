#include "archiver/core/register_keeper.h"

#include "archiver/core/missed_stops.h"
#include "cluster/records/past_page.h"
#include "common/base/check.h"
#include "protocol/archive/register_origins.h"

namespace tercet::archive {

KeptRegister RegisterKeeper::without_entries() const {
  const RegisterCopy& own = kept().copy;
  return {kept().promised, {own.mark, own.keepers, own.origins, {}, own.may_be_behind}};
}

ReadRegister::Answer RegisterKeeper::read(const RegisterDigests& known, uint64_t start) const {
  const RegisterEntries& entries = kept().copy.entries;
  return {start, without_entries(), patch_for(known, entries, digests_of(entries, known.seed))};
}

AskForRegister::Answer RegisterKeeper::grant(const AskForRegister& asked, const SetView& view,
                                             uint64_t start) {
  const bool is_later = asked.claim.term > kept().promised;
  if (!is_later)
    return {view, asked.claim.term == 0, {start, without_entries(), {.is_last = true}}};
  store_.record(asked.claim);
  return {view, true, read(asked.known, start)};
}

OfferRegister::Answer RegisterKeeper::store(const OfferRegister& offer, const SetView& view) {
  const StoreRegister& sent = offer.sent;
  const RegisterCopy& own = kept().copy;
  if (need_merging(own, sent.copy)) {
    const RegisterCopy& awaited = own.is_foreign_to(sent.copy) ? own : sent.copy;
    return {view, kept().promised, {}, std::nullopt, awaited.keepers};
  }
  if (lacks_former_site(sent.copy, sent.site)) return {view, kept().promised};
  const bool follows =
      sent.after ? *sent.after == own.mark && !own.may_be_behind : sent.copy.mark >= own.mark;
  std::optional<RegisterDigests> draft;
  if (follows && sent.copy.mark.term >= kept().promised) {
    if (sent.after) {
      store_.record(sent);
      for (const RegisterEntry& entry : sent.copy.entries) act_on(entry);
    } else {
      draft = patch_draft(offer);
    }
  }
  return {view, kept().promised, own.mark, std::move(draft)};
}

bool RegisterKeeper::lacks_former_site(const RegisterCopy& copy, const std::string& site) const {
  return std::ranges::any_of(store_.catalog().sites(), [&](const auto& each) {
    return each.first != site && !covers_site(copy.origins, each.first, each.second.revision);
  });
}

// Whichever leader began the draft, its digests say whether it is now this one's copy.
std::optional<RegisterDigests> RegisterKeeper::patch_draft(const OfferRegister& offer) {
  if (!draft_) draft_ = kept().copy.entries;
  apply_patch(offer.patch, *draft_);
  RegisterDigests digests = digests_of(*draft_, offer.whole.seed);
  if (digests != offer.whole) return digests;
  RegisterCopy whole = offer.sent.copy;
  whole.entries = *std::exchange(draft_, std::nullopt);
  replace_with(std::move(whole));
  return std::nullopt;
}

// A confirmed change is on most of the set. So if this one has lost its copy, it vouches for the
// newest of its peers only if no such majority can have done without those that vouch.
void RegisterKeeper::learn(std::vector<KeptRegister> peers, size_t set_size,
                           const std::string& site) {
  const RegisterCopy& own = kept().copy;
  RegisterCopy* newest = nullptr;
  for (KeptRegister& peer : peers) {
    if (peer.promised > kept().promised) store_.record(ClaimRegister{.term = peer.promised});
    if (need_merging(peer.copy, own) || lacks_former_site(peer.copy, site)) continue;
    if (!newest || peer.copy.mark > newest->mark) newest = &peer.copy;
  }
  if (!newest || !newest->exists()) return;
  const size_t vouching = std::ranges::count_if(peers, [&](const KeptRegister& peer) {
    return peer.copy.vouches() && !need_merging(peer.copy, *newest);
  });
  const bool vouches = own.vouches() || vouching + archive_quorum(set_size) > set_size;
  if (newest->mark <= own.mark && vouches == own.vouches()) return;
  RegisterCopy learned = newest->mark > own.mark ? *newest : own;
  learned.may_be_behind = !vouches;
  replace_with(std::move(learned));
}

// Only what differs is recorded.
void RegisterKeeper::replace_with(RegisterCopy whole) {
  TERCET_CHECK(!need_merging(whole, kept().copy));
  const auto missed = find_missed_stops(kept().copy, whole);
  const RegisterEntries entries = std::exchange(whole.entries, {});
  whole.entries = changes_between(kept().copy.entries, entries);
  const StoreRegister change{.after = kept().copy.mark, .copy = std::move(whole)};
  store_.record(change);
  for (const auto& [id, record] : missed) act_on(id, record);
  for (const RegisterEntry& entry : change.copy.entries) {
    if (cluster::is_page_of_successions(entry.key)) act_on(entry);
  }
  for (const RegisterEntry& entry : entries) {
    if (!cluster::is_page_of_successions(entry.key)) act_on(entry);
  }
}

void RegisterKeeper::act_on(const RegisterEntry& entry) {
  using namespace cluster;
  if (entry.value && entry.key.starts_with(keys::kSuccessions)) {
    if (const auto record = parse_record<SuccessionRecord>(entry.value->view()))
      act_on(keys::id_at_end_of(entry.key), *record);
  }
  if (!entry.value || !is_page_of_successions(entry.key)) return;
  // This archiver may have been away when those ended. Most keepers had sealed each before it was
  // packed, so one that is unknown here needs no seal.
  for (const PastEntry& packed :
       parse_page(entry.value->view()).value_or(std::vector<PastEntry>())) {
    const GuestId id{packed.key};
    if (!store_.catalog().find(id) ||
        std::ranges::binary_search(kept().copy.entries, keys::succession(id), {},
                                   &RegisterEntry::key)) {
      continue;
    }
    if (const auto record = unpack_succession(packed)) act_on(id, *record);
  }
}

void RegisterKeeper::act_on(GuestId id, const cluster::SuccessionRecord& record) {
  seal_(id, record.generation + (record.is_live() ? 0 : 1));
  // This archiver may have missed the last generation, and what it has must expire all the same.
  const Succession* known = store_.catalog().find(id);
  const GuestSpec* last = known && !known->runs.empty() ? &known->runs.back().spec : nullptr;
  if (!known || (last && last->archive.value.generation > record.generation)) return;
  const GuestId stopped = record.is_live() ? GuestId{} : last ? last->id : record.guest;
  if (known->notes.stopped != stopped) store_.record(StopNotice{id, stopped});
}

}  // namespace tercet::archive
