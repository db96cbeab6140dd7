#include "archiver/core/register_keeper.h"

#include "cluster/records/keys.h"
#include "cluster/records/register_records.h"

namespace tercet::archive {

ClaimRegister::Answer RegisterKeeper::grant(const ClaimRegister& claim, const SetView& view) {
  const bool is_later = claim.term > kept().promised;
  if (is_later) store_.record(claim);
  return {view, is_later || claim.term == 0, kept()};
}

StoreRegister::Answer RegisterKeeper::store(const StoreRegister& sent, const SetView& view) {
  const RegisterCopy& own = kept().copy;
  const bool follows =
      sent.after ? *sent.after == own.mark && !own.may_be_behind : sent.copy.mark >= own.mark;
  if (follows && sent.copy.mark.term >= kept().promised) take(sent);
  return {view, kept().promised, own.mark};
}

// A confirmed change is on most of the set. So if this one has lost its copy, it vouches for the
// newest of its peers only if no such majority can have done without those that vouch.
void RegisterKeeper::learn(std::vector<KeptRegister> peers, size_t set_size) {
  size_t vouching = 0;
  RegisterCopy* newest = nullptr;
  for (KeptRegister& peer : peers) {
    if (peer.promised > kept().promised) store_.record(ClaimRegister{.term = peer.promised});
    vouching += peer.copy.vouches();
    if (!newest || peer.copy.mark > newest->mark) newest = &peer.copy;
  }
  if (!newest || !newest->exists()) return;
  const RegisterCopy& own = kept().copy;
  const bool vouches = own.vouches() || vouching + archive_quorum(set_size) > set_size;
  if (newest->mark <= own.mark && vouches == own.vouches()) return;
  StoreRegister learned{.copy = newest->mark > own.mark ? *newest : own};
  learned.copy.may_be_behind = !vouches;
  take(learned);
}

void RegisterKeeper::take(const StoreRegister& sent) {
  store_.record(sent);
  for (const RegisterEntry& entry : sent.copy.entries) act_on(entry);
}

void RegisterKeeper::act_on(const RegisterEntry& entry) {
  if (!entry.value || !entry.key.starts_with(cluster::keys::kSuccessions)) return;
  const auto record = cluster::parse_record<cluster::SuccessionRecord>(*entry.value);
  if (!record) return;
  const GuestId id = cluster::keys::id_at_end_of(entry.key);
  seal_(id, record->generation + (record->is_live() ? 0 : 1));
  // This archiver may have missed the last generation, and what it has must expire all the same.
  const Succession* known = store_.catalog().find(id);
  const GuestSpec* last = known && !known->runs.empty() ? &known->runs.back().spec : nullptr;
  if (!known || (last && last->archive.value.generation > record->generation)) return;
  const GuestId stopped = record->is_live() ? GuestId{} : last ? last->id : record->guest;
  if (known->notes.stopped != stopped) store_.record(StopNotice{id, stopped});
}

}  // namespace tercet::archive
