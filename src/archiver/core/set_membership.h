// Who an archiver's peers are, and whether it counts among them.
//
// Nothing on a disk shows that it is an old copy. Say that a1 and a2 have confirmed entry 20, while
// a3 has only 5, and that a1 comes back with last week's disk. With a3 it would be a majority that
// has never heard of entry 20. So an archiver that has started counts only once it has *heard* all
// its peers: it greets each, and takes their promises, seals and heads. Until then it grants and
// confirms nothing. protocol/archive/quorum.h says how answers from before the start are kept out.
//
// The peers are on the disk, since etcd may be old or new. They change by four rules:
//
//   1. `tercet forget` drops a peer, and so stands in for its answer.
//   2. Archivers that have registered for the set become peers, if all of them fit.
//   3. An archiver that is hearing also awaits the peers of its peers.
//   4. An archiver starts over if a peer that counts does not know its start.
//
// So a replacement is a member that has lost its disk, under another name. tests/models/members.pml
// checks these rules.

#pragma once

#include "archiver/store/archive_store.h"
#include "cluster/archive/register_reading.h"

namespace tercet::archive {

// An archiver's set, as etcd lists it.
struct ListedSet {
  std::optional<Format> format;  // Of the cluster, if that is known.
  size_t size = 1;
  std::vector<ArchiverAddress> others;
  std::set<std::string> forgotten;  // Or moved to another set.
};

class SetMembership {
 public:
  struct Handler {
    std::function<PeerState(uint64_t after_bundle)> give;
    // From each peer. The archiver counts from then on, so this must record what it takes.
    std::function<void(std::vector<PeerState>)> take;
    Task on_view_changed;
  };

  SetMembership(Loop& loop, Network& network, ArchiveStore& store, std::string self,
                std::string set, Handler handler);

  // Call it at the start, and whenever that may have changed.
  void on_listed(ListedSet listed);
  // Empty if it refuses. An answer with no start has the greeter start over. Send the answer only
  // once the store is durable.
  std::optional<Greeting::Answer> on_greeting(const Greeting& greeting);
  // A peer's view, from an answer to a question that was asked under the present start.
  void on_view_of_peer(const SetView& view);

  bool counts() const { return view_.counts(); }
  // The cluster has yet to take format 6, so nobody hears anybody.
  bool is_in_format_5() const { return listed_.format && !has_format_6_; }
  bool takes_part() const { return counts() || is_in_format_5(); }
  const SetView& view() const { return view_; }
  uint64_t start() const { return start_; }
  std::vector<ArchiverAddress> peers() const;
  std::vector<std::string> unheard() const;

 private:
  struct Peer {
    Address address;
    uint64_t start = 0;                // Zero until it has greeted or answered this start.
    std::set<uint64_t> former_starts;  // A greeting may come late.
    std::optional<PeerState> heard;    // Only until this archiver counts.
    PeerState first_pages;             // Until it is heard,
    BundlesRead read;                  // and how far those go.
    std::unique_ptr<ArchiverPoll> greeting;
    std::unique_ptr<RegisterReading> reading;  // After its answer, if its register is newer.
  };

  bool has_peers_on_disk() const;
  bool do_peers_fit() const { return peers_.size() < listed_.size; }
  void start_over();
  void advance();
  void choose_peers();
  void greet(const std::string& id, Peer& peer);
  void on_answer(Peer& peer, Greeting::Answer answer);
  void read_register(Peer& peer, PeerState state);
  void note_start(Peer& peer, uint64_t start);
  void publish(bool counts);

  Loop& loop_;
  Network& network_;
  ArchiveStore& store_;
  const std::string self_;
  const std::string set_;
  const Handler handler_;
  ListedSet listed_;
  // Its peers or its disk may show that before etcd does, if that is old or new.
  bool has_format_6_ = store_.catalog().peers().has_value();
  uint64_t start_ = 0;
  std::map<std::string, Peer> peers_;
  SetView view_;
  const std::unique_ptr<Timer> retry_ = loop_.make_timer([this] { advance(); });
};

}  // namespace tercet::archive
