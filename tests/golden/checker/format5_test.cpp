// The files in format5/ are those of release 0.3.0 that differ from today's, and are never
// rewritten. This release must read them, and in a roll write the same bytes.
#include <gtest/gtest.h>

#include "cluster/records/format5_records.h"
#include "cluster/records/messages.h"
#include "cluster/records/records.h"
#include "golden/checker/listing.h"
#include "host/core/group_log.h"
#include "protocol/core/frame.h"
#include "sim/fakes/world.h"
#include "support/expected_file.h"

namespace tercet::golden {
namespace {

template <class Message>
void check_frame_is_written_again(const std::string& name) {
  const SharedBytes frame(golden_bytes(name));
  const auto [header, messages] = protocol::open_frame(frame).value();
  protocol::FrameWriter writer;
  EXPECT_TRUE(protocol::read_messages<Message>(
      messages, [&](const auto& each) { writer.add(each.guest, each.session, each.message); }));
  EXPECT_EQ(to_hex(writer.finish(header)), to_hex(frame.view()));
}

TEST(Format5, FramesAreReadAndWrittenAlike) {
  check_frame_is_written_again<protocol::ToFollower>("format5/frame_to_host.hex");
  check_frame_is_written_again<protocol::ToSequencer>("format5/frame_to_gateway.hex");
}

TEST(Format5, MessagesToAControllerAreReadAndWrittenAlike) {
  const SharedBytes golden(golden_bytes("format5/to_controller.hex"));
  Bytes written;
  for (Decoder decoder(golden); !decoder.at_end();)
    encode_to(written, decoder.take<cluster::ToController>());
  EXPECT_EQ(to_hex(written), to_hex(golden.view()));
}

TEST(Format5, ALogSegmentOpensAndItsRecordsAreWrittenAlike) {
  const Bytes segment = golden_bytes("format5/log_segment.hex");
  sim::World world;
  sim::Process host(world, "host");
  sim::FakeDisk disk;
  disk.restore({{"log-0000000000000001", segment}});
  const auto guests = host::GroupLog(host.loop, 1 << 20, {[](auto) {}}).open(disk).value();
  ASSERT_EQ(guests.size(), 1u);
  const host::GroupLog::Records& found = guests.begin()->second;
  EXPECT_EQ(found.config.value().spec.format, Format::kFifth);
  for (const Bytes& record : {encode(found.config.value()), encode(found.notice.value()),
                              encode(found.log[sample<protocol::Entry>().index])})
    EXPECT_NE(segment.find(record), Bytes::npos);
}

// An older release ignores the members that are new.
void expect_all_of(const json::Value& old, const json::Value& now, const std::string& place) {
  if (const auto* members = std::get_if<json::Object>(&old.held)) {
    for (const auto& [name, member] : *members) {
      ASSERT_TRUE(now.find(name)) << place << "." << name;
      expect_all_of(member, *now.find(name), fmt::format("{}.{}", place, name));
    }
  } else if (const auto* items = std::get_if<json::Array>(&old.held)) {
    for (size_t at = 0; at < items->size(); ++at)
      expect_all_of((*items)[at], std::get<json::Array>(now.held).at(at), place);
  } else {
    EXPECT_EQ(json::print(old), json::print(now)) << place;
  }
}

template <class... Records>
void check_records_are_written_again(const json::Value& golden) {
  const auto check = [&]<class Record>(const Record&) {
    const std::string name = name_of(typeid(Record));
    const json::Value& old = *golden.find(name);
    const Record read = cluster::parse_record<Record>(json::print(old)).value();
    expect_all_of(old, json::parse_value(cluster::print_record(read)).value(), name);
  };
  (check(Records{}), ...);
}

TEST(Format5, RecordsInEtcdKeepEveryMember) {
  using namespace cluster;
  check_records_are_written_again<
      HostRecord, GatewayRecord, ControllerRecord, KeptRecord, PulseRecord, GuestRecord,
      PlacementRecord, TenantRecord, SharesRecord, DeadlineRecord, QuotaRecord, HeldNameRecord,
      format5::VersionedRecord, format5::StoppedRecord, format5::FinalBackupRecord, RestoreRecord,
      BookRecord, ActionRecord>(
      json::parse_value(test::read_text(GOLDEN_FILES "/format5/etcd_records.json")).value());
}

}  // namespace
}  // namespace tercet::golden
