// One backup of one guest. Its gateway is asked for a snapshot, and a host that has stored that
// under the agreed hash makes the export from its disk. So no running replica is stopped or read.
//
// A broken host could make up the export, so the other voting seats make it too, as *witnesses*,
// and give only its SHA-256. The backup stands once one of theirs is that of what was downloaded.
//
// A restore carries out the requests that wait in a backup. So at the end the gateway must say that
// it has given none of them 503 for a halt, and never will.
//
// Whatever fails is tried again, with the guest's gateway and hosts as they are by then.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/api/requests.h"
#include "cluster/membership/module_fetcher.h"
#include "common/base/sha256_stream.h"
#include "controller/core/controller.h"
#include "node/core/node.h"
#include "platform/http/client.h"

namespace tercet::controller {

class BackupJob {
 public:
  // `done` is given the file, later, and may destroy the job.
  BackupJob(node::Node& node, const Controller& controller, http::Client& nodes,
            const GuestSpec& guest, Done<Bytes> done);

 private:
  void order_snapshot();
  void ask_for_export();
  void on_offer(const Response& answer);
  void ask_witnesses();
  void hear_witness(const AdminPort& host, const Response& answer);
  void note_digest(const std::string& host, std::optional<std::string> digest);
  void post_export(const AdminPort& host, bool digest_only,
                   std::function<void(const Response&)> on_answer);
  // Gives the SHA-256 of the parcel, or nothing if it did not all come.
  using Downloaded = std::function<void(std::optional<std::string> digest)>;
  struct Fetching {
    AdminPort host;
    api::StateOffer offer;
    Bytes* into = nullptr;  // Optional.
    Downloaded done;
    uint64_t received = 0;
    Sha256Stream stream;
  };
  void download(const std::shared_ptr<Fetching>& fetching);
  void hurry_giver();
  void compare();
  void conclude();
  void fetch_module();
  std::vector<cluster::ModuleSource> locate_module(const std::string& hash);
  void assemble(SharedBytes wasm);
  void send(const AdminPort& to, const char* method, const std::string& path, ByteView body,
            Duration timeout, std::function<void(const Response&)> on_answer);
  void try_again(std::string why);
  void finish(Outcome<Bytes> outcome) { Done<Bytes>(std::move(done_))(std::move(outcome)); }

  node::Node& node_;
  const Controller& controller_;
  http::Client& nodes_;
  Done<Bytes> done_;
  const cluster::Context context_;
  cluster::ModuleFetcher modules_;

  GuestStatus guest_;
  api::SnapshotOrder order_;
  size_t turn_ = 0;
  std::optional<AdminPort> host_;  // That gives the state in this attempt.
  RealTime asked_at_;
  bool has_offer_ = false;  // From that host.
  Bytes state_;
  std::optional<std::string> digest_;  // Of `state_`, while that waits for a witness.
  std::set<std::string> too_large_;    // The hosts that say so.

  struct Witness {
    bool is_asked = false;
    bool has_answered = false;                           // In this attempt.
    uint64_t revision = 0;                               // For which it was last asked.
    std::set<std::pair<uint64_t, std::string>> digests;  // In any, with their revisions.
  };
  std::map<std::string, Witness> witnesses_;  // By host.
  std::string trouble_ = "it took too long";
  const std::unique_ptr<Timer> retry_;
  const std::unique_ptr<Timer> ask_again_;
  const std::unique_ptr<Timer> no_witness_;
  const std::unique_ptr<Timer> patience_;
  const std::unique_ptr<Timer> no_offer_;
  Lifetime attempt_;
  Lifetime fetching_module_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
