// A payments replica with customers: new transfers, each with a UUIDv7 key, uneven across accounts,
// at 5,000 a virtual second. Every reply is checked.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "guest/replica/replica.h"
#include "lab/bench/bodies.h"

namespace tercet::benchmark {

std::shared_ptr<const replica::Program> load_guest(const std::string& name);

// The processor time that `work` takes on this thread.
Duration cpu_time_of(const std::function<void()>& work);

class Shop {
 public:
  struct Usage {
    Duration cpu{};            // Inside the replica alone.
    Duration longest_batch{};  // Likewise.
    Duration virtual_time{};   // From each batch's delivery to its last reply.
    size_t body_bytes = 0;
  };

  // `bodies` must outlive the shop.
  Shop(std::shared_ptr<const replica::Program> payments, const bench::Bodies& bodies,
       int state_mib = 1, GuestSpec settings = {});

  // Returns the virtual time at which the guest was ready.
  VirtualTime start();
  Usage serve(int requests, int per_batch, bool with_keys);

  // The three parts of serving one batch. Only run_batch() enters the replica.
  void prepare_batch(int requests, bool with_keys, Usage& usage);
  void run_batch();
  void check_batch(Usage& usage);

  const std::shared_ptr<const replica::Program> program;
  const GuestSpec spec;
  std::unique_ptr<replica::Replica> replica;
  char uuid_version = '7';  // With any other, a key tells nothing of its age.

 private:
  // Appends to `batch`, and returns the body of the right reply.
  Bytes add_transfer(Bytes& batch, bool with_key, Usage& usage);
  uint32_t any_account();

  const bench::Bodies& bodies_;
  load::Random random_{load::Random::fresh_seed()};
  std::vector<uint64_t> balances_;
  uint64_t seq_ = 0;
  Index last_batch_ = 0;
  VirtualTime delivered_;
  VirtualTime now_;
  SharedBytes inputs_;
  std::vector<Bytes> expected_;
  std::vector<Output> outputs_;
};

}  // namespace tercet::benchmark
