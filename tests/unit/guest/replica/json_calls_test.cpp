#include "driver.h"
#include "guest/json/scanner.h"
#include "support/crypto_caller.h"
#include "wasm_kit/text.h"

namespace tercet::replica {
namespace {

constexpr int32_t kTokensAt = crypto::kFreeMemory;

std::shared_ptr<const Program> json_caller(const std::vector<crypto::CallArgument>& arguments) {
  return load_program(wasm::kit::assemble(crypto::caller_of("json_scan", arguments))).value();
}

Output halt_after_scan(const std::vector<crypto::CallArgument>& arguments, uint32_t mips = 832) {
  GuestSpec spec = usual_spec();
  spec.format = test::tested_format();
  spec.memory_mib = 8;
  spec.mips = mips;
  Driver guest(json_caller(arguments), spec, {});
  guest.run_for(1s);
  return guest.outputs_of(OutputKind::kHalt).at(0);
}

std::string ending_of_scan(const std::vector<crypto::CallArgument>& arguments) {
  return std::string(halt_after_scan(arguments).payload.view());
}

TEST(JsonCalls, NeedAClusterOfFormat4) {
  EXPECT_EQ(least_format_for(*json_caller({0, 0, 0, 0})), Format::kFourth);
}

TEST(JsonCalls, GiveTheSizeOfTheResultAndWriteItOnlyIfItFits) {
  const Bytes text = R"(["\n"])";
  const int32_t near_the_end = (8 << 20) - 48;
  EXPECT_THAT(ending_of_scan({text, kTokensAt, 49}), testing::EndsWith("status 49"));
  EXPECT_THAT(ending_of_scan({text, near_the_end, 48}), testing::EndsWith("status 49"));
  EXPECT_THAT(ending_of_scan({text, near_the_end, 49}), testing::HasSubstr("outside its memory"));
  EXPECT_THAT(ending_of_scan({1, -1, kTokensAt, 49}), testing::HasSubstr("outside its memory"));
}

TEST(JsonCalls, DeclineWhatIsMalformedOrTooLong) {
  const auto declined = testing::EndsWith(fmt::format("status {}", UINT32_MAX));
  EXPECT_THAT(ending_of_scan({Bytes("[1,]"), kTokensAt, 4096}), declined);
  EXPECT_THAT(ending_of_scan({Bytes(guest::kMaxScannedJson, ' ') + '1', kTokensAt, 4096}),
              declined);
}

TEST(JsonCalls, TakeAsLongWhereverTheMistakeIsAndOnAFasterClock) {
  const auto time_of = [](const Bytes& text, uint32_t mips) {
    return halt_after_scan({text, kTokensAt, 0}, mips).at.time_since_epoch();
  };
  const Bytes blanks(100'000, ' ');
  EXPECT_EQ(time_of("x" + blanks + "1", 832), time_of("1" + blanks + "x", 832));
  EXPECT_GT(time_of(blanks + "1", 10'000), time_of(blanks + "1", 832) * 0.8);
}

}  // namespace
}  // namespace tercet::replica
