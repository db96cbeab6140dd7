#include "controller/main/backup_job.h"

#include <algorithm>

#include "cluster/api/backup_file.h"
#include "cluster/records/env_encryption.h"
#include "common/runtime/offload.h"
#include "common/spec/replica_memory.h"
#include "guest/replica/state_export.h"

namespace tercet::controller {
namespace {

using Kind = Refusal::Kind;

constexpr Duration kRetry = 50ms;
constexpr Duration kNodeTimeout = 2s;
// A backup gives up after as long as this many exports may take.
constexpr int kPatience = 3;
constexpr const char* kNoWitness = "no two hosts gave the same state";

// 20 s with the default limits. A host is several times as fast as this.
Duration export_timeout(const GuestStatus& guest) {
  constexpr size_t kBytesPerSecond = 32 << 20;
  const ReplicaMemory memory(guest.spec, guest.keys_went_to_disk);
  return std::max<Duration>(20s, 1s * (memory.exported() / kBytesPerSecond));
}

}  // namespace

BackupJob::BackupJob(node::Node& node, const Controller& controller, http::Client& nodes,
                     const GuestSpec& guest, Done<Bytes> done)
    : node_(node),
      controller_(controller),
      nodes_(nodes),
      done_(std::move(done)),
      context_(node.context()),
      modules_(context_, [this](const std::string& hash, bool) { return locate_module(hash); }),
      guest_(controller.guest_status(guest.name).value_or(GuestStatus{})),
      retry_(node.loop().make_timer([this] { order_snapshot(); })),
      ask_again_(node.loop().make_timer([this] { ask_witnesses(); })),
      no_witness_(node.loop().make_timer([this] { try_again(kNoWitness); })),
      patience_(node.loop().make_timer([this] {
        finish(
            refuse(Kind::kUnavailable, "no backup was made, as {}: see `tercet status`", trouble_));
      })),
      no_offer_(node.loop().make_timer([this] { try_again("a host did not offer its state"); })) {
  guest_.spec = guest;
  retry_->set(node.loop().now());
  patience_->set(node.loop().now() + kPatience * export_timeout(guest_));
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
  const std::vector<AdminPort>& voters = guest_.voter_admins;
  if (voters.empty()) return try_again("none of its replicas votes");
  // A host makes one export at a time.
  for (size_t tries = 0; tries < voters.size() && !host_; ++tries) {
    const AdminPort& next = voters[turn_++ % voters.size()];
    if (!witnesses_[next.node].is_asked) host_ = next;
  }
  if (!host_) return try_again("its hosts took too long");
  order_.revision = guest_.spec.revision;
  asked_at_ = node_.loop().now();
  for (auto& [host, witness] : witnesses_) witness.has_answered = false;
  has_offer_ = false;
  post_export(*host_, /*digest_only=*/false,
              attempt_.guard([this](const Response& answer) { on_offer(answer); }));
  ask_witnesses();
}

void BackupJob::on_offer(const Response& answer) {
  const AdminPort host = host_.value();
  has_offer_ = true;
  no_offer_->cancel();
  if (answer.status == 413) {
    too_large_.insert(host.node);
    const std::string why =
        ReplicaMemory::at_most(guest_.spec).cold_pages > ReplicaMemory::kMostExportedColdPages
            ? fmt::format(
                  "a file holds up to {} GiB of a guest's disk, and it has more. Its archive has "
                  "it all: see `tercet restore --from-archive`",
                  ReplicaMemory::kMostExportedColdPages >> 30)
            : "too many inputs wait in its state";
    if (too_large_.size() <= guest_.spec.timing.seats() / 2) return try_again(why);
    return finish(refuse(Kind::kInvalid, "{}", why));
  }
  if (answer.status == 409) {
    order_.at_least = 0;
    return try_again("it is being upgraded, or is recovering from a crash");
  }
  const auto offer = json::parse<api::StateOffer>(answer.body);
  if (answer.status != 200 || !offer) return try_again("no host has stored its snapshot");
  if (offer->size > ReplicaMemory::at_most(guest_.spec).largest_export())
    return try_again("a host offered too large a state");
  state_.clear();
  state_.reserve(offer->size + api::BackupFile::kMaxWrapping);
  const auto take = [this](std::optional<std::string> digest) {
    if (!digest) return try_again("a host did not send its state");
    digest_ = std::move(digest);
    trouble_ = kNoWitness;
    no_witness_->set(asked_at_ + export_timeout(guest_));
    compare();
  };
  download(std::make_shared<Fetching>(Fetching{host, *offer, &state_, take}));
}

// At the same moment as the host that gives the state, since a busy guest's snapshot soon moves on.
void BackupJob::ask_witnesses() {
  if (!host_) return;
  for (const AdminPort& host : guest_.voter_admins) {
    Witness& witness = witnesses_[host.node];
    if (host.node == host_->node || witness.is_asked || witness.has_answered) continue;
    witness.is_asked = true;
    witness.revision = order_.revision;
    post_export(host, /*digest_only=*/true, std::bind_front(&BackupJob::hear_witness, this, host));
  }
}

void BackupJob::hear_witness(const AdminPort& host, const Response& answer) {
  if (answer.status == 413) too_large_.insert(host.node);
  if (answer.status == 413 || answer.status == 409) return note_digest(host.node, std::nullopt);
  const auto offer = json::parse<api::StateOffer>(answer.body);
  if (answer.status != 200 || !offer ||
      offer->size > ReplicaMemory::at_most(guest_.spec).largest_export()) {
    witnesses_[host.node].is_asked = false;
    return ask_again_->set(node_.loop().now() + kRetry);
  }
  if (!offer->digest.empty()) return note_digest(host.node, offer->digest.substr(0, 64));
  // A host of the last release offers the state all the same.
  download(std::make_shared<Fetching>(
      Fetching{host, *offer, nullptr, std::bind_front(&BackupJob::note_digest, this, host.node)}));
}

void BackupJob::note_digest(const std::string& host, std::optional<std::string> digest) {
  Witness& witness = witnesses_[host];
  witness.is_asked = false;
  witness.has_answered = true;
  if (digest) witness.digests.emplace(witness.revision, std::move(*digest));
  has_offer_ ? compare() : hurry_giver();
}

// The witnesses have done the same work, so the host that gives the state gets as long again. One
// witness alone may be a liar that answers at once.
void BackupJob::hurry_giver() {
  const auto is_done = [](const auto& entry) {
    return entry.second.has_answered && !entry.second.digests.empty();
  };
  const RealTime now = node_.loop().now();
  if (host_ && std::ranges::count_if(witnesses_, is_done) >= 2)
    no_offer_->set(now + (now - asked_at_) + kNodeTimeout);
}

void BackupJob::compare() {
  if (!digest_) return;
  const std::string& giver = host_.value().node;
  const auto vouches = [&](const auto& entry) {
    return entry.first != giver && entry.second.digests.contains({order_.revision, *digest_});
  };
  if (guest_.spec.timing.seats() == 1 || std::ranges::any_of(witnesses_, vouches)) {
    host_.reset();
    digest_.reset();
    no_witness_->cancel();
    return conclude();
  }
  const auto has_answered = [&](const AdminPort& host) {
    return host.node != giver && witnesses_[host.node].has_answered;
  };
  const size_t answers = std::ranges::count_if(guest_.voter_admins, has_answered);
  if (answers + 1 >= guest_.voter_admins.size()) return try_again(kNoWitness);
  // The one that has answered may be the liar, and the other merely slower. Or that one may hang.
  const RealTime now = node_.loop().now();
  if (answers > 0) no_witness_->set(now + (now - asked_at_) + kNodeTimeout);
}

void BackupJob::conclude() {
  const Outcome<GuestStatus> guest = controller_.guest_status(guest_.spec.name);
  if (!guest) return finish(tl::unexpected(guest.error()));
  send(guest->gateway_admin, "POST", fmt::format("/v1/hosted/{}/backed-up", guest_.spec.id),
       json::print(order_), kNodeTimeout, [this](const Response& answer) {
         if (answer.status == 200) return fetch_module();
         order_.at_least = 0;
         try_again("it has halted or changed its gateway meanwhile");
       });
}

void BackupJob::fetch_module() {
  trouble_ = "no sound copy of its module could be read";
  modules_.fetch(guest_.spec.module,
                 fetching_module_.guard([this](SharedBytes wasm) { assemble(std::move(wasm)); }),
                 fetching_module_.observe());
}

std::vector<cluster::ModuleSource> BackupJob::locate_module(const std::string& hash) {
  const GuestStatus now = controller_.guest_status(guest_.spec.name).value_or(guest_);
  if (std::ranges::count(modules_of(now.spec), hash) > 0)
    return cluster::module_sources_of(now.assignment);
  fetching_module_.renew();
  order_.at_least = 0;
  try_again("it was upgraded meanwhile");
  return {};
}

void BackupJob::post_export(const AdminPort& host, bool digest_only,
                            std::function<void(const Response&)> on_answer) {
  const api::ExportOrder order{order_.at_least, order_.revision, digest_only};
  send(host, "POST", fmt::format("/v1/hosted/{}/export", guest_.spec.id), json::print(order),
       export_timeout(guest_), std::move(on_answer));
}

void BackupJob::download(const std::shared_ptr<Fetching>& fetching) {
  const uint64_t left = fetching->offer.size - fetching->received;
  if (left == 0) return fetching->done(to_hex(fetching->stream.finish()));
  send(fetching->host, "GET",
       fmt::format("/v1/exports/{}.{}", fetching->offer.id, fetching->received), {}, kNodeTimeout,
       [this, fetching, left](const Response& answer) {
         if (answer.status != 200 ||
             answer.body.size() != std::min<uint64_t>(left, api::Parcel::kPieceSize)) {
           return fetching->done(std::nullopt);
         }
         if (fetching->into) *fetching->into += answer.body;
         fetching->stream.add(answer.body);
         fetching->received += answer.body.size();
         download(fetching);
       });
}

void BackupJob::assemble(SharedBytes wasm) {
  offload(
      node_.loop(), Lane::kBulk,
      [spec = guest_.spec, wasm = std::move(wasm), state = std::move(state_),
       key = controller_.seal_key()]() mutable {
        auto file = api::BackupFile::of(spec, Bytes(wasm.view()), std::move(state));
        file.provenance.encrypted_secrets =
            to_hex(cluster::encrypt_for_backup(spec.secrets.value, key, spec.tenant));
        file.format = replica::format_of_export(file.state);
        return std::move(file).print();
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
  attempt_.renew();
  no_offer_->cancel();
  host_.reset();
  digest_.reset();
  no_witness_->cancel();
  retry_->set(node_.loop().now() + kRetry);
}

}  // namespace tercet::controller
