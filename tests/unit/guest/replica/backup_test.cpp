#include "cluster/api/backup_file.h"
#include "common/base/codec.h"
#include "common/base/compression.h"
#include "common/base/files.h"
#include "driver.h"
#include "guest/replica/exported_core.h"
#include "guest/replica/key_history.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr Duration kLater = 1h;

GuestSpec later_spec(std::vector<std::string> env = {}) {
  GuestSpec spec = usual_spec(std::move(env));
  spec.seed = "another";
  spec.born += kLater;
  return spec;
}

std::vector<Bytes> parts_of(ByteView state) {
  std::vector<Bytes> parts;
  for (Decoder frames(state); !frames.at_end();)
    parts.push_back(decompress(frames.take<ByteView>(), 1 << 30).value());
  return parts;
}

Bytes state_of(const std::vector<Bytes>& parts) {
  Bytes state;
  for (const Bytes& part : parts) encode_to(state, compress(part));
  return state;
}

class Backups : public testing::Test {
 protected:
  Bytes state() { return original_.replica().export_state().value(); }
  Driver restored() { return {"puppet", later_spec(), state()}; }

  static std::string refusal_of(ByteView state, const GuestSpec& spec = later_spec()) {
    const Result<> fits = check_fits(*program_named("puppet"), spec, state);
    return fits ? "" : fits.error().message;
  }
  // As by a tenant who knows the format.
  std::string refusal_with(const std::function<void(std::vector<Bytes>& parts)>& forge) {
    std::vector<Bytes> parts = parts_of(state());
    forge(parts);
    return refusal_of(state_of(parts));
  }
  std::string refusal_with_core(const std::function<void(ExportedCore&)>& forge) {
    return refusal_with([&](std::vector<Bytes>& parts) {
      auto core = decode<ExportedCore>(parts.back().substr(1)).value();
      forge(core);
      parts.back() = parts.back().front() + encode(core);
    });
  }

  Driver original_{"puppet"};
};

TEST_F(Backups, HoldMemoryFilesAndKeysAndChangeNothing) {
  const Sent first{.target = "/count", .key = "first", .headers = "Authorization: a\r\n"};
  original_.ask(first);
  original_.ask({"/append/5000"});
  const Digest hash = original_.snapshot();
  Driver copy = restored();
  EXPECT_EQ(original_.snapshot(), hash);

  // A second backup, and a snapshot, must keep what the first handed on.
  Driver second("puppet", later_spec(), copy.replica().export_state().value());
  second.restore();
  EXPECT_TRUE(second.ask(first).replayed);
  EXPECT_EQ(second.ask({.target = "/count", .key = "first"}).status, 422);
  EXPECT_EQ(second.ask({"/count"}).number(), 3);
  EXPECT_EQ(second.ask({"/append/1"}).number(), 5001);
  EXPECT_EQ(second.ask({"/byte/4999"}).number(), 'c');
}

TEST_F(Backups, StartEveryReplicaAlike) {
  original_.ask({.target = "/append/5000", .key = "first"});
  EXPECT_EQ(restored().snapshot(), restored().snapshot());
}

TEST_F(Backups, GiveANewRandomStreamAndAClockThatHasGoneOn) {
  original_.run_for(1min);
  const int64_t now = original_.ask({"/now"}).number();
  Driver copy = restored();
  EXPECT_GT(copy.ask({"/now"}).number(), Duration(kLater).count() - 1'000'000);
  EXPECT_GT(copy.ask({"/now"}).number(), now);
  EXPECT_NE(copy.ask({"/random"}).number(), original_.ask({"/random"}).number());
}

TEST_F(Backups, KeepTheTimeThatIsLeftOfASleep) {
  original_.send({fmt::format("/sleep/{}", Duration(900ms).count())});
  original_.run_for(100ms);
  GuestSpec spec = later_spec();
  spec.born = usual_spec().born + 600ms;
  Driver copy("puppet", spec, state());
  EXPECT_NEAR(to_milliseconds(copy.replica().next_activity().value().time_since_epoch()), 300, 5);
}

TEST_F(Backups, RefuseAnUnknownUuidFromBeforeTheRestore) {
  const Sent known{.target = "/count", .key = uuid_at({}, 1)};
  original_.ask(known);
  Driver copy = restored();
  EXPECT_TRUE(copy.ask(known).replayed);
  EXPECT_EQ(copy.ask({.target = "/count", .key = uuid_at(VirtualTime(kLater - 1ms))}).status, 410);
  EXPECT_EQ(copy.ask({.target = "/count", .key = uuid_at(VirtualTime(kLater + 1ms))}).number(), 2);
  EXPECT_EQ(copy.ask({.target = "/count", .key = "plain"}).number(), 3);
}

