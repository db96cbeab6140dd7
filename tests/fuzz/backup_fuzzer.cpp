// Backups whose checksums are right and whose content is forged.
//
// The input is a list of edits to the parts of a real state, which are then compressed again. What
// is accepted must run, take requests, be upgraded, and start alike twice. It is also tried as a
// file's body.
#include <fuzzer/FuzzedDataProvider.h>

#include "cluster/api/backup_file.h"
#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/compression.h"
#include "common/base/files.h"
#include "guest/replica/replica.h"

namespace tercet::replica {
namespace {

const GuestSpec kSpec{.seed = "seed",
                      .born = WallTime(1'800'000'000s),
                      .memory_mib = 2,
                      .data_mib = 1,
                      .key_limit = 4};
constexpr ByteView kUuid = "01a3185c-5000-7abc-9def-000000000001";

const std::shared_ptr<const Program>& puppet() {
  static const auto program = load_program(read_file(TERCET_PUPPET_WASM).value()).value();
  return program;
}

// Each request has its target for a key, but the first.
void drive(Replica& replica, std::initializer_list<ByteView> targets, Duration span) {
  Bytes batch;
  for (const ByteView target : targets) {
    encode_to(batch, Input(ClientInput{batch.empty() ? kUuid : target,
                                       {"POST", target, "", "http://bank/"}}));
  }
  replica.deliver(1, {}, SharedBytes(std::move(batch)));
  std::vector<Output> outputs;
  for (int slice = 0; slice < 20 && !replica.run(VirtualTime(span), 100'000, outputs);) ++slice;
  for (const Output& output : outputs) {
    if (output.kind == OutputKind::kReply)
      TERCET_CHECK(batch_of(output.id) == 1 && decode<Reply>(output.payload));
  }
}

void upgrade(Replica& replica, bool force) {
  Revision next = revision_of(kSpec);
  ++next.number;
  replica.upgrade({next, force}, {});
  std::vector<Output> outputs;
  for (int slice = 0; slice < 20 && !replica.run(VirtualTime(10s), 100'000, outputs);) ++slice;
  replica.snapshot();
}

std::vector<Bytes> parts_after(ByteView last_target) {
  const auto replica = Replica::start(puppet(), kSpec).value();
  drive(*replica,
        {"/now", "/id", "/count", "/append/5000", "/call/2", "/random", "/hold", last_target,
         "/count/1"},
        2ms);
  const Bytes state = replica->export_state().value();
  std::vector<Bytes> parts;
  for (Decoder frames(state); !frames.at_end();)
    parts.push_back(decompress(frames.take<ByteView>(), 1 << 30).value());
  return parts;
}

// What matters is mostly near a part's ends, or at the start of a page.
void edit(Bytes& part, FuzzedDataProvider& input) {
  if (part.empty()) return;  // An earlier edit can remove all of a short part.
  const size_t distance = input.ConsumeIntegral<uint16_t>() >> input.ConsumeIntegralInRange(0, 9);
  const size_t at =
      (input.ConsumeBool() ? distance : part.size() - 1 - distance % part.size()) % part.size();
  const size_t replaced = input.ConsumeIntegralInRange<size_t>(0, 2);
  part.replace(at, replaced,
               input.ConsumeBytesAsString(
                   input.ConsumeBool() ? replaced : input.ConsumeIntegralInRange(1, 10)));
}

void fuzz_state(FuzzedDataProvider input) {
  static const std::vector<Bytes> kSeeds[] = {parts_after("/id/1"), parts_after("/sleep/3000000"),
                                              parts_after("/burn/2000000"), parts_after("/exit/0")};
  std::vector<Bytes> parts = kSeeds[input.ConsumeIntegralInRange<size_t>(0, std::size(kSeeds) - 1)];
  for (int edits = input.ConsumeIntegralInRange(1, 4); edits > 0; --edits) {
    edit(input.ConsumeBool() ? parts.back()
                             : parts[input.ConsumeIntegralInRange<size_t>(0, parts.size() - 1)],
         input);
  }
  Bytes state;
  for (const Bytes& part : parts) encode_to(state, compress(part));

  std::vector<Digest> hashes;
  for (int copy = 0; copy < 2; ++copy) {
    const auto replica = Replica::start(puppet(), kSpec, state);
    if (!replica) return;
    drive(**replica,
          {"/now", "/count", "/hold", "/append/1", "/byte/4500", "/release", "/call/1", "/trap"},
          10ms);
    (*replica)->open_outputs();
    hashes.push_back((*replica)->snapshot().hash);
    if ((*replica)->is_settled()) (*replica)->export_state();
    upgrade(**replica, /*force=*/copy == 0);
  }
  TERCET_CHECK(hashes[0] == hashes[1]);
}

void fuzz_file(FuzzedDataProvider input) {
  constexpr size_t kChecksumSize = 32;
  Bytes file = api::BackupFile::of(kSpec, "module", "state").print();
  file.resize(file.size() - kChecksumSize);
  edit(file, input);
  (void)api::BackupFile::parse(file + sha256(file));
}

}  // namespace
}  // namespace tercet::replica

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tercet::replica::fuzz_state({data, size});
  tercet::replica::fuzz_file({data, size});
  return 0;
}
