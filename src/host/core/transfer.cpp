#include "host/core/transfer.h"

#include "common/base/check.h"
#include "common/base/probe.h"
#include "common/model/replica_memory.h"
#include "protocol/core/frame.h"

namespace tercet::host {
namespace {

constexpr size_t kPartsInFlight = 32;
constexpr Duration kPatience = 600ms;
// The supplier reads and checks the whole core before it sends any of it.
constexpr Duration kPatiencePerCoreByte = 20ns;

// Half the pace to which a budget can hold a supplier.
constexpr Duration kPatiencePerByte = 250ns;
constexpr unsigned kMostDoublings = 10;

struct TransferHeader {
  Checkpoint checkpoint;
  uint32_t core_size = 0;

  TERCET_FIELDS(checkpoint, core_size)
};

// Its pages, and the inputs that can wait in its core.
uint64_t room_for(const GuestSpec& spec) {
  const ReplicaMemory memory(spec);
  return memory.checkpoint() + memory.undo() + protocol::kMaxTailBytes + ReplicaMemory::kBuffers;
}

}  // namespace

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

Download::Download(Loop& loop, Network& network, TransferBudget& budget, SnapshotStore& snapshots,
                   AwaitProgram await_program, const GuestSpec& spec, protocol::Rebuild order,
                   Handler handler, Leniency leniency)
    : loop_(loop),
      network_(network),
      snapshots_(snapshots),
      await_program_(std::move(await_program)),
      spec_(spec),
      order_(std::move(order)),
      handler_(std::move(handler)),
      leniency_(leniency),
      room_(room_for(spec) << leniency.of_size),
      patience_(loop.make_timer([this] { try_next_supplier(); })),
      share_(budget),
      pace_(loop.make_timer([this] { acknowledge_what_is_due(); })) {
  share_.set_urgent(order_.is_urgent);
  TERCET_CHECK(!order_.suppliers.empty());
  try_next_supplier();
}

Download::Leniency Download::next_leniency() const {
  return {std::min(leniency_.of_size + was_too_large_, kMostDoublings),
          std::min(leniency_.of_time + was_too_slow_, kMostDoublings)};
}

void Download::abandon_import() {
  if (import_) snapshots_.abandon_import(std::exchange(import_, nullptr));
}

void Download::try_next_supplier() {
  abandon_import();
  if (next_supplier_ == order_.suppliers.size()) return Task(handler_.on_no_supplier)();
  if (next_supplier_ > 0) TERCET_PROBE("host: tried a second supplier");
  const Member& supplier = order_.suppliers[next_supplier_++];

  attempt_.renew();
  checkpoint_.reset();
  received_ = parts_queued_ = 0;
  waited_ = {};
  acknowledgements_due_.clear();
  import_ = snapshots_.begin_import(spec_);
  link_ = network_.connect(supplier.address, the_node(Role::kHost, supplier.host.value));
  link_->start({[this](SharedBytes message) { on_message(std::move(message)); },
                [this] { try_next_supplier(); }});
  link_->send(protocol::encode_hello({supplier.host, {{spec_.id, order_.at_least}}}));
  expect_message();
}

// While parts wait for our own disk, silence is not the supplier's fault.
void Download::expect_message(Duration extra_patience) {
  if (link_ && parts_queued_ == 0) {
    patience_->set(loop_.now() + kPatience + extra_patience);
    waiting_since_ = loop_.now() + extra_patience;
  } else {
    waiting_since_.reset();
    patience_->cancel();
  }
}

void Download::on_message(SharedBytes message) {
  if (!checkpoint_) {
    const auto header = decode<TransferHeader>(message);
    // Genesis needs no MAC, so no state may come under its name.
    const Index least = std::max(order_.at_least, Checkpoint{}.index + 1);
    if (!header || header->checkpoint.index < least) return try_next_supplier();
    if (header->core_size > room_) return refuse_as_too_large();
    checkpoint_ = header->checkpoint;
    handler_.on_received(header->core_size);
    return expect_message(header->core_size * kPatiencePerCoreByte);
  }
  if (!message.empty()) {
    const size_t size = message.size();
    received_ += size;
    if (received_ > room_) return refuse_as_too_large();
    if (is_too_slow()) return try_next_supplier();
    if (++parts_queued_ + acknowledgements_due_.size() > kPartsInFlight) return try_next_supplier();
    handler_.on_received(size);
    snapshots_.import_part(import_, std::move(message),
                           attempt_.guard([this, size](SnapshotStore::Imported<> added) {
                             added ? on_part_imported(size) : on_error(added.error());
                           }));
  } else {
    link_.reset();
    await_program_(attempt_.guard([this](SharedProgram program) { finish(std::move(program)); }));
  }
  expect_message();
}

bool Download::is_too_slow() {
  if (waiting_since_) waited_ += std::max(0ns, loop_.now() - *waiting_since_);
  const Duration allowed = kPatience + static_cast<int64_t>(received_) * kPatiencePerByte;
  if (order_.suppliers.size() == 1 || waited_ / (1 << leniency_.of_time) <= allowed) return false;
  return was_too_slow_ = true;
}

void Download::refuse_as_too_large() {
  was_too_large_ = true;
  try_next_supplier();
}

void Download::on_part_imported(size_t size) {
  --parts_queued_;
  acknowledgements_due_.push_back(share_.spend(size));
  acknowledge_what_is_due();
  expect_message();
}

void Download::acknowledge_what_is_due() {
  for (; link_ && !acknowledgements_due_.empty(); acknowledgements_due_.pop_front()) {
    const RealTime due = acknowledgements_due_.front();
    if (due > loop_.now()) return pace_->set(due);
    link_->send(Bytes(share_.is_urgent() ? "!" : ""));
  }
}

void Download::finish(SharedProgram program) {
  snapshots_.finish_import(import_, std::move(program), *checkpoint_,
                           attempt_.guard([this](auto replica) {
                             if (!replica) return on_error(replica.error());
                             const auto on_done = handler_.on_done;
                             on_done(Checkpoint(*checkpoint_), std::move(*replica));
                           }));
}

void Download::on_error(const SnapshotStore::ImportError& error) {
  if (error.fault == SnapshotStore::ImportFault::kDisk)
    return handler_.on_disk_failure(error.error);
  TERCET_PROBE("host: was sent a bad snapshot");
  try_next_supplier();
}

}  // namespace tercet::host
