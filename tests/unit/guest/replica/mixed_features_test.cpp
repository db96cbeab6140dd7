// One log, with many features drawn together and tiny limits, is followed by a replica that has
// each input at the last moment, and by erratic ones. All must give the same bits. On the way each
// state must open again, and a continuation must go on from it as the original does.
#include <map>
#include <random>
#include <set>

#include "common/base/codec.h"
#include "common/base/sanitizer.h"
#include "common/model/data_fill.h"
#include "unit/guest/replica/juggler.h"

namespace tercet::replica::mixed {
namespace {

using Dice = std::mt19937_64;
using Reached = std::set<std::string>;

// Up to `most`, with each order of magnitude about as likely as any other.
uint64_t up_to(Dice& dice, uint64_t most) { return dice() % ((most >> dice() % 20) + 1); }

// A delivery may be made at any moment up to its time. All else is done just then.
struct Action {
  VirtualTime time;
  std::function<void(Driver&)> take;
  bool may_be_early = false;
};

struct Trace {
  std::vector<Output> outputs;
  std::vector<Digest> hashes;  // Before each action that may not be early.
};

GuestSpec any_settings(Dice& dice, Format format, uint32_t data_mib) {
  GuestSpec spec = juggler_spec(format);
  spec.mips = 1 + dice() % 2;
  spec.data_mib = data_mib;
  spec.key_limit = 3 + dice() % 10;
  spec.keys_in_memory = {spec.key_limit % 2 * 2};
  spec.restart_on_crash = dice() % 4 != 0;
  spec.calls.value.open_calls = 4 << dice() % 4;
  spec.calls.value.overlap = dice() % 5 != 0;
  return spec;
}

// Makes up a log as it follows it, so that results are of calls that are open.
class Author {
 public:
  Author(Dice& dice, const GuestSpec& spec, Reached& reached)
      : dice_(dice), guest_("juggler", spec), reached_(reached), format_(spec.format) {}

  void add_any() {
    now_ += 1ns * (dice_() % 6 == 0 ? dice_() % 4'000'000'000 : up_to(dice_, 1'000'000'000));
    run();
    const uint64_t choice = dice_() % 40;
    if (choice < 3) return add_upgrade();
    if (choice == 3) return add_pause();
    if (choice == 4) return add_clocks();
    if (choice == 5) return add_parked();
    if (choice == 6 && dice_() % 2 == 0) return add_newest_format();
    if (choice < 9 && overlap_ends_ > now_ + 1s) return add_work_at_end_of_overlap();
    choice < 14 ? add([](Driver&) {}) : add_delivery(any_batch());
  }
  void finish() {
    now_ += 10s;
    run();
    add([](Driver&) {});
  }

  std::vector<Action> log;
  Trace trace;

 private:
  void add(std::function<void(Driver&)> take, bool may_be_early = false) {
    if (!may_be_early) trace.hashes.push_back(guest_.snapshot());
    take(guest_);
    log.push_back({now_, std::move(take), may_be_early});
  }

