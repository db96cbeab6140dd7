// `tercet host`: a Host on a real disk, told of its guests by a HostAgent.
#include "host/main/host_process.h"

#include <absl/strings/numbers.h>

#include "cluster/membership/host_agent.h"
#include "cluster/records/host_rights.h"
#include "guest/compiler/compiler.h"
#include "host/core/host.h"
#include "host/main/compile_queue.h"
#include "host/main/confinement.h"
#include "host/main/disk_identity.h"
#include "host/main/effort_meter.h"
#include "host/main/heap.h"
#include "host/main/speed_check.h"
#include "node/core/node.h"
#include "node/core/recording.h"
#include "node/core/transfers.h"
#include "platform/disk/folder_disk.h"

namespace tercet::host {
namespace {

class HostRole final : public node::NodeRole {
 public:
  HostRole(node::Node& node, const HostProcessOptions& options) : node_(node), options_(options) {}

  Result<> start() {
    TERCET_TRY(node_.check_link_exposure(options_.listen));
    if (options_.machine_code) TERCET_TRY(wasm::compiler::check_processor());
    auto disk = net::open_disk(options_.data_dir, node_.faults());
    TERCET_TRY(disk);
    disk_ = std::move(*disk);
    TERCET_TRY(confine_itself());
    if (const Result<> fast = check_speed(); !fast) node_.log().warning(fast.error().message);

    Host::Options options{.id = HostId{options_.id}, .listen = options_.listen};
    options.fetch = [this](const std::string& hash, auto done, std::weak_ptr<char> asker) {
      agent_->modules().fetcher().fetch(hash, std::move(done), std::move(asker));
    };
    options.bytes_fetched = [this](const std::string& hash) {
      return agent_->modules().fetcher().bytes_fetched(hash);
    };
    options.on_starved = [this](const std::string& origin) {
      agent_->modules().report_starved(origin);
    };
    options.may_drop_module = [this](const std::string& hash) {
      return agent_->modules().may_drop(hash);
    };
    options.serve_modules = [this](auto link) {
      agent_->modules().server().serve(std::move(link));
    };
    options.on_warning = [this](const std::string& warning) { node_.log().warning(warning); };
    if (options_.machine_code)
      options.on_module_loaded = std::bind_front(&CompileQueue::add, &compiler_);
    options.on_inventory = [this](const InventoryReport& report) { agent_->publish(report); };
    options.transfer_bytes_per_second = uint64_t{options_.transfer_mib} << 20;
    options.on_disk_hangs = [this](bool hangs) { agent_->announce_hung_disk(hangs); };
    options.on_transfers = [this](uint32_t weight) { agent_->announce_transfers(weight); };
    // Exiting tells the gateways and the controller at once, and they move the replicas.
    options.on_failure = [this](const Error& error) {
      node_.give_up({fmt::format("the disk failed: {}. Mend it, then restart", error.message)});
    };
    auto host = Host::open(node_.loop(), node_.network(), *disk_, std::move(options));
    TERCET_TRY(host);
    host_ = std::move(*host);

    recording_.emplace(node_, [this](trace::Sink* to) { host_->set_trace_sink(to); });
    TERCET_TRY(check_claims());
    cluster::Context context = node_.context();
    context.measure_effort = [this, meter = EffortMeter(cores_)]() mutable {
      cluster::Effort effort = meter.read();
      effort.busiest = host_->take_busiest();
      return effort;
    };
    disk_identity_.emplace(
        context, options_.data_dir,
        DiskIdentity::Handler{.on_refused = std::bind_front(&node::Node::give_up, &node_),
                              .testify = std::bind_front(&HostRole::testify, this),
                              .is_heard_by_leader = [this] { return agent_->ready(); },
                              .is_vouched_for = [this] { return agent_->is_vouched_for(); }});
    agent_.emplace(
        context, self(), std::bind_front(&HostRole::adopt_when_safe, this),
        cluster::HostAgent::DiskReader{std::bind_front(&HostRole::holdings, this),
                                       std::bind_front(&ModuleShelf::hashes, &host_->modules()),
                                       {std::bind_front(&ModuleShelf::read, &host_->modules()),
                                        std::bind_front(&Host::store_module, host_.get()),
                                        std::bind_front(&Host::peers_with_module, host_.get())},
                                       host_->env_keys()},
        std::bind_front(&TransferBudget::set_others_weight, &host_->transfers()));
    node_.router().add("POST", "/v1/hosted/*/export",
                       std::bind_front(&HostRole::export_state, this));
    node_.router().add("GET", "/v1/exports/*",
                       std::bind_front(&node::Transfers::send_piece, &transfers_));
    return {};
  }

