// Modules live in etcd under their SHA-256, packed and cut into chunks that each fit a transaction.
// So they survive whatever etcd survives, and a host can check what it reads.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership/context.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

// Small enough that a chunk's commit does not hold up a failover's.
constexpr size_t kChunkSize = 256 << 10;

// The last is always short, if need be empty: that is how a reader knows it.
constexpr size_t count_chunks(size_t module_size) { return module_size / kChunkSize + 1; }

class ModuleFetcher {
 public:
  using Done = std::function<void(SharedBytes wasm)>;

  explicit ModuleFetcher(const Context& context) : context_(context) {}

  // Tries for as long as `asker` lives. Only the asker can tell whether it still needs the module,
  // for a guest's log may name one that this node has yet to hear of from etcd.
  void fetch(const std::string& hash, Done done, std::weak_ptr<char> asker);
  // Of a fetch that is under way.
  size_t bytes_fetched(const std::string& hash) const;

 private:
  struct Fetch {
    std::vector<Done> waiting;
    std::vector<std::weak_ptr<char>> askers;
    Bytes stored;  // Its chunks so far.
    std::unique_ptr<Timer> retry;
  };

  struct Round {
    std::vector<std::optional<Bytes>> chunks;
    size_t unanswered;
  };

  void read_next(const std::string& hash);
  void append(const std::string& hash, const Round& round);
  void verify(const std::string& hash);
  void start_over(const std::string& hash);

  const Context& context_;
  std::map<std::string, Fetch> fetches_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
