
#include "cluster/api/backup_file.h"
#include "common/base/codec.h"
#include "common/base/compression.h"
#include "common/base/files.h"
#include "common/spec/replica_memory.h"
#include "driver.h"
#include "guest/keys/key_history.h"
#include "guest/process/socket_table.h"
#include "guest/replica/exported_core.h"
#include "guest/replica/state_export.h"
#include "guest/wasm/cache_model.h"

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

TEST_F(Backups, GiveAWaitingRequestOtherRandomBytesThanItsOriginal) {
  GuestSpec spec = later_spec();
  spec.mips = 1;
  const Sent slow{"/ponder/12000000", "", "key"};
  original_.send(slow);
  Driver copy("puppet", spec, state());
  original_.run_for(1s);
  copy.run_for(30s);
  EXPECT_NE(copy.ask(slow).body, original_.ask(slow).body);
}

class ForkedBackups : public Backups {
 protected:
  ForkedBackups() {
    spec_.allowed_calls = {"http://bank"};
    spec_.archive.value.restored_as = RestoredAs::kFork;
  }

  GuestSpec spec_ = later_spec();
};

TEST_F(ForkedBackups, OfferAnOpenCallForReviewJustAsItWasMade) {
  original_.ask({"/call/2", "http://bank/"});
  original_.deliver(CallResult{1, {200, "", "paid"}});
  EXPECT_THAT(unanswered_calls_of_export(state()), testing::ElementsAre(2));
  Driver copy("puppet", spec_, state());
  ASSERT_EQ(copy.replica().open_outputs().size(), 1);
  EXPECT_EQ(copy.replica().open_outputs()[0].payload.view(),
            original_.outputs_of(OutputKind::kCall).at(1).payload.view());
  copy.deliver(CallResult{2, {402, "", "declined"}});
  copy.run_for(10ms);
  EXPECT_EQ(copy.log(), "call 1: 200 paid\ncall 2: 402 declined\n");
}

TEST_F(ForkedBackups, CannotForgeACallThatNoGuestCouldMake) {
  original_.ask({"/call/1", "http://bank/xx"});
  std::vector<Bytes> parts = parts_of(state());
  EXPECT_EQ(refusal_of(state_of(parts), spec_), "");
  Bytes& calls = parts.end()[-2];
  calls.replace(calls.find("/xx"), 3, "/\r\n");
  EXPECT_THAT(refusal_of(state_of(parts), spec_), HasSubstr("open calls"));
}

TEST_F(ForkedBackups, RefuseOnlyUnknownKeysThatTheOriginalMayHaveTaken) {
  const auto ask = [](Driver& guest, ByteView key, bool needs_known_key) {
    const InputId id = guest.deliver(
        ClientInput{key, {"POST", "/count"}, CallerIdentity{}, false, needs_known_key});
    guest.run_for(10ms);
    return guest.reply_to(id).value();
  };
  ask(original_, "known", false);
  Driver copy("puppet", spec_, state());
  EXPECT_TRUE(ask(copy, "known", true).replayed);
  EXPECT_EQ(ask(copy, "unknown", true).status, 423);
  EXPECT_EQ(ask(copy, uuid_at(VirtualTime(kLater + 5min)), true).status, 423);
  EXPECT_EQ(ask(copy, uuid_at(VirtualTime(kLater + 5min + 1ms)), true).number(), 2);
  EXPECT_EQ(ask(copy, "unknown", false).number(), 3);
}

TEST_F(Backups, KeepTheTimeThatIsLeftOfASleep) {
  original_.send({fmt::format("/sleep/{}", Duration(900ms).count())});
  original_.run_for(100ms);
  GuestSpec spec = later_spec();
  spec.born = usual_spec().born + 600ms;
  Driver copy("puppet", spec, state());
  EXPECT_NEAR(to_milliseconds(copy.replica().next_activity().value().time_since_epoch()), 300, 5);
}

