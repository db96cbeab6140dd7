#include "archiver/core/archiver.h"

#include "common/base/codec.h"
#include "common/base/overloaded.h"
#include "common/runtime/offload.h"

namespace tercet::archive {
namespace {

constexpr size_t kMaxArchiverConnections = 4096;
constexpr Duration kSilentAskerLimit = 30s;
constexpr Duration kLastEntriesPatience = 1500ms;

template <class... Questions>
bool asks_one_of(const ArchiverHello& hello) {
  return (std::holds_alternative<Questions>(hello.purpose) || ...);
}

// Blocks.
Result<ReadFile::Answer> read_piece_of_file(Disk& disk, const ReadFile& asked) {
  constexpr uint64_t kPieceSize = 1 << 20;
  const auto file = disk.open(asked.name);
  TERCET_TRY(file);
  const Result<uint64_t> size = (*file)->size();
  TERCET_TRY(size);
  const uint64_t left = *size - std::min(*size, asked.offset);
  ReadFile::Answer piece{Bytes(std::min(left, kPieceSize), 0), left <= kPieceSize};
  TERCET_TRY((*file)->read(asked.offset, piece.bytes));
  return piece;
}

}  // namespace

Archiver::Archiver(cluster::Context context, const cluster::ArchiverRecord& self,
                   std::unique_ptr<ArchiveStore> store, Options options)
    : context_(std::move(context)),
      id_(self.id),
      set_(self.set),
      options_(std::move(options)),
      store_(std::move(store)),
      modules_(context_.loop, *store_, std::bind_front(&cluster::ModuleFetcher::fetch, &fetcher_)),
      cold_(context_.loop, *store_, options_.cold_cache,
            [this](GuestId succession) { feeds_.report_soon(succession); }),
      verifier_(context_.loop, *store_, modules_, cold_,
                [this](GuestId succession, const std::string& message) {
                  context_.log(message);
                  feeds_.report_soon(succession);
                }),
      feeds_({context_.loop, *store_, modules_, options_.snapshots, cold_, verifier_},
             context_.network, room_, context_.log),
      replays_(context_.loop, *store_, cold_, room_, options_.replay, options_.replays_at_once) {}

Result<std::unique_ptr<Archiver>> Archiver::open(cluster::Context context,
                                                 cluster::ArchiverRecord self, Disk& disk,
                                                 Options options) {
  auto store = ArchiveStore::open(context.loop, disk, options.store);
  if (!store) {
    return fail(
        "cannot open the archive: {}. With an empty --data-dir it fills again from the "
        "guests that run, and from the others of its set",
        store.error().message);
  }
  if ((*store)->was_damaged()) {
    context.log(
        "the journal is damaged, so this archiver vouches for a guest only once it has fetched it "
        "again");
  }
  for (const Error& error : (*store)->unread_annexes())
    context.log(error.message + ", so this archiver lacks what that had, unless its set has it");
  // Its guests name their set, and would wait for that one for ever.
  const Catalog& catalog = (*store)->catalog();
  if (catalog.peers() && catalog.peers()->set != self.set &&
      std::ranges::any_of(catalog.successions(),
                          [](const auto& each) { return !each.second.runs.empty(); })) {
    return fail(
        "its folder has guests of the set {0}, and a set cannot be renamed. Give it --set {0}, or "
        "an empty --data-dir",
        catalog.peers()->set);
  }
  // A set never shrinks, or the last of three would vouch alone for what only the others had.
  if (const uint32_t size = catalog.set_size(); size > self.set_size) {
    context.log(fmt::format("its folder is of a set of {0}, so it takes --set-size {0}", size));
    self.set_size = size;
  }
  std::unique_ptr<Archiver> archiver(
      new Archiver(std::move(context), self, std::move(*store), std::move(options)));
  auto listener = archiver->context_.network.listen(
      self.address, std::bind_front(&Archiver::accept, archiver.get()));
  TERCET_TRY(listener);
  archiver->listener_ = std::move(*listener);
  self.address = archiver->options_.advertise(archiver->listener_->address());
  Archiver& made = *archiver;
  const Task list_set = [&made] { made.membership_.on_listed(made.site_->own_set()); };
  made.site_.emplace(made.context_, std::move(self), *made.store_,
                     std::bind_front(&FeedServer::seal, &made.feeds_), list_set);
  list_set();
  made.refiller_.emplace(Refiller::Dependencies{
      {made.context_.loop, made.context_.network, *made.store_, made.cold_, made.scrubber_},
      *made.site_,
      made.membership_,
      made.feeds_,
      made.options_.spare_bytes,
      made.context_.log});
  return archiver;
}

void Archiver::accept(std::unique_ptr<Link> link) {
  if (connections_.size() == kMaxArchiverConnections) {
    const auto idle = std::ranges::find(connections_, false, &Connection::has_asked);
    if (idle == connections_.end()) return;
    connections_.erase(idle);
  }
  const auto connection = connections_.emplace(connections_.end());
  const auto close = [this, connection] { connections_.erase(connection); };
  connection->link = std::move(link);
  connection->patience = context_.loop.make_timer(close);
  connection->patience->set(context_.loop.now() + kSilentAskerLimit);
  connection->link->start(
      {[this, connection](const SharedBytes& message) { on_message(connection, message); }, close});
}

void Archiver::on_message(Connections::iterator connection, const SharedBytes& message) {
  connection->patience->set(context_.loop.now() + kSilentAskerLimit);
  if (connection->upload) return connection->upload->on_acknowledgement();
  if (connection->cold_giver) {
    if (!connection->cold_giver->on_request(message, /*may_hold=*/true))
      connections_.erase(connection);
    return;
  }
  const auto hello = decode_message<ArchiverHello>(message);
  const bool is_first = !std::exchange(connection->has_asked, true);
  const bool stays =
      hello && hello->to == id_ &&
      (is_first || asks_one_of<AskHealth, AskRoom, AskMembership, ReadFile>(*hello)) &&
      greet(connection, *hello);
  if (!stays) connections_.erase(connection);
}

bool Archiver::greet(Connections::iterator connection, const ArchiverHello& hello) {
  if (const auto* asked = std::get_if<ReadBlob>(&hello.purpose))
    return send_blob(connection, *asked);
  if (const auto* asked = std::get_if<ReadColdPages>(&hello.purpose))
    return give_cold_pages(*connection, *asked);
  if (asks_one_of<Greeting, AskCopies, AskUnlisted, ReadRuns, ReadFile, ReadStoredPages>(hello))
    return serve_peer(*connection, hello);
  if (const auto* asked = std::get_if<ReadRegister>(&hello.purpose))
    return give_register(*connection, *asked);
  if (std::holds_alternative<FeedLink>(hello.purpose)) {
    if (connection->link->peer_may_be(any_node(Role::kGateway)) && membership_.takes_part())
      feeds_.adopt(std::move(connection->link));
    return false;
  }
  if (!connection->link->peer_may_be(any_node(Role::kController)) || !ready()) return false;
  if (asks_one_of<AskSeal, AskCaughtUp>(hello) && !membership_.takes_part()) return false;
  if (!may_answer_of_register(hello)) return false;

  std::visit(
      Overloaded{
          [&](const AskHealth&) { answer(*connection, encode(health())); },
          [&](const AskRoom&) { answer(*connection, encode(room())); },
          [&](const AskRoster& asked) { answer(*connection, encode(roster_of(asked.succession))); },
          [&](const AskSuccessions& asked) {
            answer(*connection, encode(find_successions(asked)));
          },
          [&](const AskToGive& asked) { answer(*connection, encode(grant(asked))); },
          [&](const AskMembership&) { answer(*connection, encode(membership())); },
          [&](const AskSeal& asked) {
            seal_when_fed(*connection, asked, [this, asked] { return encode(seal(asked)); });
          },
          [&](const AskStanding& asked) { answer_standing(*connection, asked); },
          [&](const AskCaughtUp& asked) { answer_when_caught_up(*connection, asked); },
          [&](const StopNotice& stop) { take_stop(*connection, stop); },
          [&](const AskForRegister& asked) {
            answer(*connection,
                   encode(register_.grant(asked, membership_.view(), membership_.start())));
          },
          [&](const OfferRegister& offer) {
            answer(*connection, encode(register_.store(offer, membership_.view())));
          },
          [&](const AskFormerSites&) { answer(*connection, encode(site_->former_sites())); },
          [&](const AskReplay& asked) {
            keep_alive(*connection);
            replay(*connection, asked, /*may_mend=*/true);
          },
          [](const auto&) {},
      },
      hello.purpose);
  return true;
}

// One that does not count still tells a leader that only looks that there is a register. A new etcd
// learns its format from that.
bool Archiver::may_answer_of_register(const ArchiverHello& hello) const {
  if (const auto* offer = std::get_if<OfferRegister>(&hello.purpose))
    return offer->sent.site == site_->site() && membership_.counts();
  const auto* asked = std::get_if<AskForRegister>(&hello.purpose);
  if (!asked) return true;
  const auto& [site, term] = asked->claim;
  const bool may_be_read = membership_.takes_part() || register_.kept().promised > 0;
  return site == site_->site() && (term == 0 ? may_be_read : membership_.counts());
}

// A peer reads it after its greeting, when etcd may list neither of the two.
bool Archiver::give_register(Connection& connection, const ReadRegister& asked) {
  const auto may_read = [this](const NodeIdentity& peer) {
    return peer.role == Role::kController ||
           (peer.role == Role::kArchiver &&
            std::ranges::count(membership_.peers(), peer.id, &ArchiverAddress::id) > 0);
  };
  if (!connection.link->peer_may_be(may_read)) return false;
  answer(connection, encode(register_.read(asked.known, membership_.start())));
  return true;
}

bool Archiver::serve_peer(Connection& connection, const ArchiverHello& hello) {
  if (const auto* greeting = std::get_if<Greeting>(&hello.purpose)) {
    if (!connection.link->peer_may_be(the_node(Role::kArchiver, greeting->from.archiver)))
      return false;
    const std::optional<Greeting::Answer> greeted = membership_.on_greeting(*greeting);
    if (greeted) answer(connection, encode(*greeted));
    return greeted.has_value();
  }
  const auto is_of_set = [this](const NodeIdentity& peer) {
    return peer.role == Role::kArchiver &&
           std::ranges::count(site_->own_set().others, peer.id, &ArchiverAddress::id) > 0;
  };
  if (!connection.link->peer_may_be(is_of_set) || !ready()) return false;
  if (const auto* runs = std::get_if<ReadRuns>(&hello.purpose)) {
    refiller_->read_runs(*runs, connection.lifetime.guard([this, &connection](StoredRuns stored) {
      answer(connection, encode(stored));
    }));
  } else if (const auto* file = std::get_if<ReadFile>(&hello.purpose)) {
    if (!store_->keeps(file->name)) return false;
    offload(
        context_.loop, Lane::kBulk,
        [&disk = store_->disk(), asked = *file] {
          return encode(read_piece_of_file(disk, asked).value_or(ReadFile::Answer{}));
        },
        connection.lifetime.guard(std::bind_front(&Link::send, connection.link.get())));
  } else if (const auto* pages = std::get_if<ReadStoredPages>(&hello.purpose)) {
    if (!store_->catalog().find(pages->succession)) return false;
    connection.cold_giver.emplace(context_.loop, *connection.link,
                                  cold_.shelf_of(pages->succession).file);
  } else if (const auto* asked = std::get_if<AskCopies>(&hello.purpose)) {
    answer(connection,
           encode(AskCopies::Answer{membership_.view(), refiller_->list_copies(*asked)}));
  } else {
    answer(connection, encode(AskUnlisted::Answer{}));
  }
  return true;
}

PeerState Archiver::give_state(uint64_t after_bundle) const {
  constexpr size_t kBundlesInAGreeting = 8;
  const Catalog& catalog = store_->catalog();
  PeerState state;
  const auto give = [&](GuestId id) {
    state.standings.push_back(catalog.standing_of(id));
    if (catalog.was_only_stopped(id)) state.stopped.push_back(id);
  };
  const Bundles::Page page = catalog.bundles().page_after(after_bundle, kBundlesInAGreeting);
  for (const GuestId id : page.successions) give(id);
  if (page.has_more) {
    state.goes_on = page.last;
    return state;
  }
  for (const auto& [id, each] : catalog.successions()) give(id);
  state.kept_register = register_.without_entries();
  return state;
}

void Archiver::take_states(std::vector<PeerState> states) {
  std::map<GuestId, std::vector<Standing>> by_succession;
  for (const PeerState& state : states) {
    std::set<GuestId> taken;  // A peer's word must count only once.
    for (auto each = state.standings.rbegin(); each != state.standings.rend(); ++each) {
      if (taken.insert(each->succession).second) by_succession[each->succession].push_back(*each);
    }
  }
  for (const auto& [id, standings] : by_succession) {
    const uint64_t generation = std::ranges::max(standings, {}, &Standing::generation).generation;
    if (generation > store_->catalog().standing_of(id).generation) feeds_.seal(id, generation);
    store_->take_standings(standings);
  }
  std::vector<KeptRegister> registers;
  registers.reserve(states.size());
  for (PeerState& state : states) registers.push_back(std::move(state.kept_register));
  register_.learn(std::move(registers), site_->own_set().size, site_->site());
  // Without the stop, a seal would be kept for good, and be handed back to the peers.
  for (const PeerState& state : states) {
    for (const GuestId id : state.stopped) {
      const Catalog& catalog = store_->catalog();
      if (!catalog.was_only_stopped(id) && catalog.standing_of(id).generation == 1 &&
          !catalog.is_in_register(id))
        store_->record(StopNotice{id, id});
    }
  }
}

// The scrubber may not yet have come to the file that fails a replay.
void Archiver::replay(Connection& connection, const AskReplay& asked, bool may_mend) {
  const auto on_replayed = [this, &connection, asked, may_mend,
                            mends = scrubber_.count_mends()](const AskReplay::Answer& replayed) {
    const auto send = [this, &connection, replayed] {
      connection.patience->set(context_.loop.now() + kSilentAskerLimit);
      connection.heartbeat.reset();
      connection.link->send(encode(replayed));
    };
    const GuestId id = asked.succession;
    if (replayed.failure.empty() || !may_mend || site_->lists(id)) return send();
    const Task try_again = connection.lifetime.guard([this, &connection, asked, send] {
      refiller_->is_damaged(asked.succession) ? send()
                                              : replay(connection, asked, /*may_mend=*/false);
    });
    scrubber_.scrub_now(id, connection.lifetime.guard([this, id, send, try_again, mends] {
      if (scrubber_.count_mends() > mends) return try_again();
      refiller_->ask_again(id);
      refiller_->is_damaged(id) ? refiller_->after_next_round(try_again) : send();
    }));
  };
  replays_.add(asked, site_->latest_calendar(), connection.lifetime.observe(),
               connection.lifetime.guard(on_replayed));
}

// A guest that runs mends it from its hosts. The Refiller sees to those that are stopped.
void Archiver::on_damaged_file(const std::string& file, const Error& error) {
  context_.log(error.message);
  store_->on_damaged(file);
  refiller_->on_damaged(file);
  const Catalog& catalog = store_->catalog();
  for (const auto& [id, succession] : catalog.successions()) {
    if (!feeds_.follows(id) || !catalog.files_of(succession).contains(file)) continue;
    const std::optional<ReplayRange> range = catalog.best_range(succession.runs.back());
    if (!range) continue;
    const ReplayFiles needed = files_to_replay(catalog, *range);
    if (needed.snapshot == file || std::ranges::count(needed.logs, file) > 0 ||
        std::ranges::count(needed.modules, file, &StoredBlob::file) > 0)
      verifier_.verify(*range);
  }
}

void Archiver::keep_alive(Connection& connection) {
  connection.patience->cancel();
  connection.heartbeat = context_.loop.make_timer([this, &connection] {
    connection.link->send({});
    connection.heartbeat->set(context_.loop.now() + 1s);
  });
  connection.heartbeat->set(context_.loop.now() + 1s);
}

void Archiver::answer(Connection& connection, Bytes encoded) {
  store_->when_durable(connection.lifetime.guard(
      [&connection, encoded = std::move(encoded)] { connection.link->send(encoded); }));
}

AskToGive::Answer Archiver::grant(const AskToGive& asked) {
  constexpr Duration kGrantLife = 10min;
  const RealTime now = context_.loop.now();
  std::erase_if(granted_until_, [&](const auto& each) { return each.second <= now; });
  uint64_t size = 0;
  for (const std::string& hash : asked.blobs) {
    if (const StoredBlob* blob = store_->catalog().find_blob(hash)) size += blob->size;
    for (const HostId& host : asked.hosts) granted_until_[{host, hash}] = now + kGrantLife;
  }
  return size;
}

// A host gets only the module and the state that one of its own replicas is to start from.
const StoredBlob* Archiver::find_blob_for(const Link& link, const std::string& hash) const {
  const auto may_read = [&](const NodeIdentity& peer) {
    const auto granted = granted_until_.find({HostId{peer.id}, hash});
    const bool is_granted =
        granted != granted_until_.end() && context_.loop.now() < granted->second;
    return peer.role == Role::kHost && (is_granted || site_->starts_from(HostId{peer.id}, hash));
  };
  return link.peer_may_be(may_read) ? store_->catalog().find_blob(hash) : nullptr;
}

bool Archiver::give_cold_pages(Connection& connection, const ReadColdPages& asked) {
  const StoredBlob* blob = find_blob_for(*connection.link, asked.origin);
  if (!blob || blob->cold.ref.hash.is_zero()) return false;
  connection.cold_giver.emplace(context_.loop, *connection.link,
                                cold_.shelf_of(blob->succession).file);
  return true;
}

bool Archiver::send_blob(Connections::iterator connection, const ReadBlob& asked) {
  const StoredBlob* blob = find_blob_for(*connection->link, asked.hash);
  if (!blob) return false;
  connection->upload.emplace(context_.loop, *store_, *blob, *connection->link,
                             [this, connection](const Error& error) {
                               context_.log(error.message);
                               connections_.erase(connection);
                             });
  return true;
}

AskHealth::Answer Archiver::health() const {
  return {store_->catalog().count_guests(), store_->bytes() + cold_.bytes()};
}

AskRoom::Answer Archiver::room() const {
  AskRoom::Answer room{health(), options_.spare_bytes()};
  for (const auto& [tenant, bytes] : store_->catalog().bytes_beside_running_guests())
    room.uses.push_back({tenant, bytes});
  room.is_refilling = refiller_->is_refilling();
  room.awaits_first_refill = refiller_->awaits_first_refill();
  if (room.spare < kMaxModuleSize) {
    for (const auto& [hash, blob] : store_->catalog().blobs()) room.blobs.push_back(checksum(hash));
    for (const auto& [hash, bundle] : store_->catalog().bundles().modules())
      room.blobs.push_back(checksum(hash));
  }
  return room;
}

AskMembership::Answer Archiver::membership() const {
  AskMembership::Answer answer{room(), membership_.takes_part(), {}, membership_.unheard()};
  for (const ArchiverAddress& peer : membership_.peers()) answer.peers.push_back(peer.id);
  return answer;
}

// One that has only just started is given a moment to hear its peers. If it does not count by then
// it answers all the same, for a restore that is forced.
void Archiver::answer_standing(Connection& connection, const AskStanding& asked) {
  const auto make_answer = [this, asked] { return encode(standing(asked)); };
  if (membership_.counts())
    return seal_when_fed(connection, {asked.succession, asked.seal.value_or(0)}, make_answer);
  answer_when(
      connection, kLastEntriesPatience, [this] { return membership_.counts(); }, make_answer);
}

AskStanding::Answer Archiver::standing(const AskStanding& asked) {
  if (asked.seal && !seal({asked.succession, *asked.seal})) return std::nullopt;
  const Catalog& catalog = store_->catalog();
  const Succession* known = catalog.find(asked.succession);
  return Witnessed<AskStanding::Copy>{
      membership_.view(),
      {catalog.standing_of(asked.succession), known ? summarize(*known).replayable : std::nullopt}};
}

AskRoster::Answer Archiver::roster_of(GuestId succession) const {
  const Succession* known = store_->catalog().find(succession);
  if (!known) return {};
  return {summarize(*known).replayable, known->notes.roster};
}

SuccessionSummary Archiver::summarize(const Succession& succession) const {
  SuccessionSummary summary{.succession = succession.id, .generation = succession.generation};
  if (succession.runs.empty()) return summary;
  summary.tenant = succession.runs.back().spec.tenant;
  summary.born = succession.runs.back().spec.born;
  if (const auto range = store_->catalog().best_range(succession)) {
    summary.replayable = range->end;
    summary.is_copy =
        !membership_.takes_part() || !store_->catalog().standing_of(succession.id).vouches;
  }
  return summary;
}

AskSuccessions::Answer Archiver::find_successions(const AskSuccessions& asked) const {
  AskSuccessions::Answer found;
  for (const GuestId id : store_->catalog().find_named(asked.name)) {
    const Succession& succession = *store_->catalog().find(id);
    SuccessionSummary& summary = found.emplace_back(summarize(succession));
    const auto range =
        asked.until ? store_->catalog().range_through(succession, *asked.until) : std::nullopt;
    summary.has_the_time = range.has_value();
    if (!range) continue;
    summary.replayable = range->end;
    // Nobody has been asked where a copy of an earlier run should have ended.
    summary.is_copy |= range->run->is_copy && *asked.until > range->run->ends_at();
  }
  return found;
}

bool Archiver::may_grant(const AskSeal& asked) const {
  const Succession* known = store_->catalog().find(asked.succession);
  return asked.generation > (known ? known->generation : 0);
}

// An original that still serves has given replies whose entries wait for the next batch.
void Archiver::seal_when_fed(Connection& connection, const AskSeal& asked,
                             const std::function<Bytes()>& make_answer) {
  if (!may_grant(asked) || !feeds_.follows(asked.succession))
    return answer(connection, make_answer());
  feeds_.tell_of_seal(asked.succession);
  answer_when(
      connection, kLastEntriesPatience, [this, asked] { return !feeds_.follows(asked.succession); },
      make_answer);
}

AskCaughtUp::Answer Archiver::check_caught_up(const AskCaughtUp& asked) {
  const Succession* succession = store_->catalog().find(asked.succession);
  if (!succession || succession->runs.empty()) return {};
  const LogRun& run = succession->runs.back();
  const std::optional<ReplayRange> range = store_->catalog().best_range(run);
  if (run.spec.id != asked.guest || !range) return {};
  const CopyVerdict copy = verifier_.verify(*range);
  return {copy.state == CopyState::kSound && run.last_epoch >= asked.epoch &&
              range->end.index == run.last && !cold_.lacks_pages_of(run) &&
              (asked.to_its_end ? run.has_ended : feeds_.is_up_to_date(asked.succession)),
          copy};
}

void Archiver::answer_when_caught_up(Connection& connection, const AskCaughtUp& asked) {
  answer_when(
      connection, kLastEntriesPatience,
      [this, asked] { return check_caught_up(asked).has_caught_up; },
      [this, asked] { return encode(check_caught_up(asked)); });
}

void Archiver::take_stop(Connection& connection, const StopNotice& stop) {
  store_->record(stop);
  refiller_->on_stopped(stop.succession);
  answer(connection, encode(true));
}

void Archiver::answer_when(Connection& connection, Duration patience,
                           const std::function<bool()>& is_time,
                           const std::function<Bytes()>& make_answer) {
  const RealTime until = context_.loop.now() + patience;
  connection.next_look = context_.loop.make_timer([this, &connection, is_time, make_answer, until] {
    const RealTime now = context_.loop.now();
    if (!is_time() && now < until) return connection.next_look->set(now + 5ms);
    connection.patience->set(now + kSilentAskerLimit);
    connection.heartbeat.reset();
    answer(connection, make_answer());
  });
  connection.next_look->set(context_.loop.now());
}

AskSeal::Answer Archiver::seal(const AskSeal& asked) {
  if (!may_grant(asked)) return std::nullopt;
  feeds_.seal(asked.succession, asked.generation);
  return summarize(*store_->catalog().find(asked.succession));
}

}  // namespace tercet::archive
