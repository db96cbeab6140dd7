// Fetches and translates each module once, for all the replicas here that run it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replica/replica.h"
#include "runtime/lifetime.h"
#include "runtime/loop.h"

namespace tercet::host {

using SharedProgram = std::shared_ptr<const replica::Program>;

class Programs {
 public:
  using Fetch = std::function<void(const std::string& hash, std::function<void(Bytes wasm)>)>;
  using Ready = std::function<void(Result<SharedProgram>)>;

  Programs(Loop& loop, Fetch fetch) : loop_(loop), fetch_(std::move(fetch)) {}

  // Calls `ready` later.
  void get(const std::string& hash, Ready ready);

 private:
  struct Waiting {
    std::vector<Ready> ready;
    bool translating = false;
  };

  void translate(const std::string& hash, Bytes wasm);

  Loop& loop_;
  const Fetch fetch_;
  std::map<std::string, std::weak_ptr<const replica::Program>> loaded_;
  std::map<std::string, Waiting> waiting_;
  Lifetime lifetime_;
};

}  // namespace tercet::host
