#include "cluster/membership/inventory_publisher.h"

#include "cluster/records/keys.h"

namespace tercet::cluster {
namespace {

constexpr Duration kRetry = 250ms;
// Inside the store's limits on one transaction.
constexpr size_t kMaxTombstones = 100;

}  // namespace

InventoryPublisher::InventoryPublisher(const Context& context, HostId host, Mirror& mirror)
    : context_(context),
      host_(std::move(host)),
      mirror_(mirror),
      retry_(context.loop.make_timer([this] {
        writing_ = false;
        reconcile();
      })) {}

void InventoryPublisher::publish(InventoryReport report) {
  report.kept.resize(std::min(report.kept.size(), KeptRecord::kMaxReplicas));
  report_ = std::move(report);
  reconcile();
}

// The pause after a commit lets the mirror show it.
void InventoryPublisher::reconcile() {
  if (!report_ || writing_) return;
  Store::Transaction transaction = differences();
  if (transaction.writes.empty()) return;
  writing_ = true;
  const auto done = [this](const Result<Store::Outcome>& outcome) {
    if (outcome && !outcome->committed) mirror_.refresh();
    retry_->set(context_.loop.now() + kRetry);
  };
  context_.store.commit(std::move(transaction), lifetime_.guard(done));
}

// Each write holds only if its key is as the mirror has it, so a late one cannot take away a new
// replica config, or bring back an old report.
Store::Transaction InventoryPublisher::differences() const {
  Store::Transaction transaction;
  const auto replace = [&](const Store::Item& item, std::optional<Bytes> value) {
    transaction.conditions.push_back({item.key, item.modified});
    transaction.writes.push_back({item.key, std::move(value)});
  };
  for (const Tombstone& tombstone : report_->settled) {
    const Store::Item item = mirror_.get(keys::replica_config(host_, tombstone.guest));
    const bool is_there = item.value == print_record(PlacementRecord{.tombstone = tombstone});
    if (is_there && transaction.writes.size() < kMaxTombstones) replace(item, std::nullopt);
  }

  std::optional<Bytes> kept;
  if (!report_->kept.empty()) kept = print_record(KeptRecord{report_->kept});
  if (const Store::Item own = mirror_.get(keys::own_kept(host_)); own.value != kept) {
    replace(own, kept);
    transaction.writes.push_back({keys::kKept + host_.value, kept});
  }
  return transaction;
}

}  // namespace tercet::cluster
