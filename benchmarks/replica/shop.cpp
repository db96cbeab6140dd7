#include "shop.h"

#include <ctime>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/codec.h"
#include "common/base/files.h"

namespace tercet::benchmark {
namespace {

constexpr Duration kPerRequest = 200us;
constexpr uint32_t kAccounts = 1000;
constexpr uint64_t kBalance = 1'000'000'000;

}  // namespace

std::shared_ptr<const replica::Program> load_guest(const std::string& name) {
  return read_file(GUESTS "/" + name + ".wasm").and_then(replica::load_program).value();
}

Shop::Shop(int state_mib)
    : program(load_guest("payments")),
      spec{.env = {fmt::format("STATE_MIB={}", state_mib), fmt::format("BALANCE={}", kBalance)},
           .seed = std::to_string(std::random_device{}())},
      replica(replica::Replica::start(program, spec).value()),
      balances_(kAccounts, kBalance) {}

VirtualTime Shop::start() {
  std::vector<Output> outputs;
  while (replica->next_activity()) replica->run(now_ += 100us, UINT64_MAX, outputs);
  TERCET_CHECK(outputs.empty());
  return now_;
}

Shop::Usage Shop::serve(int requests, int per_batch, bool with_keys) {
  Usage usage;
  std::vector<Output> outputs;
  std::vector<Bytes> expected;
  for (int sent = 0; sent < requests; sent += per_batch, outputs.clear(), expected.clear()) {
    Bytes batch;
    for (int i = 0; i < per_batch; ++i) expected.push_back(add_transfer(batch, with_keys, usage));
    SharedBytes inputs(std::move(batch));

    const VirtualTime delivered = std::exchange(now_, now_ + per_batch * kPerRequest);
    const Duration before = thread_cpu_time();
    const Duration start = thread_cpu_time();
    replica->deliver(++last_batch_, delivered, std::move(inputs));
    replica->run(now_, UINT64_MAX, outputs);
    // Reading this clock is a system call, whose cost is not the replica's.
    const Duration cpu = thread_cpu_time() - start - (start - before);
    usage.cpu += cpu;
    usage.longest_batch = std::max(usage.longest_batch, cpu);

    TERCET_CHECK(outputs.size() == expected.size());
    for (size_t i = 0; i < outputs.size(); ++i) {
      TERCET_CHECK(decode<Reply>(outputs[i].payload).value().response.body == expected[i]);
    }
    usage.virtual_time += outputs.back().at - delivered;
  }
  return usage;
}

Bytes Shop::add_transfer(Bytes& batch, bool with_key, Usage& usage) {
  const uint32_t from = any_account(), to = any_account();
  const uint64_t amount = 1 + random_() % 5000;
  const Bytes body = fmt::format(
      R"({{"from":{},"to":{},"amount":{},"currency":"EUR","reference":"order-{:016x}",)"
      R"("customer":{{"id":{},"email":"buyer{}@example.com","verified":true}},)"
      R"("items":[{{"sku":"A-{}","quantity":2}},{{"sku":"B-{}","quantity":1}}],"memo":"{}"}})",
      from, to, amount, random_(), random_() % 1'000'000, random_() % 10'000, random_() % 1000,
      random_() % 1000, Bytes(180 + random_() % 200, 'a' + random_() % 26));
  const int64_t stamp = now_.time_since_epoch() / 1ms;
  const Bytes key =
      fmt::format("{:08x}-{:04x}-7000-8000-{:012x}", stamp >> 16, stamp & 0xffff, random_() >> 16);
  const Request request{"POST", "/transfer", "Content-Type: application/json\r\n", body};
  encode_to(batch, Input(ClientInput{with_key ? key : ByteView(), request}));
  usage.body_bytes += body.size();

  balances_[from] -= amount;
  balances_[to] += amount;
  return fmt::format(R"({{"seq":{},"from_balance":{},"to_balance":{}}})", ++seq_, balances_[from],
                     balances_[to]);
}

uint32_t Shop::any_account() { return random_() % (1 + random_() % kAccounts); }

}  // namespace tercet::benchmark
