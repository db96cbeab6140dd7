#include "controller/state/register_replicator.h"

#include "cluster/membership/site_id.h"
#include "cluster/records/keys.h"
#include "common/base/hash.h"
#include "common/base/probe.h"
#include "controller/policy/timings.h"
#include "protocol/archive/register_origins.h"

namespace tercet::controller {

using archive::RegisterCopy;
using archive::RegisterMark;

namespace {

// Two sides of a merge may each have restored a guest, and their generations then order nothing.
// The guest that runs here has confirmed requests, so no record of another guest replaces its own.
void keep_running_guests(RegisterCopy& merged, const Register& own, const ClusterState& state) {
  for (const auto& [id, guest] : state.guests()) {
    const std::string key = cluster::keys::succession(succession_of(guest.record.spec));
    const auto entry =
        std::ranges::lower_bound(merged.entries, key, {}, &archive::RegisterEntry::key);
    const std::optional<Bytes> had = own.get(key).value;
    if (!had || entry == merged.entries.end() || entry->key != key || entry->value->view() == *had)
      continue;
    const auto ours = cluster::parse_record<cluster::SuccessionRecord>(*had);
    const auto theirs = cluster::parse_record<cluster::SuccessionRecord>(entry->value->view());
    if (ours && theirs && ours->guest == id && theirs->guest != id)
      entry->value = SharedBytes(*had);
  }
}

}  // namespace

RegisterReplicator::RegisterReplicator(const cluster::Context& context, Parts parts)
    : context_(context), parts_(std::move(parts)) {}

void RegisterReplicator::advance() {
  follow_archivers();
  const uint64_t known_term = parts_.records.label().term;
  if (term_ == 0 && (known_term > 0 || format_rules::has_register(parts_.state.format())))
    begin_claim(known_term);
  weigh_grants();
  take_in_former_sites();
  ask_again_if_views_differ();
  for (const auto& [name, set] : sets_) {
    for (const ArchiverAddress& member : set.members)
      claimed_sets_.contains(name) ? send_changes(member) : claim(member);
  }
  count_confirmations();
}

// A new process may have come back with an old or empty disk, so nothing is known of it.
void RegisterReplicator::follow_archivers() {
  sets_ = parts_.archivers.sets();
  std::map<ArchiverAddress, Peer> present;
  for (const auto& [name, set] : sets_) {
    for (const ArchiverAddress& member : set.members) {
      const Store::Item item = parts_.mirror.get(cluster::keys::kArchivers + member.id);
      if (auto known = peers_.extract(member);
          known && known.mapped().registered == item.modified) {
        present.insert(std::move(known));
        continue;
      }
      Peer& peer = present[member] = {.registered = item.modified, .ask_at = RealTime::min()};
      const auto record = cluster::parse_record<cluster::NodeRecord>(*item.value);
      if (term_ == 0 && record && !format_rules::has_register(Format{record->formats.newest}))
        peer.granted.emplace();
    }
  }
  peers_ = std::move(present);
  const auto is_gone = [&](const std::string& set) { return !sets_.contains(set); };
  // The operator has forgotten every keeper, so another set must take their place.
  if (claimed_sets_.contains(awaited_keepers_) && is_gone(awaited_keepers_)) begin_claim(term_);
  std::erase_if(claimed_sets_, is_gone);
}

template <class Question>
void RegisterReplicator::ask(const ArchiverAddress& archiver, const Question& question,
                             std::function<void(Peer&, typename Question::Answer)> take) {
  Peer& peer = peers_.at(archiver);
  const auto on_end = [this, &peer, take = std::move(take)](auto answers) {
    const auto ended = std::move(peer.poll);
    peer.was_silent = answers.empty();
    if (peer.was_silent) {
      peer.ask_at = context_.loop.now() + timings::kEtcdRetry;
      peer.draft.reset();
      return;
    }
    peer.view = answers.front().second.view;
    take(peer, std::move(answers.front().second));
    advance();
  };
  peer.poll = archive::ArchiverPoll::ask(context_.loop, context_.network, {archiver}, question,
                                         timings::kDiskQuestionPatience, on_end);
}

// The claim.

void RegisterReplicator::begin_claim(uint64_t above) {
  term_ = above + 1;
  claimed_sets_.clear();
  for (auto& [archiver, peer] : peers_) {
    peer.poll.reset();
    peer.reading.reset();
    peer.draft.reset();
    peer.granted.reset();
    peer.stored.reset();
  }
}

void RegisterReplicator::claim(const ArchiverAddress& archiver) {
  const Peer& asked = peers_.at(archiver);
  const std::string site = cluster::site_id(parts_.mirror);
  if (asked.poll || asked.reading || asked.granted || context_.loop.now() < asked.ask_at ||
      site.empty() || !parts_.records.is_whole()) {
    return;
  }
  archive::RegisterEntries known;
  if (term_ > 0) known = parts_.records.whole().entries;
  const archive::AskForRegister question{{site, term_},
                                         archive::digests_of(known, parts_.chain.revision())};
  ask(archiver, question,
      [this, archiver, known = std::move(known)](Peer&, archive::AskForRegister::Answer answer) {
        const archive::KeptRegister& kept = answer.first.kept;
        has_met_register_ |= kept.copy.exists();
        if (!answer.is_granted || (term_ == 0 && kept.promised > 0))
          return begin_claim(kept.promised);
        take_grant(archiver, std::move(answer.first), known);
      });
}

// While it keeps its promise and its start, an archiver's copy stays what it was at the grant.
void RegisterReplicator::take_grant(const ArchiverAddress& archiver,
                                    archive::ReadRegister::Answer first,
                                    archive::RegisterEntries known) {
  Peer& peer = peers_.at(archiver);
  const bool is_last = first.patch.is_last;
  archive::apply_patch(std::move(first.patch), known);
  if (is_last) {
    peer.granted = std::move(first.kept.copy);
    peer.granted->entries = std::move(known);
    return;
  }
  const auto on_read = [this, &peer](std::optional<archive::KeptRegister> kept) {
    peer.reading.reset();
    if (!kept) return;
    if (kept->promised > term_) return begin_claim(kept->promised);
    peer.granted = std::move(kept->copy);
    advance();
  };
  peer.reading = std::make_unique<archive::RegisterReading>(
      context_.loop, context_.network, archiver, first.start, std::move(known), on_read);
}

bool RegisterReplicator::are_most(const ArchiverSets::Set& set,
                                  const std::function<bool(const Peer&)>& holds) const {
  std::vector<const archive::SetView*> views;
  for (const ArchiverAddress& member : set.members) {
    if (const Peer& peer = peers_.at(member); holds(peer)) views.push_back(&peer.view);
  }
  // In format 5 no archiver has a view.
  return views.size() >= archive_quorum(set.size) && (term_ == 0 || archive::are_most(views));
}

bool RegisterReplicator::has_granted(const std::string& set) const {
  const auto found = sets_.find(set);
  return found != sets_.end() && parts_.was_read(found->second) &&
         !awaits_foreign_copy(found->second) &&
         are_most(found->second, [](const Peer& peer) { return peer.granted.has_value(); });
}

// An answer from before a peer's start does not count beside one from after it.
void RegisterReplicator::ask_again_if_views_differ() {
  for (const auto& [name, set] : sets_) {
    // A grant that came after the claim is no answer to a change. Counted as one, a dead archiver's
    // would have each of the other two asked again whenever it answered.
    const auto has_answered = [&, is_claimed = claimed_sets_.contains(name)](const Peer& peer) {
      return is_claimed ? peer.stored == parts_.records.mark() && peer.view.counts()
                        : peer.granted.has_value();
    };
    const size_t answers = std::ranges::count_if(set.members, [&](const ArchiverAddress& member) {
      return has_answered(peers_.at(member));
    });
    if (answers < archive_quorum(set.size) || are_most(set, has_answered)) continue;
    for (const ArchiverAddress& member : set.members) {
      peers_.at(member).view = {};
      peers_.at(member).ask_at = context_.loop.now() + timings::kEtcdRetry;
    }
    if (!claimed_sets_.contains(name)) return begin_claim(term_);
  }
}

// Empty if no set will do yet. Keepers that a new etcd lacks may only be late, but those that this
// etcd has named and no longer lists were forgotten.
std::string RegisterReplicator::choose_keepers(const RegisterCopy& chosen) const {
  const bool were_forgotten =
      !sets_.contains(chosen.keepers) && chosen.keepers == parts_.records.label().keepers;
  if (chosen.exists() && !were_forgotten) return chosen.keepers;
  const auto best = std::ranges::min_element(sets_, {}, [](const auto& each) {
    return std::pair(!each.second.has_quorum(), !each.second.tenant.empty());
  });
  return best == sets_.end() ? std::string() : best->first;
}

// The first answers may lack the newest copy of a foreign register, or every copy of it.
bool RegisterReplicator::awaits_foreign_copy(const ArchiverSets::Set& set) const {
  const cluster::RegisterRecord& label = parts_.records.label();
  const RegisterCopy own{.mark = {label.term, parts_.records.mark().revision},
                         .origins = label.origins};
  bool has_one = false, may_hear_more = false;
  for (const ArchiverAddress& member : set.members) {
    const Peer& peer = peers_.at(member);
    has_one |= peer.is_foreign || (peer.granted && archive::need_merging(*peer.granted, own));
    may_hear_more |= !peer.granted && !peer.was_silent;
  }
  return has_one && may_hear_more;
}

// A foreign register may lack confirmed changes, unless most of its keepers have shown it.
void RegisterReplicator::doubt_foreign_minorities(RegisterCopies& copies) const {
  for (RegisterCopy& copy : copies.archivers) {
    if (!copy.is_foreign_to(copies.own)) continue;
    const auto has_it = [&](const Peer& peer) {
      return peer.granted && peer.granted->vouches() && peer.granted->has_origin_of(copy);
    };
    copy.may_be_behind |= !are_most(sets_.at(copy.keepers), has_it);
  }
}

void RegisterReplicator::weigh_grants() {
  std::map<std::string, std::vector<RegisterCopy>> granted;
  for (const auto& [name, set] : sets_) {
    if (term_ == 0 || claimed_sets_.contains(name) || !has_granted(name)) continue;
    std::vector<RegisterCopy>& copies = granted[name];
    for (const ArchiverAddress& member : set.members) {
      if (const auto& copy = peers_.at(member).granted) copies.push_back(*copy);
    }
  }
  foreign_keepers_.clear();
  if (granted.empty()) return;

  const std::string site = cluster::site_id(parts_.mirror);
  RegisterCopies copies{.own = parts_.records.whole(), .site = site};
  // A copy of another register counts only beside those of its own keepers. If those are not
  // listed, the set goes on without that member, provided that the others are most.
  const auto is_stray = [&](const RegisterCopy& copy) {
    return copy.is_foreign_to(copies.own) && !sets_.contains(copy.keepers);
  };
  for (auto& [name, each] : granted) {
    const auto counts = [&](const Peer& peer) { return peer.granted && !is_stray(*peer.granted); };
    if (are_most(sets_.at(name), counts)) std::erase_if(each, is_stray);
  }
  std::erase_if(granted, [&](const auto& set) {
    const auto waiting = std::ranges::find_if(set.second, [&](const RegisterCopy& copy) {
      return copy.is_foreign_to(copies.own) && !claimed_sets_.contains(copy.keepers) &&
             !has_granted(copy.keepers);
    });
    if (waiting != set.second.end()) foreign_keepers_ = waiting->keepers;
    return waiting != set.second.end();
  });
  for (const auto& [name, each] : granted)
    copies.archivers.insert(copies.archivers.end(), each.begin(), each.end());
  doubt_foreign_minorities(copies);
  const bool was_kept =
      parts_.records.label().is_kept ||
      (!copies.own.exists() && std::ranges::any_of(copies.archivers, &RegisterCopy::exists));
  const bool has_parted = std::ranges::any_of(copies.archivers, [&](const RegisterCopy& copy) {
    return copy.has_origin_of(copies.own) && archive::need_merging(copy, copies.own);
  });
  const RegisterMark own_mark = copies.own.mark;
  RegisterCopy chosen = choose_register(std::move(copies));
  if (chosen.exists() && chosen.mark == own_mark)
    keep_running_guests(chosen, parts_.records, parts_.state);
  const std::string keepers = awaited_keepers_ = choose_keepers(chosen);
  if (granted.empty() || (!granted.contains(keepers) && !claimed_sets_.contains(keepers))) return;

  if (was_kept && !is_claimed_ && claimed_sets_.empty() &&
      !is_vouched_for(chosen, keepers, granted.at(keepers), sets_.at(keepers).size)) {
    const auto may_answer = [&](const auto& member) {
      return !peers_.at(member).granted && !peers_.at(member).was_silent;
    };
    if (std::ranges::any_of(sets_.at(keepers).members, may_answer)) return;
    TERCET_PROBE("controller: the register was lost");
    context_.log(
        "no archiver has the register whole, so tenants' tokens are void: `tercet token` gives new "
        "ones");
    void_grants(chosen);
    if (!chosen.origins.empty())
      chosen.origins.push_back(archive::cut_after(chosen, context_.loop.random_bytes(8)));
  }
  if (has_parted) {
    context_.log(
        "an archiver has changes that the register had lost. They are merged, and tenants' tokens "
        "are void: `tercet token` gives new ones");
  }
  // Under other credentials the same id is another node.
  std::erase_if(chosen.entries, [&](const archive::RegisterEntry& entry) {
    return entry.key.starts_with(cluster::keys::kRevoked) && !parts_.records.get(entry.key).value &&
           entry.value->view() != "{}" &&
           entry.value->view() != revocation_under(context_.seal_key);
  });
  if (chosen.mark > parts_.records.mark()) {
    TERCET_PROBE("controller: etcd was behind the register");
    context_.log("etcd is behind the archivers' register, and is brought up to date");
  }
  if (chosen.origins.empty()) chosen.origins = {first_origin(site, context_.loop.random_bytes(8))};
  chosen.keepers = keepers;
  parts_.records.adopt(chosen, term_);
  for (const auto& [name, each] : granted) {
    claimed_sets_.insert(name);
    for (const ArchiverAddress& member : sets_.at(name).members) {
      peers_.at(member).granted.reset();
      peers_.at(member).reading.reset();
    }
  }
}

// An archiver that has a former site's records stores only a register whose origins cover those.
void RegisterReplicator::take_in_former_sites() {
  if (claimed_sets_.empty()) return;
  const std::vector<std::string> read = parts_.read_former_sites();
  if (read.empty()) return;
  RegisterCopy whole = parts_.records.whole();
  whole.origins.insert(whole.origins.begin(), read.begin(), read.end());
  parts_.records.adopt(whole, term_);
}

// Storing.

void RegisterReplicator::send_changes(const ArchiverAddress& archiver) {
  const Peer& known = peers_.at(archiver);
  if (known.poll || context_.loop.now() < known.ask_at || !parts_.records.has_committed_label() ||
      (known.stored == parts_.records.mark() && known.view.counts())) {
    return;
  }
  archive::OfferRegister offer = parts_.records.offer_for(known.stored, known.draft);
  offer.sent.site = cluster::site_id(parts_.mirror);
  ask(archiver, offer,
      [this, sent = offer.sent.copy.mark](Peer& peer, archive::OfferRegister::Answer answer) {
        // Only a claim reads the other register, and merges it.
        peer.is_foreign = answer.foreign_keepers.has_value();
        if (answer.promised > term_ || (peer.is_foreign && sets_.contains(*answer.foreign_keepers)))
          return begin_claim(std::max(answer.promised, term_));
        peer.draft = std::move(answer.draft);
        peer.stored = answer.mark == sent && !peer.draft ? std::optional(sent) : std::nullopt;
        if (!peer.stored && !peer.draft) peer.ask_at = context_.loop.now() + timings::kEtcdRetry;
      });
}

void RegisterReplicator::count_confirmations() {
  for (const std::string& name : claimed_sets_) {
    const ArchiverSets::Set& set = sets_.at(name);
    for (const ArchiverAddress& member : set.members) {
      const std::optional<RegisterMark>& mark = peers_.at(member).stored;
      if (mark > confirmed_[name] &&
          are_most(set, [&](const Peer& peer) { return peer.stored >= mark; })) {
        confirmed_[name] = *mark;
      }
    }
  }
  if (!is_claimed_ && !claimed_sets_.empty() && has_stored({}, {term_})) {
    parts_.records.note_is_kept();
    // The controller checks tokens by its mirror.
    const auto shown =
        context_.read<cluster::RegisterRecord>(parts_.mirror.get(cluster::keys::kRegister))
            .if_sound();
    is_claimed_ = shown && shown->term == term_ && shown->is_kept;
  }

  std::list<Waiter> ended;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (has_stored(waiter->set, waiter->mark) || context_.loop.now() >= waiter->until)
      ended.splice(ended.end(), waiters_, waiter);
  }
  for (const Waiter& waiter : ended) answer(waiter);
}

