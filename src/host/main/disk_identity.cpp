#include "host/main/disk_identity.h"

#include "cluster/membership/keys.h"
#include "common/base/files.h"
#include "common/base/hash.h"

namespace tercet::host {
namespace {

constexpr Duration kRetry = 250ms;

Bytes with_checksum(ByteView disk_id) {
  return fmt::format("{} {:016x}\n", disk_id, checksum(disk_id));
}

}  // namespace

DiskIdentity::DiskIdentity(cluster::Context context, const std::filesystem::path& data_dir,
                           std::function<void(const Error&)> on_refused)
    : context_(std::move(context)),
      file_(data_dir / "deed"),
      on_refused_(std::move(on_refused)),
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
    if (!has_matched_) on_refused_(mismatch());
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
