// One backup of one guest. Its gateway is asked for a snapshot, and a host that has stored that
// under the agreed hash makes the export from its disk. So no running replica is stopped or read.
//
// Whatever fails is tried again, with the guest's gateway and hosts as they are by then.
#pragma once

#include <functional>

#include "cluster/api/requests.h"
#include "cluster/membership/module_fetcher.h"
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
  void download();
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
  size_t attempts_ = 0;
  AdminPort host_;
  api::Parcel parcel_;
  Bytes state_;
  std::string trouble_ = "it took too long";
  const std::unique_ptr<Timer> retry_;
  const std::unique_ptr<Timer> patience_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
