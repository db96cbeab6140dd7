#include "host/snapshots/transfer.h"

#include <deque>

#include "common/base/check.h"
#include "common/base/probe.h"
#include "common/spec/replica_memory.h"
#include "host/cold/tree_exchange.h"
#include "protocol/core/frame.h"

namespace tercet::host {
namespace {

constexpr Duration kPatience = 600ms;
// The supplier reads and checks the whole core before it sends any of it.
constexpr Duration kPatiencePerCoreByte = 20ns;

// Half the pace to which a budget can hold a supplier.
constexpr Duration kPatiencePerByte = 250ns;
constexpr unsigned kMostDoublings = 10;

// A supplier is doubted when it has fallen this far behind the brisk pace, which brings the largest
// snapshot that has no standby in a second, and behind half of the receiver's own budget.
constexpr Duration kMostInHand = 200ms;
constexpr Duration kBriskPerByte = 15ns;
// Or when it has sent a quarter more than the seats last said, and this.
constexpr uint64_t kSizeMayGrowBy = 4 << 20;

// A race is tried for this long. Unless the two together are this much faster than the first was
// alone, the limit is the receiver's own link, and each would only hold the other up.
constexpr Duration kRaceTrial = 120ms;
constexpr double kLeastGainOfARace = 1.3;

}  // namespace

uint64_t room_for_snapshot(const GuestSpec& spec) {
  const ReplicaMemory memory(spec);
  return memory.checkpoint() + memory.undo() + protocol::kMaxTailBytes + ReplicaMemory::kBuffers;
}

Upload::Upload(Loop& loop, Link& link, TransferBudget& budget, storage::SnapshotReader reader,
               uint64_t& bytes_sent, OnUnreadable on_unreadable)
    : loop_(loop),
      link_(link),
      reader_(std::make_shared<PartReader>(reader)),
      bytes_sent_(bytes_sent),
      on_unreadable_(std::move(on_unreadable)),
      share_(budget),
      pace_(loop.make_timer([this] {
        reading_ = false;
        read_next();
      })) {
  link_.send(
      encode(TransferHeader{reader.checkpoint(), static_cast<uint32_t>(reader.core_size())}));
  read_next();
}

void Upload::on_acknowledgement(const SharedBytes& message) {
  share_.set_urgent(!message.empty());
  if (in_flight_ > 0) --in_flight_;
  read_next();
}

void Upload::read_next() {
  if (reading_ || in_flight_ == kPartsInFlight) return;
  reading_ = true;
  offload(
      loop_, Lane::kBulk, [reader = reader_] { return reader->next(); },
      lifetime_.guard([this](Result<Bytes> message) {
        if (!message) return OnUnreadable(on_unreadable_)(message.error());
        if (!message->empty()) pace_->set(share_.spend(message->size()));
        ++in_flight_;
        bytes_sent_ += message->size();
        link_.send(std::move(*message));
      }));
}

// What one supplier sends. Whatever gives it up destroys it.
class Download::Attempt {
 public:
  Attempt(Download& download, size_t track, const Member& supplier)
      : import(download.snapshots_.begin_import(download.spec_, track)),
        giver(supplier),
        download_(download),
        loop_(download.loop_),
        track_(track),
        turn_(download.next_supplier_),
        patience_(loop_.make_timer([this] { give_up(); })),
        doubt_(loop_.make_timer([this] { on_out_of_time(); })),
        pace_(loop_.make_timer([this] { acknowledge_what_is_due(); })),
        trial_timer_(loop_.make_timer([this] { end_trial(); })),
        link_(download.network_.connect(supplier.address,
                                        the_node(Role::kHost, supplier.host.value))) {
    link_->start(
        {[this](SharedBytes message) { on_message(std::move(message)); }, [this] { give_up(); }});
    link_->send(
        protocol::encode_hello({supplier.host, {{download.spec_.id, download.order_.at_least}}}));
    expect_message();
  }

  bool is_whole() const { return !link_; }
  bool is_doubted() const { return is_doubted_; }

  const std::shared_ptr<SnapshotStore::Import> import;
  const Member giver;
  std::optional<Checkpoint> checkpoint;
  std::unique_ptr<TreeFetch> cold_fetch;
  Lifetime lifetime;

