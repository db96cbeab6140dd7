// A host: the replicas that sit here, their one log, and the links that gateways open to it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "model/record.h"
#include "model/spec.h"
#include "runtime/disk.h"
#include "runtime/loop.h"
#include "runtime/network.h"

namespace tercet::host {

// A host's part in one guest, as a seat or a newcomer alike.
struct Tenancy {
  GuestSpec spec;
  Epoch epoch;
};

struct HostCounters {
  uint64_t replicas = 0;
  uint64_t frames_sent = 0;
  uint64_t frames_received = 0;
  uint64_t syncs = 0;
  uint64_t log_bytes = 0;
  uint64_t snapshot_bytes_supplied = 0;
};

class Host {
 public:
  struct Options {
    HostId id;
    Address listen;
    size_t segment_size = 8 << 20;
    // Finds a module by its hash, however long that takes.
    std::function<void(const std::string& hash, std::function<void(Bytes wasm)>)> fetch_module;
    // The disk failed. The host has closed its links and will do nothing more.
    std::function<void(const Error&)> on_failure;
  };

  // Reads the disk, and listens. It serves no guest until set_tenancies().
  static Result<std::unique_ptr<Host>> open(Loop& loop, Network& network, Disk& disk,
                                            Options options);

  Address address() const;

  // All of them; whatever else the disk holds is deleted. The first call must come from a
  // linearizable read made after this process started, for that is what fences old gateways.
  void set_tenancies(const std::vector<Tenancy>& tenancies);

  // Null to stop recording.
  void set_recorder(record::Recorder* recorder);
  HostCounters counters() const;

  // Fault injection: flips a bit in the memory of this guest's replica. False if there is none.
  bool corrupt(GuestId guest);
};

}  // namespace tercet::host
