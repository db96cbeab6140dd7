#include "host/main/disk_identity.h"

#include "cluster/records/keys.h"
#include "common/base/files.h"
#include "common/base/hash.h"

namespace tercet::host {
namespace {

constexpr Duration kRetry = 250ms;
constexpr int kMostUnanswered = 10s / kRetry;

Bytes with_checksum(ByteView disk_id) {
  return fmt::format("{} {:016x}\n", disk_id, checksum(disk_id));
}

}  // namespace

DiskIdentity::DiskIdentity(cluster::Context context, const std::filesystem::path& data_dir,
                           Handler handler)
    : context_(std::move(context)),
      file_(data_dir / "deed"),
      handler_(std::move(handler)),
      retry_(context_.loop.make_timer([this] { enrol(); })) {
  const Bytes line = read_file(file_).value_or("");
  const Bytes disk_id = line.substr(0, line.find(' '));
  if (line == with_checksum(disk_id)) held_ = disk_id;
}

Result<bool> DiskIdentity::matches(const Store::Item& recorded) {
  if (!recorded.value && !has_matched_) {
    key_ = recorded.key;
    enrol();
    return false;
  }
  if (held_.empty()) {
    TERCET_TRY(write_private_file(file_, with_checksum(*recorded.value)));
    held_ = *recorded.value;
  }
  if (recorded.value != held_) return tl::unexpected(mismatch());
  return has_matched_ = true;
}

Error DiskIdentity::mismatch() const {
  return {fmt::format(
      "{} belongs to another host or cluster, or etcd has lost its data. Check --id and --join. "
      "If etcd is lost for good, `tercet rebuild` brings the guests back from the hosts' disks. To "
      "give up the replicas in that folder, empty it",
      file_.parent_path().string())};
}

// Win or lose, whichever disk id is in etcd comes back through matches().
void DiskIdentity::enrol() {
  if (has_matched_ || std::exchange(registering_, true)) return;
  if (held_.empty()) return write(to_hex(context_.loop.random_bytes(16)));
  context_.store.list(cluster::keys::kRebuilding, [this](const Result<Store::Listing>& listing) {
    if (!listing) return retry();
    if (!listing->items.empty()) return write(held_);
    ask_to_be_vouched_for();
  });
}

void DiskIdentity::ask_to_be_vouched_for() {
  context_.store.list(cluster::keys::kAllListed, [this](const Result<Store::Listing>& listing) {
    if (has_matched_) return;
    if (listing) {
      const bool lists_guests = !listing->items.empty();
      if (!handler_.testify() || handler_.is_vouched_for())
        return lists_guests ? write(held_) : handler_.on_refused(mismatch());
    }
    unanswered_ += handler_.is_heard_by_leader();
    unanswered_ > kMostUnanswered ? handler_.on_refused(mismatch()) : retry();
  });
}

void DiskIdentity::write(const Bytes& disk_id) {
  context_.store.commit({{{key_, 0}}, {{key_, disk_id}}},
                        [this](const Result<Store::Outcome>& outcome) {
                          if (!outcome) retry();
                        });
}

void DiskIdentity::retry() {
  registering_ = false;
  retry_->set(context_.loop.now() + kRetry);
}

}  // namespace tercet::host
