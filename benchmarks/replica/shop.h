// A payments replica with customers: new transfers of about 500 bytes, each with a UUIDv7 key,
// uneven across accounts, at 5,000 a virtual second. Every reply is checked.
#pragma once

#include <memory>
#include <random>
#include <vector>

#include "guest/replica/replica.h"

namespace tercet::benchmark {

std::shared_ptr<const replica::Program> load_guest(const std::string& name);

class Shop {
 public:
  struct Usage {
    Duration cpu{};            // Inside the replica alone.
    Duration longest_batch{};  // Likewise.
    Duration virtual_time{};   // From each batch's delivery to its last reply.
    size_t body_bytes = 0;
  };

  explicit Shop(int state_mib);

  // Returns the virtual time at which the guest was ready.
  VirtualTime start();
  Usage serve(int requests, int per_batch, bool with_keys);

  const std::shared_ptr<const replica::Program> program;
  const GuestSpec spec;
  std::unique_ptr<replica::Replica> replica;

 private:
  // Appends to `batch`, and returns the body of the right reply.
  Bytes add_transfer(Bytes& batch, bool with_key, Usage& usage);
  uint32_t any_account();

  std::mt19937_64 random_{std::random_device{}()};
  std::vector<uint64_t> balances_;
  uint64_t seq_ = 0;
  Index last_batch_ = 0;
  VirtualTime now_;
};

}  // namespace tercet::benchmark