void RegisterReplicator::answer(const Waiter& waiter) const {
  if (has_stored(waiter.set, waiter.mark)) return waiter.done({});
  waiter.done(refuse(Refusal::Kind::kUnavailable,
                     "that is done, but too few archivers have confirmed it, so an old or lost "
                     "etcd could still undo it. They are told as soon as they are back: see "
                     "`tercet status`"));
}

bool RegisterReplicator::has_stored(const std::string& set, RegisterMark mark) const {
  if (is_without_archivers()) return true;
  const auto has_it = [&](const std::string& name) {
    const auto found = confirmed_.find(name);
    return found != confirmed_.end() && found->second >= mark;
  };
  return has_it(parts_.records.label().keepers) && (!sets_.contains(set) || has_it(set));
}

bool RegisterReplicator::is_stored(const std::string& key, const std::string& set) const {
  if (is_without_archivers()) return true;
  const std::optional<RegisterMark> mark = parts_.records.mark_of(key);
  return mark && has_stored(set, *mark);
}

void RegisterReplicator::when_stored(Done<> done, const std::string& set) {
  const auto wait = [this, set, done = std::move(done)](const Outcome<>& committed) {
    const RegisterMark mark = parts_.records.mark();
    if (!committed || has_stored(set, mark)) return done(committed);
    waiters_.push_back({mark, set, context_.loop.now() + timings::kCommitLimit, done});
  };
  parts_.records.awaits_etcd() ? parts_.chain.when_committed(wait) : wait({});
}

