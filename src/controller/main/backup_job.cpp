#include "controller/main/backup_job.h"

#include "cluster/api/backup_file.h"
#include "common/model/replica_memory.h"
#include "common/runtime/offload.h"

namespace tercet::controller {
namespace {

using Kind = Refusal::Kind;

constexpr Duration kRetry = 50ms;
constexpr Duration kNodeTimeout = 2s;
// A backup gives up after as long as this many exports may take.
constexpr int kPatience = 3;

// 20 s with the default limits. A host is several times as fast as this.
Duration export_timeout(const GuestSpec& spec) {
  constexpr size_t kBytesPerSecond = 32 << 20;
  return std::max<Duration>(20s, 1s * (ReplicaMemory(spec).checkpoint() / kBytesPerSecond));
}

}  // namespace

BackupJob::BackupJob(node::Node& node, const Controller& controller, http::Client& nodes,
                     const GuestSpec& guest, Done<Bytes> done)
    : node_(node),
      controller_(controller),
      nodes_(nodes),
      done_(std::move(done)),
      context_(node.context()),
      modules_(context_),
      guest_{.spec = guest},
      retry_(node.loop().make_timer([this] { order_snapshot(); })),
      patience_(node.loop().make_timer([this] {
        finish(
            refuse(Kind::kUnavailable, "no backup was made, as {}: see `tercet status`", trouble_));
      })) {
  retry_->set(node.loop().now());
  patience_->set(node.loop().now() + kPatience * export_timeout(guest));
}

// A gateway that has obeyed this order already does nothing, and its successor may not have.
void BackupJob::order_snapshot() {
  const Outcome<GuestStatus> guest = controller_.guest_status(guest_.spec.name);
  if (!guest) return finish(tl::unexpected(guest.error()));
  if (guest->spec.id != guest_.spec.id) return finish(no_such_guest(guest_.spec.name));
  guest_ = *guest;
  send(guest_.gateway_admin, "POST", fmt::format("/v1/hosted/{}/snapshot", guest_.spec.id),
       json::print(order_), kNodeTimeout, [this](const Response& answer) {
         const auto order = json::parse<api::SnapshotOrder>(answer.body);
         if (answer.status != 200 || !order)
           return try_again("its gateway cannot order a snapshot");
         order_ = *order;
         ask_for_export();
       });
}

void BackupJob::ask_for_export() {
  if (guest_.voter_admins.empty()) return try_again("none of its replicas votes");
  host_ = guest_.voter_admins[attempts_ % guest_.voter_admins.size()];
  order_.revision = guest_.spec.revision;
  send(host_, "POST", fmt::format("/v1/hosted/{}/export", guest_.spec.id), json::print(order_),
       export_timeout(guest_.spec), [this](const Response& answer) {
         if (answer.status == 413) {
           return finish(
               refuse(Kind::kInvalid,
                      "its state takes more than the {} MiB that a backup may, even compressed",
                      kMaxExportedState >> 20));
         }
         if (answer.status == 409) {
           order_.at_least = 0;
           return try_again("it is being upgraded, or is recovering from a crash");
         }
         const auto parcel = json::parse<api::Parcel>(answer.body);
         if (answer.status != 200 || !parcel) return try_again("no host has stored its snapshot");
         if (parcel->size > kMaxExportedState) return try_again("a host offered too large a state");
         parcel_ = *parcel;
         state_.clear();
         state_.reserve(parcel_.size + api::BackupFile::kMaxWrapping);
         download();
       });
}

void BackupJob::download() {
  if (state_.size() >= parcel_.size) {
    trouble_ = "its module could not be read from etcd";
    return modules_.fetch(
        guest_.spec.module, [this](SharedBytes wasm) { assemble(std::move(wasm)); },
        lifetime_.observe());
  }
  send(host_, "GET", fmt::format("/v1/exports/{}.{}", parcel_.id, state_.size()), {}, kNodeTimeout,
       [this](const Response& answer) {
         if (answer.status != 200 || answer.body.empty())
           return try_again("a host did not send its state");
         state_ += answer.body;
         download();
       });
}

void BackupJob::assemble(SharedBytes wasm) {
  offload(
      node_.loop(), Lane::kBulk,
      [spec = guest_.spec, wasm = std::move(wasm), state = std::move(state_)]() mutable {
        return api::BackupFile::of(spec, Bytes(wasm.view()), std::move(state)).print();
      },
      lifetime_.guard([this](Bytes file) { finish(std::move(file)); }));
}

void BackupJob::send(const AdminPort& to, const char* method, const std::string& path,
                     ByteView body, Duration timeout,
                     std::function<void(const Response&)> on_answer) {
  nodes_.send({method, to.url + path, node_.headers_for(to.node), body}, timeout,
              lifetime_.guard([on_answer = std::move(on_answer)](const Result<Response>& answer) {
                on_answer(answer.value_or(Response{}));
              }));
}

void BackupJob::try_again(std::string why) {
  trouble_ = std::move(why);
  ++attempts_;
  retry_->set(node_.loop().now() + kRetry);
}

}  // namespace tercet::controller