TEST_F(Backups, HoldRequestsThatWereTakenOrWaitingAndAnswerThemUnderTheirKeys) {
  const Sent held{.target = "/hold", .key = uuid_at({}, 1)},
      waiting{.target = "/count", .key = uuid_at({}, 2)};
  original_.send(held);
  original_.run_for(10ms);
  original_.send(waiting);
  Driver copy = restored();
  copy.run_for(10ms);
  EXPECT_THAT(copy.outputs_of(OutputKind::kReply), IsEmpty());
  EXPECT_EQ(copy.ask({"/release"}).number(), 1);
  EXPECT_EQ(copy.ask(waiting).number(), 1);
  EXPECT_EQ(copy.ask(held).number(), 2);
}

TEST_F(Backups, CarryOutAWaitingRequestWhateverTheCalendarSaysOfItsKey) {
  const Sent waiting{.target = "/count", .key = uuid_at({}, 1)};
  original_.send(waiting);
  for (const Duration passed : {2 * usual_spec().key_lifetime, Duration(-1h)}) {
    GuestSpec spec = later_spec();
    spec.born = usual_spec().born + passed;
    Driver copy("puppet", spec, state());
    EXPECT_EQ(copy.ask({"/count"}).number(), 2);
    EXPECT_TRUE(copy.ask(waiting).replayed);
  }
}

TEST_F(Backups, LeaveOutAWaitingRequestThatTheOriginalWillRefuseForItsAge) {
  const Bytes earlier = state();
  const Sent payment{.target = "/count", .key = uuid_at(original_.now())};
  EXPECT_EQ(original_.ask(payment).number(), 1);

  Driver copy("puppet", later_spec(), earlier);
  copy.send(payment);
  Driver second("puppet", later_spec(), copy.replica().export_state().value());
  EXPECT_EQ(second.ask(payment).status, 410);
  EXPECT_EQ(second.ask({"/count"}).number(), 1);
}

TEST_F(Backups, HoldTheKeysWhoseRepliesAreGone) {
  GuestSpec spec = usual_spec();
  spec.key_limit = 2;
  Driver original("puppet", spec);
  const auto with_key = [](int key) { return Sent{"/count", "", std::to_string(key)}; };
  for (int key = 0; key < 50; ++key) original.ask(with_key(key));
  const Bytes state = original.replica().export_state().value();

  Driver copy("puppet", later_spec(), state);
  Driver second("puppet", later_spec(), copy.replica().export_state().value());
  for (int key = 0; key < 48; ++key) EXPECT_EQ(second.ask(with_key(key)).status, 410) << key;
  EXPECT_EQ(second.ask(with_key(50)).number(), 51);
  second.run_for(spec.key_lifetime);
  EXPECT_EQ(second.ask(with_key(0)).number(), 52);

  GuestSpec smaller = later_spec();
  smaller.key_limit = 1;
  smaller.key_history = 10;
  Driver small("puppet", smaller, state);
  for (int key = 39; key < 49; ++key) EXPECT_EQ(small.ask(with_key(key)).status, 410) << key;

  std::vector<Bytes> parts = parts_of(state);
  parts.end()[-3] = parts.end()[-3].front() + encode(KeyHistory::Run{.count = 2}, Bytes(10, 'x'));
  EXPECT_THAT(refusal_of(state_of(parts)), HasSubstr("history of keys"));
}

TEST_F(Backups, EndOpenCallsAsUnknownAndPlaceNoneAgain) {
  original_.ask({"/call/2", "http://bank/"});
  original_.deliver(CallResult{1, {200, "", "paid"}});
  Driver copy = restored();
  EXPECT_THAT(copy.replica().open_outputs(), IsEmpty());
  EXPECT_EQ(copy.ask({"/call/1", "http://bank/"}).number(), 3);
  EXPECT_EQ(
      copy.log(),
      "call 1: 200 paid\n"
      "call 2: 0 the guest was restored from a backup, so the outcome of this call is unknown\n");
  EXPECT_EQ(copy.outputs_of(OutputKind::kCall).size(), 1);
}

TEST_F(Backups, OfAHaltedGuestAreHaltedWithTheirKeys) {
  original_.ask({.target = "/count", .key = "first"});
  original_.ask({"/exit/0"});
  Driver copy = restored();
  EXPECT_EQ(copy.replica().lifecycle(), Lifecycle::kHalted);
  EXPECT_TRUE(copy.ask({.target = "/count", .key = "first"}).replayed);
}

TEST_F(Backups, OfAHeldGuestShowWhereItCrashed) {
  original_.ask({"/trap", "after a call"});
  const Output line = restored().replica().open_outputs().front();
  EXPECT_EQ(line.kind, OutputKind::kLog);
  EXPECT_THAT(Bytes(line.payload.view()), testing::ContainsRegex("trapped.*\n  in _start"));
}

