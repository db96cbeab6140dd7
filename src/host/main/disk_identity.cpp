#include "host/main/disk_identity.h"

#include "common/base/files.h"
#include "common/base/hash.h"

namespace tercet::host {
namespace {

constexpr Duration kRetry = 250ms;

Bytes with_checksum(ByteView disk_id) {
  return fmt::format("{} {:016x}\n", disk_id, checksum(disk_id));
}

}  // namespace

DiskIdentity::DiskIdentity(cluster::Context context, const std::filesystem::path& data_dir)
    : context_(std::move(context)),
      store_(context_.loop, context_.store, context_.max_backoff),
      file_(data_dir / "deed"),
      retry_(context_.loop.make_timer([this] { register_new(); })) {
  const Bytes line = read_file(file_).value_or("");
  const Bytes disk_id = line.substr(0, line.find(' '));
  if (line == with_checksum(disk_id)) held_ = disk_id;
}

Result<bool> DiskIdentity::matches(const Store::Item& recorded) {
  if (!held_.empty()) {
    if (recorded.value == held_) return true;
    return fail(
        "{} belongs to another host or cluster, or etcd has lost its data. Check --id and --etcd, "
        "or put back the newest copy of etcd's data that you have. With an older copy, hosts keep "
        "the guests that were deployed or moved since, but cannot serve them. To give up the "
        "replicas in that folder, empty it",
        file_.parent_path().string());
  }
  if (!recorded.value) {
    key_ = recorded.key;
    register_new();
    return false;
  }
  retry_->cancel();
  TERCET_TRY(write_private_file(file_, with_checksum(*recorded.value)));
  held_ = *recorded.value;
  return true;
}

// Win or lose, whichever disk id is in etcd comes back through matches().
void DiskIdentity::register_new() {
  if (!held_.empty() || std::exchange(registering_, true)) return;
  store_.commit({{{key_, 0}}, {{key_, to_hex(context_.loop.random_bytes(16))}}},
                [this](const Result<Store::Outcome>& outcome) {
                  registering_ = false;
                  if (!outcome) retry_->set(context_.loop.now() + kRetry);
                });
}

}  // namespace tercet::host