  void add_delivery(Bytes inputs) {
    if (guest_.replica().has_parked())
      add([at = now_](Driver& guest) { guest.replica().recall(at); });
    add([at = now_, batch = ++last_batch_, all = SharedBytes(std::move(inputs))](
            Driver& guest) { guest.replica().deliver(batch, at, all); },
        /*may_be_early=*/true);
  }
  void add_parked() {
    reached_.insert("parking");
    add([at = now_, batch = ++last_batch_, all = SharedBytes(any_batch())](Driver& guest) {
      guest.replica().park(batch, at, all);
    });
  }
  void add_upgrade() {
    GuestSpec next =
        any_settings(dice_, format_, dice_() % 8 == 0 ? 2048 : guest_.replica().spec().data_mib);
    if (dice_() % 10 == 0) next.env = {"BROKEN=1"};
    const bool force = guest_.replica().lifecycle() == Lifecycle::kHalted || dice_() % 10 == 0;
    add([at = now_, next, force, keeps_running = dice_() % 3 == 0](Driver& guest) {
      guest.set_terms({.keeps_running = keeps_running, .discards_memory = true});
      guest.order_upgrade(next, at, force);
    });
  }
  void add_pause() {
    const HeldSpan span{now_, now_ + 1ns * (1 + dice_() % 3'000'000'000)};
    const bool skips = dice_() % 3 == 0;
    if (!open_calls_.empty()) reached_.insert("held clock");
    add([span, skips](Driver& guest) {
      guest.replica().hold(span);
      if (skips) guest.replica().skip_to(span.until);
    });
    if (skips) now_ = span.until;
  }
  void add_clocks() {
    const ClockSetting clocks{usual_spec().born + 1ms * (dice_() % 2000)};
    add([at = now_, clocks](Driver& guest) { guest.replica().set_clocks(clocks, at); });
  }
  void add_newest_format() {
    const Format newest{known_formats().newest};
    if (std::exchange(format_, newest) != newest && !guest_.replica().is_settled())
      reached_.insert("new format amid an upgrade");
    add([newest](Driver& guest) { guest.replica().raise_format(newest); });
  }
  void add_work_at_end_of_overlap() {
    now_ = overlap_ends_ - 500ms;
    run();
    if (!guest_.replica().is_settled()) reached_.insert("limit of an overlap");
    add_delivery(encode(Sent{"/burn/3000000"}.input()));
  }

  Bytes any_batch() {
    Bytes inputs;
    for (uint64_t count = 1 + dice_() % 3; count > 0; --count)
      inputs += open_calls_.empty() || dice_() % 4 != 0 ? any_request() : any_result();
    return inputs;
  }
  Bytes any_request() {
    const char* commands[] = {"charge", "charge", "charge", "count", "store",
                              "timer",  "burn",   "poll",   "trap"};
    const std::string command = commands[dice_() % std::size(commands)];
    Sent request{fmt::format("/{}/{}", command, up_to(dice_, command == "timer" ? 9000 : 900'000))};
    if (dice_() % 200 == 0) request.target = "/large/1220000";
    if (dice_() % 3 == 0) request.key = std::to_string(dice_() % 30);
    return encode(request.input());
  }
  Bytes any_result() {
    const char* bodies[] = {"trap", "nap", "again", "again", "again", "bulky", "bulky", "bulky"};
    const uint64_t body = dice_() % 20;
    std::swap(open_calls_[dice_() % open_calls_.size()], open_calls_.back());
    const uint64_t call = open_calls_.back();
    open_calls_.pop_back();
    return encode(Input(CallResult{call, {200, "", body < std::size(bodies) ? bodies[body] : ""}}));
  }

  void run() {
    const size_t seen = trace.outputs.size();
    Replica& replica = guest_.replica();
    while (!replica.run(now_, UINT64_MAX, trace.outputs)) continue;
    for (const Output& output : std::span(trace.outputs).subspan(seen)) note(output);
    ran_to_ = now_;
    if (replica.bytes_set_aside() > 0 && replica.is_settled() &&
        replica.lifecycle() == Lifecycle::kReady)
      reached_.insert("brake");
    if (replica.crashes() > 0) reached_.insert("undone crash");
    if (replica.cold_version()) reached_.insert("ledger on disk");
  }
  void note(const Output& output) {
    EXPECT_GE(output.at, ran_to_);
    if (output.kind == OutputKind::kLargeBodyNotice) reached_.insert("large body");
    if (output.kind == OutputKind::kFill &&
        decode<GuestFill>(output.payload).value().wait == GuestWait::kRoom)
      reached_.insert("waiting commit");
    if (output.kind == OutputKind::kHalt) reached_.insert("halt");
    if (output.kind == OutputKind::kCall) {
      open_calls_.push_back(output.id);
      if (output.payload.view().find("merchant") != ByteView::npos) reached_.insert("webhook");
      if (output.payload.view().find("vault") != ByteView::npos) reached_.insert("stored call");
    }
    if (const auto reply = decode<Reply>(output.payload);
        output.kind == OutputKind::kReply && reply->response.headers.starts_with("Awaited")) {
      if (reply->response.status == 200) reached_.insert("awaited booking");
      if (reply->response.status == 202) reached_.insert("end of an awaiting request");
    }
    if (output.kind != OutputKind::kUpgrade) return;
    Decoder payload(output.payload.view());
    payload.take<UpgradeOutcome>();
    if (!payload.at_end() && overlap_ends_ < now_) overlap_ends_ = output.at + 120s;
  }

  Dice& dice_;
  Driver guest_;
  Reached& reached_;
  Format format_;
  VirtualTime now_, ran_to_, overlap_ends_;
  Index last_batch_ = 0;
  std::vector<uint64_t> open_calls_;
};

class ErraticHost {
 public:
  ErraticHost(Dice& dice, const GuestSpec& spec)
      : dice_(dice), guest_(program_named("juggler", dice() % 2 == 0), spec, {}) {}

  Trace follow(const std::vector<Action>& log) {
    for (const Action& action : log) {
      while (dice_() % 2 == 0) {
        reach(horizon_ + 1ns * (dice_() % ((action.time - horizon_).count() + 1)));
        if (dice_() % 8 == 0) guest_.restore();
      }
      if (!action.may_be_early) {
        reach(action.time);
        trace_.hashes.push_back(dice_() % 8 == 0 ? guest_.restore() : guest_.snapshot());
        if (dice_() % 4 == 0) expect_continuation_to_go_on();
      }
      action.take(guest_);
    }
    return trace_;
  }

 private:
  void reach(VirtualTime horizon) {
    horizon_ = horizon;
    while (!guest_.replica().run(horizon, up_to(dice_, 1'000'000), trace_.outputs)) continue;
  }

  void expect_continuation_to_go_on() {
    const Digest hash = guest_.snapshot();
    const auto copy = guest_.rebuild(guest_.deltas(), hash).value();
    copy->raise_format(Format{known_formats().newest});  // As the successor has.
    Driver successor = guest_.successor();
    successor.restore();
    // What waits would race with the results, and an upgrade would have ended without them.
    if (copy->backlog() == 0 && !copy->has_parked() && !copy->is_upgrading()) {
      EXPECT_EQ(final_count(successor.replica(), {}), final_count(*copy, horizon_));
    }
    const auto source = guest_.rebuild(guest_.deltas(), hash).value();
    GuestSpec spec = continued(source->spec());
    spec.format = Format{known_formats().newest};
    if (source->is_settled()) Driver("juggler", spec, source->export_state().value()).run_for(1s);
  }

  // Of charges, once the open calls have succeeded. Empty if the guest has halted.
  static Bytes final_count(Replica& replica, VirtualTime now) {
    constexpr Index kBatch = 1'000'000;
    Bytes results;
    for (const Output& call : replica.open_outputs()) {
      if (call.kind == OutputKind::kCall)
        encode_to(results, Input(CallResult{call.id, {200, "", ""}}));
    }
    replica.deliver(kBatch, now, SharedBytes(std::move(results)));
    replica.deliver(kBatch + 1, now + 20s, SharedBytes(encode(Sent{"/count/0"}.input())));
    std::vector<Output> outputs;
    while (!replica.run(now + 1min, UINT64_MAX, outputs)) continue;
    const auto reply = std::ranges::find(outputs, input_id(kBatch + 1, 0), &Output::id);
    return reply == outputs.end() ? Bytes() : Bytes(reply->payload.view());
  }

  Dice& dice_;
  Driver guest_;
  VirtualTime horizon_;
  Trace trace_;
};

// Under a sanitizer the logs take ten minutes, so several shards share them.
constexpr int kPartsOfTheLogs = kIsSanitized ? 6 : 1;
using MixedFeatures = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, MixedFeatures, testing::Range(0, kPartsOfTheLogs));

TEST_P(MixedFeatures, GiveTheSameBitsOnEveryHost) {
  const char* asked = std::getenv("TERCET_TEST_LOGS");
  Reached reached;
  for (int seed = GetParam(); seed < (asked ? std::stoi(asked) : 60); seed += kPartsOfTheLogs) {
    SCOPED_TRACE(fmt::format("log {}", seed));
    Dice dice(seed);
    const GuestSpec spec =
        any_settings(dice, seed % 2 == 0 ? Format::kFifth : Format::kSixth, 2 + seed % 3);
    Author author(dice, spec, reached);
    for (int step = 0; step < 100; ++step) author.add_any();
    author.finish();
    const Trace erratic = ErraticHost(dice, spec).follow(author.log);
    EXPECT_TRUE(author.trace.outputs == erratic.outputs);
    EXPECT_TRUE(author.trace.hashes == erratic.hashes);
  }
  if (kPartsOfTheLogs > 1) return;
  EXPECT_THAT(reached, testing::UnorderedElementsAre(
                           "brake", "halt", "held clock", "large body", "ledger on disk",
                           "limit of an overlap", "parking", "undone crash", "webhook",
                           "stored call", "awaited booking", "end of an awaiting request",
                           "new format amid an upgrade", "waiting commit"));
}

}  // namespace
}  // namespace tercet::replica::mixed
