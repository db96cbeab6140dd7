#include "host/core/host.h"

#include <algorithm>
#include <set>

#include "common/base/probe.h"

namespace tercet::host {
namespace {

constexpr Duration kPatrolPeriod = 1s;
// A gateway that needs a link says something on it every few seconds.
constexpr unsigned kCloseAfterPatrols = 30;

// The more gateways there are, the later the last of their frames.
constexpr Duration kGatherPerLink = 300us;
constexpr Duration kGatherRest = 1ms;
constexpr Duration kBusyLinkSilence = 25ms;

}  // namespace

Host::Host(Loop& loop, Network& network, Disk& disk, Options options)
    : loop_(loop),
      options_(std::move(options)),
      log_(loop, options_.segment_size,
           {.on_synced =
                [this](protocol::Ticket ticket) {
                  for (auto& [id, resident] : residents_) resident->seat().on_synced(ticket);
                  if (inventory_.has_tombstones()) report_inventory();
                  stir();
                },
            .on_failure = [this](const Error& error) { stop(error); }}),
      programs_(loop, options_.fetch_module, options_.bytes_fetched),
      premises_{.loop = loop,
                .network = network,
                .log = log_,
                .programs = programs_,
                .stir = [this] { stir(); },
                .on_disk_failure = [this](const Error& error) { stop(error); },
                .warn = [this](const std::string& message) { warn(message); }},
      inventory_(loop, disk, log_,
                 {.on_snapshot_erased = [this] { report_inventory(); },
                  .on_disk_failure = premises_.on_disk_failure}),
      report_timer_(loop.make_timer([this] {
        report_timer_set_for_.reset();
        expect_frames(loop_.now());
        attend();
      })),
      patrol_timer_(loop.make_timer([this] { patrol(); })) {}

Result<std::unique_ptr<Host>> Host::open(Loop& loop, Network& network, Disk& disk,
                                         Options options) {
  std::unique_ptr<Host> host(new Host(loop, network, disk, std::move(options)));
  TERCET_TRY(host->inventory_.read_disk());
  auto listener = network.listen(host->options_.listen,
                                 [self = host.get()](auto link) { self->accept(std::move(link)); });
  TERCET_TRY(listener);
  host->listener_ = std::move(*listener);
  host->address_ = host->listener_->address();
  host->patrol_timer_->set(loop.now() + kPatrolPeriod);
  return host;
}

// Residents.

void Host::set_residencies(std::vector<Residency> residencies, std::vector<Tombstone> tombstones) {
  if (stopped_) return;
  for (const GuestId erased : inventory_.obey(tombstones)) residents_.erase(erased);
  residencies_ = std::move(residencies);
  reconcile();
}

void Host::reconcile() {
  std::set<GuestId> accepted;
  shortest_tick_ = Timing{}.tick;
  awaits_files_ = false;
  for (const Residency& residency : residencies_) {
    if (!inventory_.accept(residency)) continue;
    accepted.insert(residency.spec.id);
    serve(residency);
  }
  for (const GuestId guest : inventory_.guests()) {
    if (accepted.contains(guest)) continue;
    const auto resident = residents_.extract(guest);
    inventory_.keep(guest,
                    resident ? std::optional(resident.mapped()->seat().log()) : std::nullopt);
  }
  report_inventory();
  stir();
}

void Host::serve(const Residency& residency) {
  const GuestSpec& spec = residency.spec;
  if (!residents_.contains(spec.id)) {
    std::optional<Inventory::Files> files = inventory_.take(spec.id);
    awaits_files_ |= !files;
    if (!files) return;
    residents_[spec.id] = std::make_unique<Resident>(
        premises_, spec, residency.epoch, std::move(files->log), std::move(files->vault));
    resident_of(spec.id)->seat().witness().set_recorder(recorder_);
  }
  shortest_tick_ = std::min(shortest_tick_, spec.timing.tick);
  protocol::Seat& seat = resident_of(spec.id)->seat();
  seat.promise(residency.epoch);
  seat.note_residency(residency.version);
}

void Host::report_inventory() {
  const InventoryReport report = inventory_.report();
  const std::optional<InventoryReport> before = std::exchange(reported_, report);
  if (stopped_ || before == report) return;
  for (const KeptReplica& replica : report.kept) {
    if (before && std::ranges::count(before->kept, replica) > 0) continue;
    warn(fmt::format(
        "keeping the replica of guest {} (id {}) without serving it: etcd does not list it, or is "
        "older than it. See `tercet status`",
        replica.name.empty() ? "?" : replica.name, replica.guest));
  }
  if (options_.on_inventory) options_.on_inventory(report);
}

Resident* Host::resident_of(GuestId guest) const {
  const auto found = residents_.find(guest);
  return found == residents_.end() ? nullptr : found->second.get();
}

// Links.

void Host::accept(std::unique_ptr<Link> link) {
  const auto connection = connections_.emplace(connections_.end());
  connection->link = std::move(link);
  connection->link->start(
      {[this, connection](SharedBytes message) { on_message(connection, message); },
       [this, connection] { close(connection); }});
}

void Host::on_message(Connections::iterator connection, const SharedBytes& message) {
  connection->silent_patrols = 0;
  connection->heard_at = loop_.now();
  if (connection->upload) return connection->upload->on_part_taken();
  const bool understood =
      connection->uplink ? on_frame(*connection->uplink, message) : greet(connection, message);
  if (!understood) close(connection);
}

bool Host::greet(Connections::iterator connection, const SharedBytes& message) {
  const auto hello = protocol::decode_hello(message.view());
  if (!hello || hello->to != options_.id) {
    warn(hello ? fmt::format("a peer expects host {} at this address", hello->to)
               : hello.error().message);
    return false;
  }
  if (!hello->snapshot) {
    connection->uplink.emplace(loop_, *connection->link, counters_.frames_sent);
    return true;
  }

  const auto [guest, at_least] = *hello->snapshot;
  Resident* resident = resident_of(guest);
  if (!resident || !resident->vault().reader() || resident->vault().checkpoint().index < at_least) {
    return false;
  }
  connection->upload.emplace(loop_, *connection->link, *resident->vault().reader(),
                             counters_.snapshot_bytes_supplied,
                             [this, connection, id = guest](const Error& error) {
                               TERCET_PROBE("host: its snapshot was unreadable when asked for");
                               if (Resident* owner = resident_of(id)) owner->lose_snapshot(error);
                               close(connection);
                             });
  return true;
}

bool Host::on_frame(Uplink& uplink, const SharedBytes& frame) {
  const auto opened = protocol::open_frame(frame);
  if (!opened) return false;
  const auto& [header, messages] = *opened;
  ++counters_.frames_received;
  const RealTime now = loop_.now();
  uplink.clock().observe(header, now);
  if (messages.empty()) {
    uplink.send_frame();
    return true;
  }

  stir();
  const protocol::Seat::Arrival arrival{now, uplink.clock().lead()};
  return protocol::read_messages<protocol::ToSeat>(messages, [&](auto addressed) {
    if (Resident* resident = resident_of(addressed.guest)) {
      resident->receive(uplink, addressed.session, std::move(addressed.message), arrival);
    } else {
      uplink.send(addressed.guest, addressed.session, protocol::Lost{});
    }
  });
}

void Host::close(Connections::iterator connection) {
  if (connection->uplink) {
    for (auto& [id, resident] : residents_) resident->on_uplink_closed(*connection->uplink);
  }
  connections_.erase(connection);
}

// The round.

void Host::stir() {
  if (std::exchange(stirred_, true)) return;
  loop_.defer(lifetime_.guard([this] {
    stirred_ = false;
    attend();
  }));
}

void Host::attend() {
  if (stopped_) return;
  const RealTime now = loop_.now();
  RealTime next = RealTime::max();
  if (log_.can_commit()) expect_frames(now);
  if (now < gather_until_) {
    next = gather_until_;
  } else if (log_.can_commit()) {
    commit();
  }

  for (auto& [id, resident] : residents_)
    next = std::min(next, resident->attend(now).value_or(next));
  for (Connection& connection : connections_) {
    if (connection.uplink) connection.uplink->flush();
  }
  if (next < report_timer_set_for_.value_or(RealTime::max())) {
    report_timer_set_for_ = next;
    report_timer_->set(next);
  }
}

// Gateways tick together, and outputs are due at the same moment. So when a host that several of
// them keep busy is woken, their frames are about to come: it lets them gather, and syncs them as
// one.
void Host::expect_frames(RealTime now) {
  if (now < gather_until_ + kGatherRest) return;
  const auto is_busy = [&](const Connection& connection) {
    return connection.uplink && now - connection.heard_at < kBusyLinkSilence;
  };
  const auto busy_links = std::ranges::count_if(connections_, is_busy);
  if (busy_links < 2) return;
  gather_until_ = now + std::min(busy_links * kGatherPerLink, shortest_tick_ * 3 / 10);
  loop_.doze_until(gather_until_);
}

void Host::commit() {
  size_t live_bytes = inventory_.log_weight();
  for (auto& [id, resident] : residents_) live_bytes += resident->seat().log_weight();
  const protocol::Ticket overdue = log_.overdue_before(live_bytes);

  protocol::Ticket oldest_needed = inventory_.rewrite_logs(overdue);
  for (auto& [id, resident] : residents_) {
    protocol::Seat& seat = resident->seat();
    if (seat.oldest_ticket().value_or(overdue) < overdue) {
      TERCET_PROBE("host: rewrote a quiet guest's log");
      seat.rewrite_log();
    }
    oldest_needed = std::min(oldest_needed, seat.oldest_ticket().value_or(oldest_needed));
  }
  inventory_.rewrite_residencies(log_.first_retained(oldest_needed));
  log_.commit(oldest_needed);
}

void Host::patrol() {
  const RealTime now = loop_.now();
  if (awaits_files_ && !stopped_) reconcile();
  for (auto& [id, resident] : residents_) resident->patrol(now);
  for (auto next = connections_.begin(); next != connections_.end();) {
    const auto connection = next++;
    if (++connection->silent_patrols > kCloseAfterPatrols) close(connection);
  }
  attend();
  patrol_timer_->set(now + kPatrolPeriod);
}

// After a failed write nothing on the disk can be vouched for, so the replicas must move.
void Host::stop(const Error& error) {
  if (std::exchange(stopped_, true)) return;
  TERCET_PROBE("host: its disk failed");
  loop_.defer(lifetime_.guard([this, error] {
    listener_.reset();
    connections_.clear();
    residents_.clear();
    if (options_.on_failure) options_.on_failure(error);
  }));
}

void Host::warn(const std::string& message) const {
  if (options_.on_warning) options_.on_warning(message);
}

void Host::set_recorder(record::Recorder* recorder) {
  recorder_ = recorder;
  for (auto& [id, resident] : residents_) resident->seat().witness().set_recorder(recorder);
}

HostCounters Host::counters() const {
  HostCounters counters = counters_;
  counters.replicas = residents_.size();
  counters.kept_replicas = reported_ ? reported_->kept.size() : 0;
  counters.syncs = log_.syncs();
  counters.log_bytes = log_.bytes_written();
  return counters;
}

bool Host::corrupt(GuestId guest) {
  Resident* resident = resident_of(guest);
  stir();
  return resident && resident->corrupt(checksum(loop_.random_bytes(sizeof(uint64_t))));
}

}  // namespace tercet::host