 private:
  // How a race stood when its newcomer's first part came.
  struct Trial {
    uint64_t own = 0;
    uint64_t rivals = 0;
    double rivals_pace = 0;  // In bytes a second, while it was alone.
  };

  void give_up() { download_.give_up(track_); }
  void refuse_as_too_large() {
    download_.was_too_large_ = true;
    give_up();
  }
  void doubt() {
    if (!std::exchange(is_doubted_, true)) download_.ask_another_if_due();
  }

  // An earlier attempt that is doubted for its pace alone, and has never yet been trusted again.
  Attempt* find_slow_rival() const {
    Attempt* rival = download_.attempts_[1 - track_].get();
    const bool is_slow = rival && turn_ == download_.next_supplier_ && rival->link_ &&
                         rival->first_part_at_ && rival->per_byte_ == kBriskPerByte &&
                         !rival->is_oversized_;
    return is_slow ? rival : nullptr;
  }

  void begin_trial() {
    const Attempt* rival = find_slow_rival();
    if (!rival || loop_.now() - *rival->first_part_at_ < kRaceTrial) return;
    const Duration alone = loop_.now() - *rival->first_part_at_;
    trial_ = {received_, rival->received_, rival->received_ / to_seconds(alone)};
    trial_timer_->set(loop_.now() + kRaceTrial);
  }

  // The rival must then keep to the pace that the link has shown, or this supplier is asked again.
  void end_trial() {
    Attempt* rival = find_slow_rival();
    if (!rival || !link_ || rival->received_ == trial_.rivals) return;
    const uint64_t both = received_ - trial_.own + rival->received_ - trial_.rivals;
    const double pace = both / to_seconds(loop_.now() - *first_part_at_);
    if (pace >= kLeastGainOfARace * trial_.rivals_pace) return;
    TERCET_PROBE("host: ended a race that gained nothing");
    rival->trust_down_to(std::max(pace, trial_.rivals_pace) / kLeastGainOfARace);
    --download_.next_supplier_;
    give_up();
  }

  void trust_down_to(double bytes_per_second) {
    per_byte_ = std::max(kBriskPerByte + 1ns, std::chrono::ceil<Duration>(1.0s / bytes_per_second));
    is_doubted_ = false;
    idle_since_.reset();
    in_hand_ = kMostInHand;
    watch_pace();
  }

  void doubt_its_size() {
    is_oversized_ = true;
    doubt();
  }

  void on_message(SharedBytes message) {
    if (!checkpoint) return on_header(message);
    if (message.empty()) {
      link_.reset();
      expect_message();
      return download_.finish_one();
    }
    const size_t size = message.size();
    received_ += size;
    if (received_ > download_.room_) return refuse_as_too_large();
    if (is_too_slow()) return give_up();
    if (++parts_queued_ + acknowledgements_due_.size() > kPartsInFlight) return give_up();
    if (!first_part_at_) {
      first_part_at_ = loop_.now();
      begin_trial();
    }
    download_.handler_.on_received(size);
    download_.snapshots_.import_part(
        import, std::move(message), lifetime.guard([this, size](SnapshotStore::Imported<> added) {
          added ? on_part_imported(size) : download_.on_error(track_, added.error());
        }),
        download_.share_.is_urgent());
    expect_message();
    const Duration earned =
        std::max(static_cast<int64_t>(size) * per_byte_, 2 * download_.share_.cost_of(size));
    in_hand_ = std::min(in_hand_ + earned, kMostInHand);
    if (received_ > download_.doubted_beyond_) doubt_its_size();
  }

  void on_header(const SharedBytes& message) {
    const auto header = decode_message<TransferHeader>(message);
    // Genesis needs no MAC, so no state may come under its name.
    const Index least = std::max(download_.order_.at_least, Checkpoint{}.index + 1);
    if (!header || header->checkpoint.index < least) return give_up();
    if (header->core_size > download_.room_) return refuse_as_too_large();
    checkpoint = header->checkpoint;
    download_.handler_.on_received(header->core_size);
    expect_message(header->core_size * kPatiencePerCoreByte);
    if (header->core_size > download_.doubted_beyond_) doubt_its_size();
  }

