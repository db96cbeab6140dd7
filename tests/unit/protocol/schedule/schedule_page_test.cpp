// The figures and tables of docs/schedule.md and docs/timing.md are those of the code.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "common/base/files.h"
#include "common/spec/leak_costs.h"
#include "common/spec/slips.h"

namespace tercet::protocol {
namespace {

void expect_in_page(const std::string& text, const std::string& page = "schedule.md") {
  EXPECT_NE(read_file(TERCET_DOCS "/" + page).value().find(text), Bytes::npos)
      << page << " lacks:\n"
      << text;
}

TEST(SchedulePage, HasTheLadder) {
  std::string rungs = "| rung |";
  std::string waits = "| wait, ms |";
  for (Rung rung = 0; rung <= top_rung({}); ++rung) {
    rungs += fmt::format(" {} |", rung);
    waits += fmt::format(" {} |", wait_on({}, rung) / 1ms);
  }
  expect_in_page(rungs + "\n");
  expect_in_page(waits + "\n");
}

TEST(SchedulePage, HasTheWaitsForEachDebt) {
  std::string bits = "| owes over, bits |";
  std::string least = "| waits at least, ms |";
  std::string most = "| waits at most, ms |";
  for (const DebtBand& band : kDebtBands) {
    bits += fmt::format(" {} |", band.bits);
    least += fmt::format(" {} |", band.least_wait / 1ms);
    most += fmt::format(" {} |", band.most_wait / 1ms);
  }
  for (const std::string& row : {bits, least, most}) expect_in_page(row + "\n");
  expect_in_page(fmt::format("pays off {} bits an hour", 1h / time_to_pay_off(1)));
}

TEST(SchedulePage, HasEveryKindOfSlip) {
  for (const SlipType& type : kSlipTypes) expect_in_page(fmt::format("`{}`", type.name));
}

TEST(TimingPage, HasTheBound) {
  const std::string bound =
      fmt::format("{} bits, plus {} an hour", std::ceil(leak_bound().burst_bits),
                  std::ceil(leak_bound().bits_per_second * 3600));
  expect_in_page(bound, "timing.md");
}

}  // namespace
}  // namespace tercet::protocol