TEST(BackupsOfUuids, KeepARunOfKeysThatHasNoOrdinaryOne) {
  GuestSpec spec = usual_spec();
  spec.key_limit = 16;
  Driver original("puppet", spec);
  const auto order = [](int number) {
    return Sent{.target = "/count", .key = uuid_at({}, number)};
  };
  for (int number = 0; number < 200; ++number) original.ask(order(number));
  const Bytes state = original.replica().export_state().value();
  constexpr char kRunOfUuids = 16;
  ASSERT_THAT(parts_of(state), testing::Contains(testing::StartsWith(std::string{kRunOfUuids})));

  spec.seed = "another";
  spec.born -= 1min;  // So that no key is refused merely for being older than the restore.
  Driver copy("puppet", spec, state);
  EXPECT_EQ(copy.ask(order(0)).status, 410);
  EXPECT_TRUE(copy.ask(order(199)).replayed);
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

TEST_F(Backups, GoOnRefusingItWhenTheCalendarStepsBack) {
  GuestSpec spec = later_spec();
  spec.format = test::tested_format();
  Driver copy("puppet", spec, state());
  const auto status_after = [&](Duration step, Duration dated) {
    copy.replica().set_clocks({spec.born + step});
    copy.restore();
    return copy.ask({.target = "/count", .key = uuid_at(VirtualTime(kLater + dated))}).status;
  };
  EXPECT_EQ(status_after(0s, -1s), 410);
  EXPECT_EQ(status_after(-1min, -1s), 410);
  EXPECT_EQ(status_after(-1min, 1s), 200);
  // It was a year ahead at the restore.
  EXPECT_EQ(status_after(-24h * 365, -24h * 365 + 1s), 200);
  copy.run_for(24h * 365 - 1h);
  EXPECT_EQ(status_after(-24h * 365, -1h), 200);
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

TEST_F(Backups, HoldMoreParkedBatchesThanTheyMayHaveBatches) {
  constexpr Index kParked = 70'000;
  original_.replica().raise_format(test::tested_format());
  const SharedBytes input(encode(Input(ClientInput{.request = {"GET", "/count"}})));
  for (Index batch = 1; batch <= kParked; ++batch) original_.replica().park(batch, {}, input);
  original_.restore();
  GuestSpec spec = later_spec();
  spec.format = test::tested_format();
  Driver copy("puppet", spec, state());
  copy.run_for(1min);
  EXPECT_EQ(copy.ask({"/count"}).number(), kParked + 1);
}

TEST_F(Backups, HoldAllThatAPauseCanPark) {
  constexpr int kParked = 100;
  const Sent large{.target = "/count", .body = std::string(kMaxBody, 'x')};
  for (int request = 0; request < kParked; ++request) original_.park(large);
  GuestSpec spec = later_spec();
  spec.memory_mib = 512;
  spec.format = test::tested_format();
  Driver copy("puppet", spec, original_.back_up());
  copy.run_for(1min);
  EXPECT_EQ(copy.ask({"/count"}).number(), kParked + 1);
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

GuestSpec smallest(GuestSpec spec) {
  spec.memory_mib = 4;
  spec.data_mib = 1;
  spec.key_limit = spec.key_history = 1000;
  return spec;
}

class SmallBackups : public testing::Test {
 protected:
  std::string refusal_with(const std::function<void(ExportedCore&)>& forge) {
    std::vector<Bytes> parts = parts_of(original_.replica().export_state().value());
    auto core = decode<ExportedCore>(parts.back().substr(1)).value();
    forge(core);
    parts.back() = parts.back().front() + encode(core);
    const Result<> fits =
        check_fits(*program_named("puppet"), smallest(later_spec()), state_of(parts));
    return fits ? "" : fits.error().message;
  }

  Driver original_{"puppet", smallest(usual_spec())};
};

TEST_F(SmallBackups, HoldAllThatAGatewayLetsWait) {
  for (int count = 0; count < 24; ++count) original_.send({"/count", Bytes(kMaxBody, 'x')});
  for (int count = 0; count < 30'000; ++count) original_.send({"/count"});
  EXPECT_EQ(refusal_with([](ExportedCore&) {}), "");
}

TEST_F(SmallBackups, HoldAllThatAPauseCanParkIfAnArchiverMadeThem) {
  for (int count = 0; count < 40; ++count) original_.park({"/count", Bytes(kMaxBody, 'x')});
  GuestSpec spec = smallest(later_spec());
  spec.format = test::tested_format();
  spec.archive.value.origin_source = ArchiverAddress{"a1", "a1:1"};
  EXPECT_TRUE(check_fits(*program_named("puppet"), spec, original_.back_up()));
}

TEST_F(SmallBackups, HoldAllThatAPauseCanParkAndAreCountedForIt) {
  for (int count = 0; count < 40; ++count) original_.park({"/count", Bytes(kMaxBody, 'x')});
  GuestSpec spec = smallest(later_spec());
  spec.format = test::tested_format();
  const Bytes state = original_.back_up();
  spec.program_size += room_lacking_for_export(state, spec);
  EXPECT_TRUE(check_fits(*program_named("puppet"), spec, state));
  EXPECT_GE(ReplicaMemory(spec).total_mib(), 7 * 40);
  EXPECT_EQ(room_lacking_for_export(state, spec), 0);
}

TEST_F(SmallBackups, CannotForgeMoreWaitingRequestsThanTheGuestCountsFor) {
  for (const auto& [size, count] :
       {std::pair(size_t{0}, kMaxBatchInputs), std::pair(kMaxBody / 2, size_t{1})}) {
    Bytes batch;
    for (size_t at = 0; at < count; ++at) encode_to(batch, Sent{"/", Bytes(size, 'x')}.input());
    EXPECT_THAT(
        refusal_with([&](ExportedCore& core) { core.batches.assign(120, SharedBytes(batch)); }),
        HasSubstr("too much for so small a guest"));
  }
}

TEST_F(Backups, CannotForgeMoreWaitingBodiesThanAHostHasRoomToCopy) {
  const SharedBytes batch(encode(Sent{"/", Bytes(kMaxBody, 'x')}.input()));
  const size_t count = ReplicaMemory(later_spec()).total_mib() / 6;
  EXPECT_THAT(refusal_with([&](std::vector<Bytes>& parts) {
                auto core = decode<ExportedCore>(parts.back().substr(1)).value();
                core.batches.assign(count, batch);
                parts.back() = parts.back().front() + encode(core);
              }),
              HasSubstr("too much for so small a guest"));
}

TEST_F(SmallBackups, CannotForgeRepeatsOrTouchedPages) {
  EXPECT_THAT(refusal_with([](ExportedCore& core) {
                core.requests = {1, {{.number = 1, .repeats = std::vector<InputId>(1 << 20)}}};
              }),
              HasSubstr("open requests"));
  const auto is_restored = [](size_t touched_bytes) {
    const Bytes saved = encode(Bytes(), 0U, Bytes(), std::vector<uint8_t>(touched_bytes));
    Decoder decoder(saved);
    return wasm::CacheModel().restore(decoder) && decoder.ok();
  };
  EXPECT_TRUE(is_restored(8));
  EXPECT_FALSE(is_restored(8 << 20));
}

TEST_F(Backups, CannotForgeALongListOfKeys) {
  original_.ask({"/count", "", "key"});
  EXPECT_THAT(refusal_with([](std::vector<Bytes>& parts) {
                constexpr size_t kCopies = 200'000;
                Bytes& keys = parts.end()[-2];
                const Bytes one = keys.substr(2);
                keys = keys.front() + encode(kCopies);
                for (size_t count = 0; count < kCopies; ++count) keys += one;
              }),
              HasSubstr("too large"));
}

TEST(BackupsOfAServer, CannotForgeAReplyToARequestThatItHasNotSeen) {
  const auto is_possible = [](ByteView written) {
    guest::ReplyParser reply;
    reply.feed(written, kMaxBody);
    // No connection, and one overtaken request.
    const Bytes table = encode(0u, false, 1u, ByteView("GET"), 0u, false, 1u, reply, 0u, true);
    return decode<guest::SocketTable>(table).value().is_within_limits();
  };
  EXPECT_TRUE(is_possible(""));
  EXPECT_FALSE(is_possible("HTTP/1.1 200 OK\r\n\r\nbody"));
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
