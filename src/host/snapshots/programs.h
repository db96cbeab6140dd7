// Fetches and translates each module once, for all the replicas here that run it. None of that
// work, nor freeing a module, is done on the loop. No replica is given a module until this host's
// disk has it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/runtime/cpu_meter.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "guest/replica/replica.h"
#include "protocol/core/messages.h"

namespace tercet::host {

using SharedProgram = std::shared_ptr<const replica::Program>;

class Programs {
 public:
  // Seeks what has this hash, for as long as `asker` lives.
  using Fetch = std::function<void(const std::string& hash, std::function<void(SharedBytes)> done,
                                   std::weak_ptr<char> asker)>;
  using BytesFetched = std::function<size_t(const std::string& hash)>;
  using WhenDurable = std::function<void(const std::string& hash, Task done)>;
  using OnLoaded =
      std::function<void(const std::string& hash, const SharedProgram&, SharedBytes wasm)>;
  using Ready = std::function<void(Result<SharedProgram>)>;

  // Modules of this size take turns, so that they leave threads for small ones and for snapshots.
  static constexpr size_t kLargeModule = 2 << 20;
  static constexpr size_t kLargeAtOnce = 2;

  Programs(
      Loop& loop, Fetch fetch, BytesFetched bytes_fetched = {},
      WhenDurable when_durable = [](const std::string&, const Task& done) { done(); })
      : loop_(loop),
        fetch_(std::move(fetch)),
        bytes_fetched_(std::move(bytes_fetched)),
        when_durable_(std::move(when_durable)) {}

  // It is told of each translation. Empty for none.
  void set_observer(OnLoaded on_loaded) { on_loaded_ = std::move(on_loaded); }

  // Calls `ready` later, if `asker` still lives.
  void get(const std::string& hash, const Lifetime& asker, Ready ready);
  // A bit of this translation may have flipped, so whoever asks next is given a new one.
  void distrust(const std::string& hash, SharedProgram program);
  // Drops those that nobody needs any more.
  void sweep();

  // Null unless it is loaded.
  SharedProgram find(const std::string& hash) const;
  // What has been done so far for a module that is awaited.
  protocol::Work work_on(const std::string& hash) const;
  // It is awaited, or loaded.
  bool is_in_use(const std::string& hash) const { return modules_.contains(hash); }
  size_t count_loaded() const;

 private:
  struct Waiter {
    Ready ready;
    std::weak_ptr<char> asker;
  };
  // It is fetched, waits for its turn, is translated, and then is loaded.
  struct Module {
    std::vector<Waiter> waiting;
    size_t size = 0;
    std::optional<SharedBytes> wasm;  // While it waits for its turn.
    uint64_t ticket = 0;
    std::unique_ptr<CpuMeter> translation;  // While that lasts.
    Duration others_work{};                 // Of the translations that ended while it waited.
    SharedProgram program;
    // Guests that still run one of these need `program` for their backups.
    std::vector<std::weak_ptr<const replica::Program>> distrusted;
    Lifetime lifetime;

    bool is_fetched() const { return wasm || translation || program; }
  };

  void fetch(const std::string& hash);
  void start_translations();
  void translate(const std::string& hash);
  void finish(const std::string& hash, const Result<SharedProgram>& program);

  Loop& loop_;
  const Fetch fetch_;
  const BytesFetched bytes_fetched_;
  const WhenDurable when_durable_;
  OnLoaded on_loaded_;
  std::map<std::string, Module> modules_;
  uint64_t tickets_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::host
