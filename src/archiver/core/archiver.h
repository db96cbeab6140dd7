// An archiver: it follows guests' logs as a seat does, but runs no guest until one is restored.
// docs/backups.md says what that promises, and journal/an-archive.md why it is built so.
//
// Invariants:
//
//   1. It confirms an entry only when it could replay the guest up to there from its own disk.
//   2. Once it has granted a seal, it stores nothing more of an earlier generation.
//   3. Nothing that a host sends is kept unless it has a hash that a gateway has logged as agreed.
//   4. It grants and confirms nothing until it has heard its peers: see set_membership.h.
//   5. It lets a guest's hosts delete their copies only when it has just reread its own.

#pragma once

#include "archiver/core/feed_server.h"
#include "archiver/core/refiller.h"
#include "archiver/core/register_keeper.h"
#include "archiver/core/replay_queue.h"
#include "archiver/core/site_watcher.h"
#include "cluster/membership/module_fetcher.h"

namespace tercet::archive {

class Archiver {
 public:
  struct Options {
    ArchiveStore::Options store;
    SnapshotPolicy snapshots;
    ReplayQueue::Replay replay = replay_in_this_process;
    size_t replays_at_once = 2;
    cold::CacheLimits cold_cache;
    bool keeps_parity = false;  // For want of others in its set.
    // See AskRoom.
    std::function<uint64_t()> spare_bytes = [] { return UINT64_MAX; };
    std::function<uint64_t()> free_bytes = [] { return UINT64_MAX; };
    // Turns the address that was bound into the one at which other nodes reach it.
    std::function<Address(const Address& bound)> advertise = std::identity();
  };

  // Reads the disk, listens at `self.address`, and registers in etcd.
  static Result<std::unique_ptr<Archiver>> open(cluster::Context context,
                                                cluster::ArchiverRecord self, Disk& disk,
                                                Options options);

  bool ready() const { return site_->is_registered(); }
  AskHealth::Answer health() const;
  AskMembership::Answer membership() const;
  size_t count_followed() const { return feeds_.count_followed(); }
  const FeedServer::Counters& counters() const { return feeds_.counters(); }
  const ArchiveStore& store() const { return *store_; }
  ArchiveStore& store() { return *store_; }
  const ColdArchive& cold_pages() const { return cold_; }

 private:
  // Any but a gateway's, which the FeedServer takes over.
  struct Connection {
    std::unique_ptr<Link> link;
    bool has_asked = false;
    std::optional<BlobUpload> upload;
    std::optional<host::TreeGiver> cold_giver;
    std::unique_ptr<Timer> patience;
    std::unique_ptr<Timer> heartbeat;  // While a replay or a seal is awaited.
    std::unique_ptr<Timer> next_look;
    Lifetime lifetime;
  };
  using Connections = std::list<Connection>;

  Archiver(cluster::Context context, const cluster::ArchiverRecord& self,
           std::unique_ptr<ArchiveStore> store, Options options);

  void accept(std::unique_ptr<Link> link);
  void on_message(Connections::iterator connection, const SharedBytes& message);
  // These four are false if the connection is done with.
  bool greet(Connections::iterator connection, const ArchiverHello& hello);
  bool send_blob(Connections::iterator connection, const ReadBlob& asked);
  bool give_cold_pages(Connection& connection, const ReadColdPages& asked);
  bool serve_peer(Connection& connection, const ArchiverHello& hello);
  bool may_answer_of_register(const ArchiverHello& hello) const;
  bool give_register(Connection& connection, const ReadRegister& asked);
  AskToGive::Answer grant(const AskToGive& asked);
  // Null unless that peer may have it.
  const StoredBlob* find_blob_for(const Link& link, const std::string& hash) const;
  void keep_alive(Connection& connection);
  // Once all that the answer rests on is durable.
  void answer(Connection& connection, Bytes encoded);

  void replay(Connection& connection, const AskReplay& asked, bool may_mend);
  void on_damaged_file(const std::string& file, const Error& error);

  PeerState give_state(uint64_t after_bundle) const;
  void take_states(std::vector<PeerState> states);

  AskRoom::Answer room() const;
  void answer_standing(Connection& connection, const AskStanding& asked);
  AskStanding::Answer standing(const AskStanding& asked);
  AskRoster::Answer roster_of(GuestId succession) const;
  SuccessionSummary summarize(const Succession& succession) const;
  AskSuccessions::Answer find_successions(const AskSuccessions& asked) const;
  bool may_grant(const AskSeal& asked) const;
  AskCaughtUp::Answer check_caught_up(const AskCaughtUp& asked);
  void answer_when_caught_up(Connection& connection, const AskCaughtUp& asked);
  // Or when the `patience` is over.
  void answer_when(Connection& connection, Duration patience, const std::function<bool()>& is_time,
                   const std::function<Bytes()>& make_answer);
  void take_stop(Connection& connection, const StopNotice& stop);
  // `make_answer` is to seal.
  void seal_when_fed(Connection& connection, const AskSeal& asked,
                     const std::function<Bytes()>& make_answer);
  AskSeal::Answer seal(const AskSeal& asked);

  const cluster::Context context_;
  const std::string id_;
  const std::string set_;
  const Options options_;
  const std::unique_ptr<ArchiveStore> store_;
  cluster::ModuleFetcher fetcher_{
      context_, [this](const std::string& hash, bool) { return site_->sources_of(hash); }};
  ModuleKeeper modules_;
  ColdArchive cold_;
  CopyVerifier verifier_;
  TenantRoom room_{context_.loop, *store_, cold_, [this] { return options_.free_bytes(); },
                   context_.log};
  FeedServer feeds_;
  RegisterKeeper register_{*store_, std::bind_front(&FeedServer::seal, &feeds_)};
  SetMembership membership_{
      context_.loop,
      context_.network,
      *store_,
      id_,
      set_,
      {std::bind_front(&Archiver::give_state, this), std::bind_front(&Archiver::take_states, this),
       [this] { feeds_.set_view(membership_.view()); }}};
  ReplayQueue replays_;
  FileScrubber scrubber_{context_.loop, *store_, options_.keeps_parity,
                         std::bind_front(&Archiver::on_damaged_file, this)};
  std::optional<SiteWatcher> site_;
  std::optional<Refiller> refiller_;
  std::unique_ptr<Listener> listener_;
  Connections connections_;
  std::map<std::pair<HostId, std::string>, RealTime> granted_until_;  // See AskToGive.
};

}  // namespace tercet::archive
