// The register: the records that no old or lost etcd may take back. They are tenants' tokens and
// quotas, revoked nodes, what was withdrawn from guests, held names, and successions. Those of
// past guests are packed in pages: see controller/past/past.h.
//
// Only the leader writes it. A change goes to etcd first, in one transaction with whatever caused
// it. RegisterReplicator then has the archivers store it, and only then is a command answered or a
// new guest started. So etcd's copy may be ahead of theirs by changes that nobody has been told of,
// and is behind only if etcd has gone back in time.
//
// This class is the leader's copy, and its way to etcd. A read shows the writes that still wait for
// etcd, so that no command builds on what another has just replaced.
#pragma once

#include <deque>
#include <map>
#include <ranges>

#include "cluster/membership/mirror.h"
#include "cluster/records/register_records.h"
#include "controller/state/commit_chain.h"
#include "controller/state/past_mirror.h"
#include "protocol/archive/register_patch.h"

namespace tercet::controller {

// The value of a key under keys::kRevoked. It names the cluster's credentials, since under others
// the same id is another node.
Bytes revocation_under(ByteView seal_key);

class Register {
 public:
  using Entries = PastMirror::Pages;

  static bool covers(const std::string& key);

  Register(const cluster::Context& context, const cluster::Mirror& mirror, const PastMirror& past,
           CommitChain& chain);

  // It takes the pages once this controller has them. Until then it must not be claimed, and no
  // command may rely on it.
  void load_pages();
  bool is_whole() const { return is_whole_; }

  Store::Item get(const std::string& key) const;
  std::ranges::subrange<Entries::const_iterator> under(const std::string& prefix) const;
  SharedBytes page(const std::string& key) const;
  size_t bytes_outside_pages() const { return bytes_outside_pages_; }
  // A damaged record counts as an empty one.
  template <class Record>
  Record read(const std::string& key) const {
    return context_.read<Record>(get(key)).if_sound().value_or(Record{});
  }

  void begin_step() { chain_.append({}); }
  // These two join the step of the chain that was appended last.
  template <class Record>
  void write(const std::string& key, const Record& record) {
    put(key, before_write_(key, print_record(record)));
  }
  void put(const std::string& key, const std::optional<Bytes>& value);
  // For a record that comes from another copy, and not from one of the leader's parts.
  void take(const std::string& key, const std::optional<Bytes>& value);
  // `tell` hears of those.
  void on_taken(std::function<void(const std::string& key)> tell) { on_taken_ = std::move(tell); }
  using Amend = std::function<Bytes(const std::string& key, Bytes value)>;
  void before_write(Amend amend) { before_write_ = std::move(amend); }

  // With each change of etcd that no leader has made.
  void follow(const Store::Item& item);
  // The same for a page. Until the claim it goes by the pages that it has loaded.
  void follow_page(const Store::Item& item);
  void on_commit(const std::vector<Store::Write>& writes, Store::Revision revision);

  // For the RegisterReplicator.

  const cluster::RegisterRecord& label() const { return label_; }
  // With every write so far.
  archive::RegisterCopy whole() const;
  // Makes that the register, under a term that this leader has been granted.
  void adopt(const archive::RegisterCopy& chosen, uint64_t term);
  void note_is_kept();

  // The rest goes by what etcd has confirmed.
  // Until then etcd has a part of what was adopted, which must not pass for the whole.
  bool has_committed_label() const {
    return committed_.mark.term == label_.term && committed_.origins == label_.origins;
  }
  bool awaits_etcd() const { return !uncommitted_.empty(); }
  // Writes that can wait should, or they would hold up a failover.
  bool has_backlog() const;
  archive::RegisterMark mark() const { return committed_.mark; }
  // What brings a copy with that mark up to date, or else the next patch for that `draft`.
  archive::OfferRegister offer_for(std::optional<archive::RegisterMark> stored,
                                   const std::optional<archive::RegisterDigests>& draft) const;
  // A copy has the present value of `key` if it has this mark. Empty while that awaits etcd.
  std::optional<archive::RegisterMark> mark_of(const std::string& key) const;

 private:
  using Value = std::optional<SharedBytes>;

  Value value_of(const std::string& key) const;
  Value committed_value_of(const std::string& key) const;
  archive::RegisterEntries committed_entries() const;
  void set(const std::string& key, const Value& value);
  // It returns what etcd must be told.
  std::vector<Store::Write> change(const std::string& key, const Value& value);
  void take_shared(const std::string& key, const Value& value);
  void write_label();

  const cluster::Context& context_;
  const PastMirror& past_;
  CommitChain& chain_;
  Entries entries_;
  bool is_whole_;
  size_t bytes_outside_pages_ = 0;
  cluster::RegisterRecord label_;
  bool is_own_label_ = false;  // No write may raise the mark of an earlier leader's copy.
  // The keys whose writes still wait for etcd, each with the value that etcd has.
  std::map<std::string, Value> uncommitted_;
  archive::RegisterCopy committed_;  // Without its entries.
  // The last changes, oldest first: all that came after the revision `changes_after_`.
  std::deque<std::pair<Store::Revision, std::string>> changes_;
  Store::Revision changes_after_;
  std::function<void(const std::string&)> on_taken_ = [](const std::string&) {};
  Amend before_write_ = [](const std::string&, Bytes value) { return value; };
};

}  // namespace tercet::controller
