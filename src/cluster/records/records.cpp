#include "cluster/records/records.h"

#include <algorithm>
#include <cctype>

#include "cluster/records/format5_records.h"
#include "cluster/records/register_records.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/base/json.h"

namespace tercet::cluster {
namespace {

constexpr uint32_t kFormat = 5;
constexpr size_t kMaxName = 63;

struct Stamp {
  uint32_t format = 0;
  TERCET_FIELDS(format)
};

template <class Struct>
constexpr size_t kFieldCount = std::tuple_size_v<decltype(std::declval<Struct>().fields())>;
static_assert(kFieldCount<ConfigRecord> == kFieldCount<ReplicaConfig> + 1,
              "a ConfigRecord must list every field of a ReplicaConfig, with a checksum for the "
              "spec, and the format");

}  // namespace

template <class Record>
Bytes print_record(const Record& record) {
  json::Value value = json::to_value(record);
  std::get<json::Object>(value.held).emplace_back("format", json::to_value(kFormat));
  return json::print_value(value, false);
}

template <class Record>
Result<Record> parse_record(ByteView value) {
  const Result<json::Value> tree = json::parse_value(value);
  TERCET_TRY(tree);
  Stamp stamp;
  TERCET_TRY(json::from_value(*tree, stamp));
  if (stamp.format != kFormat) {
    return fail("it has format {} and this program reads format {}: run the release that wrote it",
                stamp.format, kFormat);
  }
  Record record;
  TERCET_TRY(json::from_value(*tree, record));
  return record;
}

bool is_of_another_release(ByteView value) {
  const Result<json::Value> tree = json::parse_value(value);
  Stamp stamp;
  return tree && json::from_value(*tree, stamp) && stamp.format != 0 && stamp.format != kFormat;
}

#define TERCET_RECORD(Record)                 \
  template Bytes print_record(const Record&); \
  template Result<Record> parse_record(ByteView);
TERCET_RECORD(NodeRecord)
TERCET_RECORD(HostRecord)
TERCET_RECORD(GatewayRecord)
TERCET_RECORD(ControllerRecord)
TERCET_RECORD(ArchiverRecord)
TERCET_RECORD(PulseRecord)
TERCET_RECORD(FormatRecord)
TERCET_RECORD(GuestRecord)
TERCET_RECORD(OwnerRecord)
TERCET_RECORD(PlacementRecord)
TERCET_RECORD(KeptRecord)
TERCET_RECORD(format5::VersionedRecord)
TERCET_RECORD(TenantRecord)
TERCET_RECORD(format5::StoppedRecord)
TERCET_RECORD(SharesRecord)
TERCET_RECORD(DeadlineRecord)
TERCET_RECORD(BookRecord)
TERCET_RECORD(ActionRecord)
TERCET_RECORD(QuotaRecord)
TERCET_RECORD(HeldNameRecord)
TERCET_RECORD(format5::FinalBackupRecord)
TERCET_RECORD(RestoreRecord)
TERCET_RECORD(RegisterRecord)
TERCET_RECORD(SuccessionRecord)
#undef TERCET_RECORD

std::optional<GuestSpec> spec_named(uint64_t spec_checksum, const std::optional<Bytes>& stored) {
  if (!stored || checksum(*stored) != spec_checksum) return std::nullopt;
  return decode<GuestSpec>(ByteView(*stored));
}

OwnerRecord OwnerRecord::of(const GuestRecord& guest) {
  const Assignment& assignment = guest.assignment;
  return {guest.spec_checksum, guest.key_seed,
          assignment.gateway,  assignment.gateway_incarnation,
          assignment.epoch,    assignment.takeover.awaits_last_gateway,
          assignment.version};
}

bool OwnerRecord::describes(const GuestRecord& guest) const {
  OwnerRecord other = of(guest);
  other.version = version;
  return other == *this;
}

GuestRecord OwnerRecord::as_guest() const {
  return {.assignment = {.version = version,
                         .epoch = epoch,
                         .gateway = gateway,
                         .gateway_incarnation = gateway_incarnation,
                         .takeover = {.awaits_last_gateway = awaits_last_gateway}},
          .key_seed = key_seed,
          .spec_checksum = spec_checksum};
}

std::string GatewayRecord::host_name() const {
  std::string name = url.substr(url.find("//") == std::string::npos ? 0 : url.find("//") + 2);
  name.resize(std::min(name.size(), name.find_first_of(":/")));
  for (char& letter : name)
    letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return name;
}

Result<> check_name(std::string_view what, std::string_view name) {
  const auto plain = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  const auto allowed = [&](char letter) {
    return plain(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (name.empty() || name.size() > kMaxName || !plain(name[0]) ||
      !std::ranges::all_of(name, allowed)) {
    return fail(
        "a {}'s name must be 1 to {} letters, digits, '.', '_' or '-', and begin with a letter or "
        "digit",
        what, kMaxName);
  }
  return {};
}

}  // namespace tercet::cluster
