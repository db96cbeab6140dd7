// Plays the cluster's part towards one replica.
#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <string>
#include <vector>

#include "guest/cold/memory_file.h"
#include "guest/replica/replica.h"
#include "support/tested_format.h"

namespace tercet::replica {

// One of guests/, or of this folder.
std::shared_ptr<const Program> program_named(
    const std::string& name,
    bool as_machine_code = std::getenv("TERCET_TEST_MACHINE_CODE") != nullptr);

GuestSpec usual_spec(std::vector<std::string> env = {});

// A UUIDv7 of the time at which a guest of usual_spec() has this virtual time.
std::string uuid_at(VirtualTime time, uint32_t distinction = 0);

struct Sent {
  std::string target;
  std::string body;
  std::string key;
  std::string method = "POST";
  std::string headers;
  std::optional<CallerIdentity> caller;
  bool may_be_acknowledged = false;

  Input input() const {
    return ClientInput{key, {method, target, headers, body}, caller, may_be_acknowledged};
  }
};

struct Received {
  uint16_t status;
  std::string headers;
  std::string body;
  bool replayed;
  VirtualTime at;

  int64_t number() const { return std::stoll(body); }
};

class Driver {
 public:
  explicit Driver(const std::string& guest, GuestSpec spec = usual_spec())
      : Driver(guest, std::move(spec), {}) {}
  // From a backup's state.
  Driver(const std::string& guest, GuestSpec spec, ByteView origin)
      : Driver(program_named(guest), std::move(spec), origin) {}
  Driver(std::shared_ptr<const Program> program, GuestSpec spec, ByteView origin);

  // Delivers now, without running.
  InputId deliver(const Input& input);
  InputId send(const Sent& request) { return deliver(request.input()); }
  // As while a seat is down. Replica::recall() delivers it.
  InputId park(const Sent& request);
  // Without running. `next.module` is the name of a guest, or empty to keep it.
  void order_upgrade(const GuestSpec& next, VirtualTime at, bool force = false);
  // For later upgrades.
  void set_terms(const UpgradeTerms& terms) { terms_ = terms; }
  // Orders it, and runs until it has ended. Returns why it failed, or nothing.
  std::string upgrade(const GuestSpec& next, bool force = false);
  void run_for(Duration span);
  // Sends, and runs until the reply. Throws if none comes.
  Received ask(const Sent& request);
  // For a held guest, which keeps a request until its gateway dismisses that.
  Received ask_and_dismiss(const Sent& request);

  // Throws if there is more than one.
  std::optional<Received> reply_to(InputId input) const;
  std::vector<Output> outputs_of(OutputKind kind) const;
  std::string log() const;

  // The state for a backup, as a host makes it.
  Bytes back_up();
  // A continuation from the archive, which starts so much later. The module must be the first.
  Driver successor(Duration later = {});
  Digest snapshot();
  // Takes a snapshot, and goes on with a replica built from it and the earlier ones.
  // Goes on from a snapshot whose core has been changed so.
  void edit_core(const std::function<void(Bytes&)>& edit);
  Digest restore();
  Result<std::unique_ptr<Replica>> rebuild(const std::vector<Delta>& deltas,
                                           const Digest& hash) const;

  Replica& replica() { return *replica_; }
  const std::vector<Delta>& deltas() const { return deltas_; }
  VirtualTime now() const { return now_; }

 private:
  void provide_modules(Replica& replica) const;

  std::shared_ptr<const Program> program_;
  GuestSpec spec_;
  // As of the last snapshot.
  cold::SharedVersion cold_ = cold::make_version_in_memory({.pages = 16, .nodes = 2});
  std::unique_ptr<Replica> replica_;
  VirtualTime now_;
  Index last_batch_ = 0;
  uint64_t last_upgrade_ = 0;
  UpgradeTerms terms_{.discards_memory = true};
  std::vector<Output> outputs_;
  std::vector<Delta> deltas_;
};

}  // namespace tercet::replica