  // While parts wait for our own disk, silence is not the supplier's fault.
  void expect_message(Duration extra_patience = 0ns) {
    if (link_ && parts_queued_ == 0) {
      patience_->set(loop_.now() + kPatience + extra_patience);
      waiting_since_ = loop_.now() + extra_patience;
    } else {
      waiting_since_.reset();
      patience_->cancel();
    }
    watch_pace();
  }

  // Its time in hand runs down only while it alone is awaited: not our disk, nor our budget.
  void watch_pace() {
    const RealTime now = loop_.now();
    if (idle_since_) in_hand_ -= now - *std::exchange(idle_since_, std::nullopt);
    if (!link_ || parts_queued_ > 0 || !acknowledgements_due_.empty()) return doubt_->cancel();
    idle_since_ = now;
    doubt_->set(now + in_hand_);
  }

  void on_out_of_time() {
    if (download_.share_.is_urgent()) return doubt();
    idle_since_.reset();
    in_hand_ = kMostInHand;
    watch_pace();
  }

  bool is_too_slow() {
    if (waiting_since_) waited_ += std::max(0ns, loop_.now() - *waiting_since_);
    const Duration allowed = kPatience + static_cast<int64_t>(received_) * kPatiencePerByte;
    const bool is_alone = download_.order_.suppliers.size() == 1;
    if (is_alone || waited_ / (1 << download_.leniency_.of_time) <= allowed) return false;
    return download_.was_too_slow_ = true;
  }

  void on_part_imported(size_t size) {
    --parts_queued_;
    acknowledgements_due_.push_back(download_.share_.spend(size));
    acknowledge_what_is_due();
    expect_message();
  }

  void acknowledge_what_is_due() {
    for (; link_ && !acknowledgements_due_.empty(); acknowledgements_due_.pop_front()) {
      const RealTime due = acknowledgements_due_.front();
      if (due > loop_.now()) return pace_->set(due);
      link_->send(Bytes(download_.share_.is_urgent() ? "!" : ""));
    }
    watch_pace();
  }

