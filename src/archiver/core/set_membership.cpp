#include "archiver/core/set_membership.h"

#include "common/base/hash.h"
#include "common/base/probe.h"

namespace tercet::archive {
namespace {

constexpr Duration kGreetingPatience = 3s;
constexpr Duration kBetweenGreetings = 100ms;
constexpr size_t kRememberedStarts = 64;

}  // namespace

SetMembership::SetMembership(Loop& loop, Network& network, ArchiveStore& store, std::string self,
                             std::string set, Handler handler)
    : loop_(loop),
      network_(network),
      store_(store),
      self_(std::move(self)),
      set_(std::move(set)),
      handler_(std::move(handler)) {
  if (has_peers_on_disk()) {
    for (const ArchiverAddress& peer : store.catalog().peers()->peers)
      peers_[peer.id].address = peer.address;
  }
  start_over();
}

// A folder that has this archiver among the peers is a copy of another member's.
bool SetMembership::has_peers_on_disk() const {
  const auto& stored = store_.catalog().peers();
  return stored && stored->set == set_ &&
         std::ranges::count(stored->peers, self_, &ArchiverAddress::id) == 0;
}

std::vector<ArchiverAddress> SetMembership::peers() const {
  std::vector<ArchiverAddress> all;
  for (const auto& [id, peer] : peers_) all.push_back({id, peer.address});
  return all;
}

std::vector<std::string> SetMembership::unheard() const {
  std::vector<std::string> ids;
  for (const auto& [id, peer] : peers_) {
    if (!counts() && !peer.heard) ids.push_back(id);
  }
  return ids;
}

void SetMembership::start_over() {
  start_ = checksum(loop_.random_bytes(8)) | 1;
  for (auto& [id, peer] : peers_) peer = {.address = peer.address};
  publish(/*counts=*/false);
  retry_->set(loop_.now());
}

void SetMembership::on_view_of_peer(const SetView& view) {
  if (!counts() || !view.counts() || view.knows(view_)) return;
  TERCET_PROBE("archiver: started over, since a peer had dropped it");
  start_over();
}

void SetMembership::on_listed(ListedSet listed) {
  listed_ = std::move(listed);
  has_format_6_ |= listed_.format && goes_by_quorum(*listed_.format);
  advance();
}

void SetMembership::choose_peers() {
  std::erase_if(peers_,
                [this](const auto& each) { return listed_.forgotten.contains(each.first); });
  const size_t newcomers = std::ranges::count_if(
      listed_.others, [this](const ArchiverAddress& other) { return !peers_.contains(other.id); });
  // An empty disk cannot tell which of too many is not a member.
  const bool takes_them = !has_peers_on_disk() || peers_.size() + newcomers < listed_.size;
  for (const ArchiverAddress& other : listed_.others) {
    if (takes_them || peers_.contains(other.id)) peers_[other.id].address = other.address;
  }
}

void SetMembership::advance() {
  if (!has_format_6_) return;
  choose_peers();
  if (counts()) return publish(/*counts=*/true);
  for (auto& [id, peer] : peers_) {
    if (!peer.heard && !peer.greeting && !peer.reading) greet(id, peer);
  }
  if (!unheard().empty() || !do_peers_fit() || peers_.size() + 1 < archive_quorum(listed_.size))
    return;
  TERCET_PROBE("archiver: heard its peers");
  std::vector<PeerState> states;
  for (auto& [id, peer] : peers_) states.push_back(*std::exchange(peer.heard, std::nullopt));
  handler_.take(std::move(states));
  publish(/*counts=*/true);
}

void SetMembership::greet(const std::string& id, Peer& peer) {
  const auto on_answers = [this, &peer, known = peer.start](ArchiverPoll::Answers<Greeting> all) {
    peer.greeting.reset();
    if (!all.empty() && all[0].second.start == 0) return start_over();
    // If the peer has greeted meanwhile, this may be the answer of its earlier start.
    if (all.empty() || (peer.start != known && peer.start != all[0].second.start))
      return retry_->set(loop_.now() + kBetweenGreetings);
    on_answer(peer, std::move(all[0].second));
  };
  peer.greeting =
      ArchiverPoll::ask(loop_, network_, {{id, peer.address}}, Greeting{{self_, start_}, peer.read},
                        kGreetingPatience, on_answers);
}

void SetMembership::on_answer(Peer& peer, Greeting::Answer answer) {
  note_start(peer, answer.start);
  PeerState& state = answer.state;
  if (peer.read.start != answer.start) peer.first_pages = {};
  PeerState& all = peer.first_pages;
  all.standings.insert(all.standings.end(), state.standings.begin(), state.standings.end());
  all.stopped.insert(all.stopped.end(), state.stopped.begin(), state.stopped.end());
  peer.read = state.goes_on ? BundlesRead{answer.start, *state.goes_on} : BundlesRead{};
  if (state.goes_on) return advance();
  state.standings = std::exchange(all.standings, {});
  state.stopped = std::exchange(all.stopped, {});
  read_register(peer, std::move(state));
  for (const ArchiverAddress& named : answer.peers) {
    if (named.id != self_ && !peers_.contains(named.id)) peers_[named.id].address = named.address;
  }
  advance();
}

void SetMembership::read_register(Peer& peer, PeerState state) {
  const RegisterCopy& own = store_.catalog().kept_register().copy;
  if (state.kept_register.copy.mark <= own.mark) {
    peer.heard = std::move(state);
    return;
  }
  const auto named = std::ranges::find(peers_, &peer, [](auto& each) { return &each.second; });
  peer.reading = std::make_unique<RegisterReading>(
      loop_, network_, ArchiverAddress{named->first, peer.address}, peer.start, own.entries,
      [this, &peer, start = peer.start,
       state = std::move(state)](std::optional<KeptRegister> kept) mutable {
        peer.reading.reset();
        if (!kept || peer.start != start) return retry_->set(loop_.now() + kBetweenGreetings);
        state.kept_register = std::move(*kept);
        peer.heard = std::move(state);
        advance();
      });
}

std::optional<Greeting::Answer> SetMembership::on_greeting(const Greeting& greeting) {
  if (std::ranges::count(listed_.others, greeting.from.archiver, &ArchiverAddress::id) > 0 &&
      !std::exchange(has_format_6_, true)) {
    advance();
  }
  const auto found = peers_.find(greeting.from.archiver);
  if (found == peers_.end() || !do_peers_fit()) return std::nullopt;
  // Either this greeting is late, or one from an earlier start was, and has displaced it.
  if (found->second.former_starts.contains(greeting.from.id)) return Greeting::Answer{};
  note_start(found->second, greeting.from.id);
  publish(counts());
  return Greeting::Answer{start_, peers(),
                          handler_.give(greeting.read.start == start_ ? greeting.read.last : 0)};
}

void SetMembership::note_start(Peer& peer, uint64_t start) {
  if (peer.start == start) return;
  if (peer.former_starts.size() == kRememberedStarts) peer.former_starts.clear();
  peer.former_starts.insert(std::exchange(peer.start, start));
  peer.former_starts.erase(start);
}

// The peers reach the disk before any answer that rests on them.
void SetMembership::publish(bool counts) {
  SetView view;
  if (counts) view = {static_cast<uint32_t>(listed_.size), {{self_, start_}}};
  bool knows_a_start = false;
  for (const auto& [id, peer] : peers_) {
    knows_a_start |= peer.start != 0;
    if (counts && peer.start != 0) view.starts.push_back({id, peer.start});
  }
  const SetPeers present{set_, static_cast<uint32_t>(listed_.size), peers()};
  if ((counts || knows_a_start) && store_.catalog().peers() != present) store_.record(present);
  if (std::exchange(view_, view) != view) handler_.on_view_changed();
}

}  // namespace tercet::archive