  bool ready() const override { return adopted_ && agent_->ready(); }
  bool corrupt(GuestId guest) override { return host_->corrupt(guest); }

  void count(api::NodeCounters& into) const override {
    const HostCounters counters = host_->counters();
    into.replicas = counters.replicas;
    into.frames_sent = counters.frames_sent;
    into.frames_received = counters.frames_received;
    into.syncs = counters.syncs;
    into.log_bytes = counters.log_bytes;
    into.snapshot_bytes_supplied = counters.snapshot_bytes_supplied;
  }

  void measure(node::Metrics& metrics) const override {
    node::measure_disk(metrics, options_.data_dir);
    const HostCounters counters = host_->counters();
    metrics.gauge("tercet_host_replicas", "Replicas here, learners and standbys included.",
                  counters.replicas);
    metrics.gauge("tercet_host_kept_replicas", "Replicas on the disk that etcd does not let serve.",
                  counters.kept_replicas);
    metrics.gauge("tercet_host_modules", "Translated modules.", counters.modules);
    metrics.counter("tercet_host_modules_compiled_total", "Modules that were given machine code.",
                    compiler_.compiled());
    metrics.counter("tercet_host_compiler_failures_total",
                    "Modules that failed to compile, and stay interpreted.", compiler_.failed());
    metrics.gauge("tercet_host_cores", "Threads for guest code.", cores_);
    metrics.gauge("tercet_host_reserved_cores", "Cores that its replicas could keep busy.",
                  reserved_cores_);
    metrics.gauge("tercet_host_seccomp", "Whether its system calls are restricted.",
                  confinement_.of_system_calls);
    metrics.gauge("tercet_host_landlock", "Whether it can reach only its own folders.",
                  confinement_.of_files);
    metrics.counter("tercet_host_frames_sent_total", "Frames sent.", counters.frames_sent);
    metrics.counter("tercet_host_frames_received_total", "Frames received.",
                    counters.frames_received);
    metrics.counter("tercet_host_syncs_total", "Syncs of the log.", counters.syncs);
    metrics.counter("tercet_host_log_bytes_total", "Bytes written to the log.", counters.log_bytes);
    metrics.counter("tercet_host_snapshot_bytes_supplied_total",
                    "Bytes of snapshots sent to other hosts.", counters.snapshot_bytes_supplied);
    metrics.counter("tercet_host_damage_found_total", "Damaged parts of files that were found.",
                    counters.damage_found);
  }

 private:
  Result<> confine_itself() {
    const Result<Confinement> confined = confine(options_);
    if (!confined) return fail("{}. --unconfined does without", confined.error().message);
    confinement_ = *confined;
    if (!confinement_.of_files) node_.log().warning("it is not confined to its own folders");
    return {};
  }

  // The controllers would refuse its record, and it would wait for ever.
  Result<> check_claims() const {
    if (options_.credentials.empty()) return {};
    const Result<> allowed = node::Credentials{options_.credentials}.identity().and_then(
        std::bind_front(cluster::check_claims, self()));
    if (allowed) return {};
    return fail("{}. `tercet credentials` can allow more", allowed.error().message);
  }

