// Fetches and translates each module once, for all the replicas here that run it.
#pragma once

#include <functional>
#include <map>
#include <memory>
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
  // Seeks what has this hash in etcd, for as long as `asker` lives.
  using Fetch = std::function<void(const std::string& hash, std::function<void(Bytes)> done,
                                   std::weak_ptr<char> asker)>;
  using BytesFetched = std::function<size_t(const std::string& hash)>;
  using Ready = std::function<void(Result<SharedProgram>)>;

  Programs(Loop& loop, Fetch fetch, BytesFetched bytes_fetched = {})
      : loop_(loop), fetch_(std::move(fetch)), bytes_fetched_(std::move(bytes_fetched)) {}

  // Calls `ready` later, if `asker` still lives.
  void get(const std::string& hash, const Lifetime& asker, Ready ready);
  // Null unless some replica here has it.
  SharedProgram find(const std::string& hash) const {
    return loaded_.contains(hash) ? loaded_.at(hash).lock() : nullptr;
  }
  // What has been done so far for a module that is awaited.
  protocol::Work work_on(const std::string& hash) const;
  // It is awaited, or some replica has it.
  bool is_in_use(const std::string& hash) const;

 private:
  struct Waiting {
    std::vector<Ready> ready;
    size_t size = 0;
    std::unique_ptr<CpuMeter> translation;  // Both are set once it has been fetched.
  };

  void translate(const std::string& hash, Bytes wasm);

  Loop& loop_;
  const Fetch fetch_;
  const BytesFetched bytes_fetched_;
  std::map<std::string, std::weak_ptr<const replica::Program>> loaded_;
  std::map<std::string, Waiting> waiting_;
  Lifetime lifetime_;
};

}  // namespace tercet::host
