// What goes into etcd. It is JSON, so its golden file is too.
#include "cluster/records/format5_records.h"
#include "cluster/records/register_records.h"
#include "golden/checker/listing.h"
#include "support/expected_file.h"

namespace tercet::golden {
namespace {

using namespace cluster;
using namespace cluster::format5;

template <class... Records>
void check_records(const std::string& path) {
  const json::Object written = {
      {name_of(typeid(Records)), json::parse_value(print_record(sample<Records>())).value()}...};
  test::expect_file(path, json::print_value({written}, true) + "\n",
                    advice("kFormat in src/cluster/records/records.cpp"));
  if (testing::Test::HasFailure()) return;

  const json::Value golden = json::parse_value(test::read_text(path)).value();
  const auto check_reading = [&]<class Record>(const Record& expected) {
    const Bytes stored = json::print_value(*golden.find(name_of(typeid(Record))), false);
    EXPECT_EQ(print_record(parse_record<Record>(stored).value()), print_record(expected));
  };
  (check_reading(sample<Records>()), ...);
}

TEST(Golden, TheRecordsInEtcd) {
  check_records<HostRecord, GatewayRecord, ControllerRecord, KeptRecord, PulseRecord, GuestRecord,
                OwnerRecord, PlacementRecord, TenantRecord, VersionedRecord, StoppedRecord,
                SharesRecord, DeadlineRecord, QuotaRecord, HeldNameRecord, FinalBackupRecord,
                RestoreRecord, BookRecord, ActionRecord, RegisterRecord, SuccessionRecord>(
      GOLDEN_FILES "/etcd_records.json");
}

}  // namespace
}  // namespace tercet::golden