void RegisterReplicator::fail_waiters() {
  for (const Waiter& waiter : std::exchange(waiters_, {})) answer(waiter);
}

// What may be done meanwhile.

bool RegisterReplicator::is_without_archivers() const {
  if (parts_.records.label().term > 0) return sets_.empty();
  if (std::ranges::none_of(sets_, [](const auto& set) { return set.second.has_quorum(); }))
    return !parts_.expects_archivers || parts_.mirror.get(cluster::keys::kAllListed).value;
  return term_ == 0 && !format_rules::has_register(parts_.state.format()) &&
         std::ranges::any_of(sets_, [&](const auto& set) { return has_granted(set.first); });
}

std::string RegisterReplicator::explain_wait() const {
  const std::string& named = parts_.records.label().keepers;
  const std::string& own_keepers = awaited_keepers_.empty() ? named : awaited_keepers_;
  const std::string& keepers = foreign_keepers_.empty() ? own_keepers : foreign_keepers_;
  if (!claimed_sets_.empty() && !parts_.records.has_committed_label())
    return "the leader is still bringing etcd up to date from the archivers' register";
  if (sets_.empty()) {
    return "this etcd is new, and only archivers can tell whether it replaces a lost one. Start "
           "them, or give the controllers --no-archive if the cluster is to have none";
  }
  return fmt::format(
      "most archivers{} must answer first, since they keep the register of names and tokens. Start "
      "them, with empty disks if theirs are gone, or `tercet forget` those that are lost: see "
      "`tercet status`",
      keepers.empty() ? "" : " of the set " + keepers);
}

Outcome<> RegisterReplicator::check_open() const {
  if (!parts_.records.is_whole())
    return refuse(Refusal::Kind::kNotYet, "the leader is still reading the register from etcd");
  if (is_claimed_ || is_without_archivers()) return {};
  return refuse(Refusal::Kind::kNotYet, "{}", explain_wait());
}

Outcome<> RegisterReplicator::check_writable() const {
  TERCET_TRY(check_open());
  const auto keepers = sets_.find(parts_.records.label().keepers);
  if (keepers == sets_.end()) return {};
  const size_t up = std::ranges::count_if(keepers->second.members, [&](const auto& member) {
    return parts_.archivers.answers(member);
  });
  if (up >= archive_quorum(keepers->second.size)) return {};
  return refuse(Refusal::Kind::kNotYet, "{}", explain_wait());
}

// Guests with three archivers cannot serve without them anyway. Those with one can.
Outcome<> RegisterReplicator::check_hands_over() const {
  const auto keepers = sets_.find(parts_.records.label().keepers);
  if (parts_.trusts_etcd || keepers == sets_.end()) return {};
  if (keepers->second.size == 1 && peers_.at(keepers->second.members.front()).was_silent) return {};
  return check_open();
}

}  // namespace tercet::controller
