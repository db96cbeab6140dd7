#include "cold_host.h"

#include "common/base/check.h"

namespace tercet::benchmark {
namespace {

constexpr int kShops = 10;
constexpr int kKeysAtFirst = 2000;
// More than a core's own caches and its TLB hold.
constexpr size_t kBallastBytes = 16 << 20;
constexpr size_t kLineSize = 64;

}  // namespace

ColdHost::ColdHost(const bench::Bodies& bodies) : ballast_(kBallastBytes) {
  TERCET_CHECK(sched_getaffinity(0, sizeof allowed_cores_, &allowed_cores_) == 0);
  const auto payments = load_guest("payments");
  for (int i = 0; i < kShops; ++i) {
    Shop& shop = shops_.emplace_back(payments, bodies);
    shop.start();
    shop.serve(kKeysAtFirst, 4, true);
  }
}

ColdHost::~ColdHost() { sched_setaffinity(0, sizeof allowed_cores_, &allowed_cores_); }

Duration ColdHost::take_turn(std::span<const int> batches) {
  lose_the_caches();
  // A host has just received its inputs, so those are warm.
  Shop::Usage usage;
  std::vector<Shop*> woken;
  for (const int requests : batches) {
    woken.push_back(&shops_[next_shop_++ % shops_.size()]);
    woken.back()->prepare_batch(requests, true, usage);
  }
  const Duration cpu = cpu_time_of([&] {
    for (Shop* shop : woken) shop->run_batch();
  });
  for (Shop* shop : woken) shop->check_batch(usage);
  return cpu;
}

void ColdHost::lose_the_caches() {
  do {
    core_ = (core_ + 1) % CPU_SETSIZE;
  } while (!CPU_ISSET(core_, &allowed_cores_));
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core_, &only);
  TERCET_CHECK(sched_setaffinity(0, sizeof only, &only) == 0);
  for (size_t at = 0; at < ballast_.size(); at += kLineSize) ++ballast_[at];
}

}  // namespace tercet::benchmark