// If this fails, so would every tenant's backups. To allow that, raise the format in
// backup_file.cpp, say so in the changelog, and run this once with TERCET_REWRITE_BACKUP=1.
TEST_F(Backups, OfAnEarlierBuildAreStillRestored) {
  const Sent first{.target = "/", .key = "first"};
  if (std::getenv("TERCET_REWRITE_BACKUP") != nullptr) {
    Driver probe("probe");
    probe.ask(first);
    auto backup =
        api::BackupFile::of(usual_spec(), read_file(BUILD_FOLDER "/guests/probe.wasm").value(),
                            probe.replica().export_state().value());
    ASSERT_TRUE(write_private_file(KEPT_BACKUP, std::move(backup).print()));
  }
  const auto backup = api::BackupFile::parse(read_file(KEPT_BACKUP).value());
  ASSERT_TRUE(backup) << backup.error().message;
  Driver copy(load_program(backup->wasm).value(), later_spec(), backup->state);
  EXPECT_TRUE(copy.ask(first).replayed);
  EXPECT_THAT(copy.ask({"/"}).body, HasSubstr(R"("seq":2)"));
}

TEST_F(Backups, AreTheSameIfTheyConsumeTheirReplica) {
  for (int number = 0; number < 5000; ++number) {
    original_.ask({.target = "/append/1000", .key = std::to_string(number)});
  }
  const Bytes kept = state();
  ASSERT_GT(parts_of(kept).size(), 6);
  EXPECT_TRUE(original_.replica().export_state(/*consuming=*/true) == kept);
}

TEST_F(Backups, AreRefusedIfCutOffOrLengthened) {
  original_.ask({.target = "/append/5000", .key = "first"});
  const Bytes whole = state();
  EXPECT_EQ(refusal_of(whole), "");
  for (size_t size = 1; size < whole.size(); size += 97)
    EXPECT_THAT(refusal_of(whole.substr(0, size)), Not(IsEmpty()));
  EXPECT_THAT(refusal_with([](auto& parts) { parts.pop_back(); }), HasSubstr("cut off"));
  EXPECT_THAT(refusal_of(whole + whole), HasSubstr("follows"));
}

TEST_F(Backups, AreRefusedBeyondTheLimitsOrWithAnotherModule) {
  original_.ask({"/allocate/8000000"});
  for (int i = 0; i < 2; ++i) original_.ask({"/append/1000000"});
  GuestSpec small_memory = later_spec(), small_data = later_spec();
  small_memory.memory_mib = 4;
  small_data.data_mib = 1;
  EXPECT_THAT(refusal_of(state(), small_memory), HasSubstr("limit of 4 MiB"));
  EXPECT_THAT(refusal_of(state(), small_data), HasSubstr("quota of 1 MiB"));
  EXPECT_FALSE(check_fits(*program_named("probe"), later_spec(), state()));
}

TEST_F(Backups, CannotForgeAReplyThatNoGuestCouldGive) {
  original_.ask({"/headers/200", "X-Harmless-Header: 1\r\n", "first"});
  EXPECT_THAT(refusal_with([](std::vector<Bytes>& parts) {
                Bytes& keys = parts.end()[-2];
                keys.replace(keys.find("X-Harmless-Header"), 17, "Transfer-Encoding");
              }),
              HasSubstr("remembered reply"));
}

TEST_F(Backups, CannotForgeACoreThatBreaksTheEngine) {
  original_.ask({"/count"});
  const std::function<void(ExportedCore&)> forgeries[] = {
      [](ExportedCore& core) { core.has_orphans = true; },
      [](ExportedCore& core) {
        core.requests.requests = {{.number = 1}};
        core.has_orphans = true;
        core.crashed = 1;
      },
      [](ExportedCore& core) { core.halt_reason = "trapped"; },
      [](ExportedCore& core) {
        core.requests.requests = {{.number = 1}, {.number = 1}};
      },
      [](ExportedCore& core) { core.streams.open_calls = {{.number = 1}}; },
      [](ExportedCore& core) { core.streams.waiting.emplace_back(); },
      [](ExportedCore& core) { core.process.clear(); },
      [](ExportedCore& core) { core.forgotten.listed = {{.stamp = INT64_MAX}}; },
      [](ExportedCore& core) {
        Bytes batch;
        for (size_t i = 0; i <= kMaxBatchInputs; ++i) encode_to(batch, Sent{"/count"}.input());
        core.batches = {SharedBytes(batch)};
      },
  };
  EXPECT_EQ(refusal_with_core([](ExportedCore&) {}), "");
  for (const auto& forge : forgeries)
    EXPECT_THAT(refusal_with_core(forge), HasSubstr("is refused"));
}

TEST_F(Backups, HoldNothingOfADeletedFile) {
  original_.ask({"/append/100000"});
  original_.ask({"/large/100000"});  // It overwrites the buffer in memory.
  const auto holds_the_file = [&] {
    return std::ranges::any_of(parts_of(state()), [](const Bytes& part) {
      return part.find(Bytes(4000, 'b')) != Bytes::npos;
    });
  };
  EXPECT_TRUE(holds_the_file());
  original_.ask({"/truncate"});
  EXPECT_FALSE(holds_the_file());
}

}  // namespace
}  // namespace tercet::replica
