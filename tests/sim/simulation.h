// One seed's cluster, its clients and everything that watches them. A story acts on it.
#pragma once

#include <functional>
#include <optional>

#include "sim/admissions.h"
#include "sim/custody.h"
#include "sim/originals.h"
#include "sim/retention.h"

namespace tercet::sim {

class Simulation {
 public:
  struct Setup {
    Fleet::Plan fleet;
    Fabric::Latency latency;
    size_t guests = 1;
    GuestSpec spec;
    std::map<std::string, Duration> calendar_errors;  // By label, from before the deployments.
    bool needs_three_seats = false;                   // No option may make its guests large.
    bool needs_data_in_memory = false;                // Nor start them with their files on disk.
    bool large_guests = false;    // Their programs are said to be large, so they have four seats.
    bool books_results = false;   // The guests are built with tally/booking.c.
    bool has_cold_pages = false;  // With tally/cold.c, and a quota that is kept on disk.
  };

  // For every story of this process: the guests are servers, with --listen.
  static inline bool guests_listen = false;
  // Likewise: as Setup::large_guests.
  static inline bool guests_are_large = false;
  static inline bool has_three_zones = false;
  static inline bool guests_are_archived = false;
  static inline bool guests_use_crypto = false;
  // As Setup::has_cold_pages, but in some seeds a guest gets that quota only by an upgrade.
  static inline bool guests_are_cold = false;

  // Returns when every guest serves.
  Simulation(uint64_t seed, bool tracing, const Setup& setup);

  const Timing& timing() const { return spec_.timing; }
  const Bytes& module() const { return module_; }

  void pass(Duration duration);
  // It is a violation if `condition` does not come to hold.
  void await(const char* what, Duration patience, const std::function<bool()>& condition);

  // Asks the leader, if there is one, and does not wait.
  void deploy(const std::string& name, const std::string& tenant = {},
              const std::vector<HostId>& on = {});
  // Likewise, with any module and settings.
  void start(controller::Deployment deployment);
  // Likewise, with the settings that `original` has.
  void restore(const std::string& name, const GuestSpec& original,
               std::shared_ptr<const Bytes> origin);
  // Likewise. It may bring a new module and new limits, and may be one that fails.
  // Returns the token that the new program will find in its environment, or zero if nobody leads.
  uint64_t upgrade(GuestId guest, Random& choices, bool force = false);
  // The token of the last upgrade that etcd knows to have taken over.
  uint64_t revision_in_etcd(GuestId guest);
  // As etcd has it, and decrypted if any running host has the key.
  GuestSpec spec_with_env(GuestId guest);
  // A few requests a second to each guest, in clumps.
  void send_traffic(Duration span);

  // The view of the gateway that etcd names. Empty if that one is down or has not heard.
  std::optional<GuestReport> report_of(GuestId guest);
  // It serves, and its three seats vote.
  bool healthy(GuestId guest);

  // With every fault healed: demands that all clients are answered and all replicas come back and
  // agree.
  void demand_progress();
  // Checks the nodes' records so far.
  void audit(std::optional<Duration> max_pause = std::nullopt);

  // From now on nothing is promised about this guest's past.
  void forgive(GuestId guest);
  // What this host tells a gateway, of its disk or of how far it has come, may be false.
  void distrust(const Machine& host);

  World world;
  Narration narration;
  Random random;  // The story's own.
  Fleet fleet;
  Census census;
  Clients clients;
  Custody custody;
  Retention retention;
  Originals originals{world, narration, fleet};
  // Hosts may be left with replicas that etcd does not list, even if their disks were not damaged.
  bool may_keep_replicas = false;
  // The most by which a gateway's clock has been made to run fast, in parts per million.
  int64_t gateway_drift = 0;
  // Lets a story strike at the worst moment.
  std::function<void(Machine&, GuestId, const trace::Event&)> on_event;

 private:
  void observe(Machine& machine, GuestId guest, const trace::Event& event);
  bool all_healthy();
  bool upgrades_have_ended();
  void check_revision(GuestId guest);
  bool disks_are_tidy();
  bool replicas_agree(GuestId guest);

  Admissions admissions_{world.scheduler, narration};
  GuestSpec spec_;
  const Bytes& module_;  // Of new guests.
  std::map<GuestId, trace::Produced> last_released_;
  std::map<std::pair<GuestId, std::string>, std::map<InputId, uint64_t>> replies_;
};

}  // namespace tercet::sim
