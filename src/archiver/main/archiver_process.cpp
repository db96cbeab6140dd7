// `tercet archiver`: an Archiver on a real disk.

#include "archiver/main/archiver_process.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "archiver/core/archiver.h"
#include "archiver/main/replay_process.h"
#include "archiver/s3/s3_copy.h"
#include "archiver/s3/s3_fill.h"
#include "node/core/node.h"
#include "platform/disk/folder_disk.h"

namespace tercet::archive {
namespace {

unsigned replays_at_once() { return net::EventLoop::guest_threads({}); }

uint64_t free_bytes_in(const std::filesystem::path& folder) {
  std::error_code unknown;
  return std::filesystem::space(folder, unknown).available;
}

// Deployments leave a fortieth of the disk free, or 1 GiB of a large one.
uint64_t spare_bytes_in(const std::filesystem::path& folder) {
  std::error_code unknown;
  const std::filesystem::space_info space = std::filesystem::space(folder, unknown);
  return space.available - std::min({space.available, space.capacity / 40, uintmax_t{1} << 30});
}

class ArchiverRole final : public node::NodeRole {
 public:
  ArchiverRole(node::Node& node, const ArchiverProcessOptions& options)
      : node_(node), options_(options) {}

  Result<> start() {
    TERCET_TRY(node_.check_link_exposure(options_.listen));
    TERCET_TRY(cluster::check_name("set", options_.set));
    if (!options_.tenant.empty()) TERCET_TRY(cluster::check_name("tenant", options_.tenant));
    if (options_.close_every < 1s) return fail("--close-every must be a second or more");
    // Without credentials the key is empty, which finds damage and keeps no secret.
    const Result<std::string> key =
        options_.credentials.empty() ? "" : node::Credentials{options_.credentials}.archive_key();
    TERCET_TRY(key);
    auto disk = net::open_disk(options_.data_dir, node_.faults());
    TERCET_TRY(disk);
    disk_ = std::move(*disk);

    const Result<std::optional<S3Location>> s3 = prepare_s3(*key);
    TERCET_TRY(s3);

    Archiver::Options options{.store = {.key = *key,
                                        .journal_age = options_.close_every,
                                        .keep_stopped = options_.keep_stopped},
                              .replay = std::bind_front(replay_in_child, options_.data_dir),
                              .replays_at_once = replays_at_once(),
                              .spare_bytes = std::bind_front(spare_bytes_in, options_.data_dir),
                              .free_bytes = std::bind_front(free_bytes_in, options_.data_dir),
                              .advertise = std::bind_front(&node::Node::advertised, &node_)};
    options.keeps_parity = options_.set_size == 1;
    options.store.on_failure = [this](const Error& error) {
      node_.give_up({fmt::format("the disk failed: {}. Mend it, then restart", error.message)});
    };
    auto archiver = Archiver::open(node_.context(), self(), *disk_, std::move(options));
    TERCET_TRY(archiver);
    archiver_ = std::move(*archiver);
    if (*s3) {
      TERCET_TRY(s3_fill_->go_on(archiver_->store().catalog(),
                                 [](const std::string& line) { spdlog::info("{}", line); }));
      s3_copy_.emplace(S3Copy::Options{
          **s3, options_.data_dir, archiver_->store().key(), archiver_->store().last_block(),
          std::bind_front(&ColdArchive::find_version, &archiver_->cold_pages()),
          [](const Error& error) {
            spdlog::warn("cannot copy the archive to S3: {}", error.message);
          }});
    }
    return {};
  }

  bool ready() const override { return archiver_->ready(); }

  void measure(node::Metrics& metrics) const override {
    const AskHealth::Answer health = archiver_->health();
    metrics.gauge("tercet_archiver_guests", "Guests in its archive, stopped ones included.",
                  health.guests);
    metrics.gauge("tercet_archiver_followed_guests", "Guests whose gateways feed it.",
                  archiver_->count_followed());
    metrics.gauge("tercet_archiver_stored_bytes", "The size of its archive.", health.bytes);
    const FeedServer::Counters& counters = archiver_->counters();
    metrics.counter("tercet_archiver_log_bytes_total", "Log that gateways have sent it.",
                    counters.log_bytes);
    metrics.counter("tercet_archiver_snapshots_total", "Snapshots that it has stored.",
                    counters.snapshots_stored);
    metrics.counter("tercet_archiver_failed_snapshots_total",
                    "Snapshots that it began to fetch, and gave up.", counters.snapshots_failed);
    metrics.gauge(
        "tercet_archiver_backlog_ratio",
        "How full its journal is. Up to 0.25 its disk keeps up, and at 1 it takes no more.",
        archiver_->store().backlog());
    metrics.gauge("tercet_archiver_s3_lag_seconds",
                  "How long ago S3 last had all its closed files. Zero without --s3-url.",
                  s3_copy_ ? to_seconds(s3_copy_->lag()) : 0);
    node::measure_disk(metrics, options_.data_dir);
  }

 private:
  // It must not begin an empty archive where S3 may have the last copy of a full one.
  Result<std::optional<S3Location>> prepare_s3(const std::string& key) {
    if (options_.s3_url.empty()) return std::nullopt;
    if (key.empty())
      return fail("--s3-url needs --credentials, or the copy would not be encrypted");
    const Result<S3Location> location = S3Location::parse(options_.s3_url, self().id);
    TERCET_TRY(location);
    auto fill = std::make_unique<S3Fill>(std::move(disk_), *location);
    s3_fill_ = fill.get();
    disk_ = std::move(fill);
    const Result<bool> is_filled = s3_fill_->begin(key_of_files(key));
    if (!is_filled)
      return fail("--data-dir is empty, and S3 cannot be read: {}", is_filled.error().message);
    if (*is_filled) spdlog::info("fetched the archive from S3");
    return *location;
  }

  cluster::ArchiverRecord self() const {
    cluster::ArchiverRecord record;
    node_.describe(record);
    record.address = options_.listen;
    record.set = options_.set;
    record.set_size = options_.set_size;
    record.tenant = options_.tenant;
    return record;
  }

  node::Node& node_;
  const ArchiverProcessOptions& options_;
  std::unique_ptr<Disk> disk_;
  S3Fill* s3_fill_ = nullptr;  // That disk, if it has a copy in S3.
  std::unique_ptr<Archiver> archiver_;
  std::optional<S3Copy> s3_copy_;
};

}  // namespace

Result<> run_archiver(const ArchiverProcessOptions& options) {
  // Frames of a megabyte come and go all the time. They are not to take fresh pages each.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  // Each replay holds a thread, and snapshots and catalogs must not queue behind those.
  return node::Node::run<ArchiverRole>(
      options, {.role = Role::kArchiver, .bulk_threads = 2 * replays_at_once() + 2});
}

}  // namespace tercet::archive
