#include "driver.h"
#include "guest/crypto/key.h"
#include "support/crypto_caller.h"
#include "support/openssl_keys.h"
#include "wasm_kit/text.h"

namespace tercet::replica {
namespace {

using crypto::kFreeMemory;
using CallArguments = std::vector<crypto::CallArgument>;

GuestSpec spec_with_crypto() {
  GuestSpec spec = usual_spec();
  spec.format = test::tested_format();
  spec.memory_mib = 8;
  return spec;
}

std::shared_ptr<const Program> crypto_caller(const std::string& function,
                                             const CallArguments& arguments) {
  return load_program(wasm::kit::assemble(crypto::caller_of(function, arguments))).value();
}

Output halt_after(const std::string& function, const CallArguments& arguments) {
  Driver guest(crypto_caller(function, arguments), spec_with_crypto(), {});
  guest.run_for(1s);
  return guest.outputs_of(OutputKind::kHalt).at(0);
}

std::string ending_of(const std::string& function, const CallArguments& arguments) {
  return std::string(halt_after(function, arguments).payload.view());
}

auto exited_with(int32_t result) {
  return testing::EndsWith(fmt::format("status {}", static_cast<uint32_t>(result)));
}

TEST(CryptoCalls, NeedAClusterOfFormat4) {
  EXPECT_EQ(least_format_for(*crypto_caller("hash", {256, 0, 0, 0})), Format::kFourth);
}

TEST(CryptoCalls, TakeTheSameTimeWithAnyKeyAndMessageOfOneSize) {
  const auto time_to_sign = [](int32_t scheme, const crypto::OpenSslKey& pair, char filler) {
    // A number may happen to be a byte shorter, which would move what follows it in memory.
    const Bytes read = pair.private_key();
    crypto::AsymmetricKey key = crypto::AsymmetricKey::parse(read).value();
    std::vector<Bytes> padded;
    padded.reserve(4);
    for (ByteView* member : {&key.d, &key.dp, &key.dq, &key.qi}) {
      if (!key.n.empty())
        *member = padded.emplace_back(Bytes(key.n.size() - member->size(), '\0').append(*member));
    }
    const Output halt = halt_after(
        "sign", {scheme, 256, key.print(), Bytes(32, filler), Bytes(), kFreeMemory, 512});
    EXPECT_THAT(std::string(halt.payload.view()), exited_with(scheme == 1 ? 128 : 64));
    return halt.at;
  };
  using crypto::OpenSslKey;
  EXPECT_EQ(time_to_sign(1, OpenSslKey::rsa(1024), 0), time_to_sign(1, OpenSslKey::rsa(1024), 'x'));
  EXPECT_EQ(time_to_sign(3, OpenSslKey::ec(), 0), time_to_sign(3, OpenSslKey::ec(), 'x'));
  EXPECT_EQ(time_to_sign(4, OpenSslKey::ed25519(), 0), time_to_sign(4, OpenSslKey::ed25519(), 'x'));
}

TEST(CryptoCalls, TakeAsLongOnAFasterClockAndLongerOnASlowerOne) {
  const auto program = crypto_caller("sign", {4, 0, crypto::OpenSslKey::ed25519().private_key(),
                                              Bytes(), Bytes(), kFreeMemory, 64});
  const auto time_at = [&](uint32_t mips) {
    GuestSpec spec = spec_with_crypto();
    spec.mips = mips;
    Driver guest(program, spec, {});
    guest.run_for(1s);
    return guest.outputs_of(OutputKind::kHalt).at(0).at.time_since_epoch();
  };
  EXPECT_GT(time_at(10'000), time_at(832) * 0.9);
  EXPECT_GT(time_at(416), time_at(832) * 1.9);
}

TEST(CryptoCalls, RefuseWhatIsPastALimit) {
  const Bytes key(16, 'k'), secret = crypto::OpenSslKey::ed25519().private_key();
  const int32_t over = (1 << 20) + 128;
  EXPECT_THAT(ending_of("hash_blocks", {256, kFreeMemory, 0, over}), exited_with(-4));
  EXPECT_THAT(ending_of("hash_blocks", {256, kFreeMemory, 0, 63}), exited_with(-3));
  EXPECT_THAT(ending_of("hash", {257, kFreeMemory, 0, 0}), exited_with(-3));
  EXPECT_THAT(ending_of("hmac", {256, kFreeMemory, 0, 0, 0, over}), exited_with(-4));
  EXPECT_THAT(ending_of("aes_gcm_seal", {key, key, Bytes(), 0, over, 16, 0}), exited_with(-4));
  EXPECT_THAT(ending_of("read_key", {0, 0, over, kFreeMemory, 4096}), exited_with(-4));
  EXPECT_THAT(ending_of("public_key", {0, over, kFreeMemory, 4096}), exited_with(-2));
  EXPECT_THAT(ending_of("sign", {4, 0, secret, key, Bytes(), kFreeMemory, 63}), exited_with(-4));
}

TEST(CryptoCalls, TrapOnAPointerOutsideTheMemory) {
  const Bytes key(16, 'k');
  const int32_t near_the_end = (8 << 20) - 8;
  const auto trapped = testing::HasSubstr("outside its memory");
  EXPECT_THAT(ending_of("hash", {256, near_the_end, 0, 0}), trapped);
  EXPECT_THAT(ending_of("hash", {256, kFreeMemory, 1, -1}), trapped);
  EXPECT_THAT(ending_of("hash_blocks", {512, near_the_end, 0, 128}), trapped);
  EXPECT_THAT(ending_of("aes_gcm_seal", {key, key, Bytes(), key, 16, near_the_end}), trapped);
}

}  // namespace
}  // namespace tercet::replica