  cluster::HostRecord self() const {
    cluster::HostRecord record;
    node_.describe(record);
    record.address = node_.advertised(host_->address());
    record.data_dir = std::filesystem::absolute(options_.data_dir);
    record.slots = options_.slots;
    record.memory_mib = options_.memory_mib;
    record.mips = options_.mips;
    record.cores = cores_;
    std::error_code unknown;  // The size is then the highest there is.
    const uint64_t disk_size = std::filesystem::space(options_.data_dir, unknown).capacity;
    record.disk_mib = options_.disk_mib.value_or(std::min<uint64_t>(disk_size >> 20, UINT32_MAX));
    record.machine_code = options_.machine_code;
    return record;
  }

  void export_state(const node::Exchange& exchange) {
    GuestId guest;
    if (!absl::SimpleAtoi(exchange.name, &guest.value))
      return exchange.refuse(404, "give a guest's id");
    const auto order = exchange.parse_body<api::ExportOrder>();
    if (!order) return;
    host_->export_state(
        guest, order->at_least, order->revision, [this, exchange, order](Exported state) {
          if (state && order->digest_only) {
            return offload(
                node_.loop(), Lane::kBulk,
                [state = std::move(*state)]() mutable {
                  return to_hex(sha256(std::exchange(state, {})));
                },
                [exchange](std::string digest) {
                  exchange.reply(api::StateOffer{.digest = std::move(digest)});
                });
          }
          if (state) {
            const auto parcel = transfers_.offer({}, std::move(*state));
            return parcel ? exchange.reply(*parcel)
                          : exchange.refuse_for_now("too many exports wait");
          }
          switch (state.error()) {
            case ExportFault::kNotYet:
              return exchange.refuse_for_now("this host cannot export that snapshot just now");
            case ExportFault::kUnsettled:
              return exchange.refuse(409,
                                     "that snapshot is from the middle of a change: order another");
            case ExportFault::kTooLarge:
              return exchange.refuse(413, "the guest's state is too large for a backup");
          }
        });
  }

  // A rebuild must not count on a host that may yet be turned away.
  std::optional<std::vector<ReplicaOnDisk>> holdings() {
    return adopted_ ? host_->holdings() : std::nullopt;
  }

  bool testify() {
    host_->set_replica_configs({}, {});
    return host_->counters().kept_replicas > 0;
  }

  // Else a revoked node could reach the replicas after each restart.
  void adopt_when_safe(std::vector<ReplicaConfig> configs, std::vector<Tombstone> tombstones) {
    node_.when_revoked_are_known(
        [this, configs = std::move(configs), tombstones = std::move(tombstones)]() mutable {
          adopt(std::move(configs), std::move(tombstones));
        });
  }

  void adopt(std::vector<ReplicaConfig> configs, std::vector<Tombstone> tombstones) {
    const Result<bool> ours = disk_identity_->matches(agent_->disk_id());
    if (!ours) return node_.give_up(ours.error());
    if (!*ours) return;
    adopted_ = true;
    reserved_cores_ = 0;
    for (const ReplicaConfig& config : configs) {
      reserved_cores_ += static_cast<double>(config.spec.mips) / kMipsPerCore;
    }
    host_->set_replica_configs(std::move(configs), std::move(tombstones));
  }

  node::Node& node_;
  const HostProcessOptions& options_;
  HeapTrimmer heap_{node_.loop()};
  node::Transfers transfers_{node_.loop()};
  CompileQueue compiler_{node_.loop(),
                         [this](const std::string& text) { node_.log().warning(text); }};
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Host> host_;
  std::optional<node::Recording> recording_;
  std::optional<DiskIdentity> disk_identity_;
  std::optional<cluster::HostAgent> agent_;
  Confinement confinement_;
  bool adopted_ = false;
  const unsigned cores_ = net::EventLoop::guest_threads({.guest_threads = options_.threads});
  double reserved_cores_ = 0;
};

}  // namespace

Result<> run_host(const HostProcessOptions& options) {
  // A snapshot's thread mostly sleeps until the log's next gap. A paused guest's copy must not
  // queue behind a few of those.
  constexpr unsigned kBulkThreads = 16;
  return node::Node::run<HostRole>(
      options,
      {.role = Role::kHost, .guest_threads = options.threads, .bulk_threads = kBulkThreads});
}

}  // namespace tercet::host