  Download& download_;
  Loop& loop_;
  const size_t track_;
  const size_t
      turn_;  // The download's next supplier, for as long as this is the last that it asked.
  const std::unique_ptr<Timer> patience_;
  const std::unique_ptr<Timer> doubt_;
  const std::unique_ptr<Timer> pace_;
  const std::unique_ptr<Timer> trial_timer_;
  std::unique_ptr<Link> link_;  // Until all has come.
  uint64_t received_ = 0;
  std::optional<RealTime> waiting_since_;
  Duration waited_{};  // Beyond what its core may take.
  std::optional<RealTime> idle_since_;
  Duration in_hand_ = kMostInHand;
  Duration per_byte_ = kBriskPerByte;
  std::optional<RealTime> first_part_at_;
  Trial trial_;
  bool is_doubted_ = false;
  bool is_oversized_ = false;
  size_t parts_queued_ = 0;
  std::deque<RealTime> acknowledgements_due_;
};

Download::Download(Loop& loop, Network& network, TransferBudget& budget, SnapshotStore& snapshots,
                   AwaitProgram await_program, const GuestSpec& spec, protocol::Rebuild order,
                   Handler handler, Leniency leniency, Hints hints)
    : loop_(loop),
      network_(network),
      snapshots_(snapshots),
      await_program_(std::move(await_program)),
      spec_(spec),
      order_(std::move(order)),
      handler_(std::move(handler)),
      leniency_(leniency),
      room_(room_for_snapshot(spec) << leniency.of_size),
      room_for_cold_pages_(most_cold_bytes(std::max(most_cold_pages_of(spec), hints.cold_pages))),
      doubted_beyond_(hints.size ? *hints.size + *hints.size / 4 + kSizeMayGrowBy : room_),
      races_from_(loop.now() + 1s * ((1 << std::min(hints.fruitless, kMostDoublings)) - 1)),
      share_(budget),
      race_(loop.make_timer([this] { ask_another_if_due(); })) {
  snapshots_.cold().budget.set_quota(std::max(most_cold_pages_of(spec), hints.cold_pages));
  share_.set_urgent(order_.is_urgent);
  TERCET_CHECK(!order_.suppliers.empty());
  ask_another_if_due();
}

Download::~Download() = default;

Download::Leniency Download::next_leniency() const {
  return {std::min(leniency_.of_size + was_too_large_, kMostDoublings),
          std::min(leniency_.of_time + was_too_slow_, kMostDoublings)};
}

void Download::abandon_import() {
  race_->cancel();
  for (std::unique_ptr<Attempt>& attempt : attempts_) {
    if (attempt) snapshots_.abandon_import(std::exchange(attempt, nullptr)->import);
  }
}

bool Download::has_an_attempt() const {
  return !std::ranges::all_of(attempts_, std::logical_not());
}

void Download::ask_another_if_due() {
  const auto free = std::ranges::find_if(attempts_, std::logical_not());
  const auto is_trusted = [](const auto& attempt) { return attempt && !attempt->is_doubted(); };
  if (free == attempts_.end() || next_supplier_ == order_.suppliers.size() ||
      std::ranges::any_of(attempts_, is_trusted)) {
    return;
  }
  if (has_an_attempt()) {
    if (loop_.now() < races_from_) return race_->set(races_from_);
    TERCET_PROBE("host: let two suppliers race");
  }
  if (next_supplier_ > 0) TERCET_PROBE("host: tried a second supplier");
  const Member& supplier = order_.suppliers[next_supplier_++];
  *free = std::make_unique<Attempt>(*this, free - attempts_.begin(), supplier);
}

void Download::give_up(size_t track) {
  snapshots_.abandon_import(std::exchange(attempts_[track], nullptr)->import);
  if (finishing_ == track) finishing_.reset();
  ask_another_if_due();
  if (has_an_attempt()) return finish_one();
  Task(handler_.on_no_supplier)();
}

void Download::finish_one() {
  const auto whole = std::ranges::find_if(
      attempts_, [](const auto& attempt) { return attempt && attempt->is_whole(); });
  if (finishing_ || whole == attempts_.end()) return;
  finish_when_loaded(finishing_.emplace(whole - attempts_.begin()));
}

void Download::finish_when_loaded(size_t track) {
  await_program_(attempts_[track]->lifetime.guard(
      [this, track](SharedProgram program) { finish(track, std::move(program)); }));
}

void Download::finish(size_t track, SharedProgram program) {
  const Attempt& attempt = *attempts_[track];
  const auto take = [this, track, checkpoint = attempt.checkpoint.value()](auto replica) {
    if (!replica) return on_error(track, replica.error());
    attempts_[track].reset();
    abandon_import();
    const auto on_done = handler_.on_done;
    on_done(checkpoint, std::move(*replica));
  };
  snapshots_.finish_import(attempt.import, std::move(program), *attempt.checkpoint,
                           attempt.lifetime.guard(take));
}

// What one supplier has given is not asked of the next, nor in a later download.
void Download::fetch_cold_pages(size_t track, const cold::PageHash& root) {
  Attempt& attempt = *attempts_[track];
  const auto pace = [this](size_t bytes) {
    // The fetch keeps what it still needs of the version that it began with.
    if (snapshots_.cold().is_out_of_room()) snapshots_.cold().fetched = nullptr;
    handler_.on_received(bytes);
    return share_.spend(bytes);
  };
  attempt.cold_fetch = std::make_unique<TreeFetch>(
      loop_,
      network_.connect(attempt.giver.address, the_node(Role::kHost, attempt.giver.host.value)),
      protocol::encode_hello({attempt.giver.host, {{spec_.id, protocol::kColdPages}}}),
      TreeFetch::Order{snapshots_.cold().base_for_fetch(),
                       {{cold::kRootPosition, root}},
                       room_for_cold_pages_,
                       pace},
      [this, track, root](const Result<cold::SharedVersion>& fetched) {
        if (fetched) snapshots_.cold().fetched = *fetched;
        if (!fetched || (*fetched)->root.hash != root) return give_up(track);
        TERCET_PROBE("host: fetched cold pages");
        finish_when_loaded(track);
      });
}

void Download::on_error(size_t track, const SnapshotStore::ImportError& error) {
  if (error.fault == SnapshotStore::ImportFault::kLacksColdPages)
    return fetch_cold_pages(track, error.cold_root);
  if (error.fault == SnapshotStore::ImportFault::kDisk)
    return handler_.on_disk_failure(error.error);
  TERCET_PROBE("host: was sent a bad snapshot");
  give_up(track);
}

}  // namespace tercet::host
