#include "guest/replica/feed_sender.h"

#include "common/base/hash.h"
#include "common/base/probe.h"
#include "common/exchange/cut_response.h"
#include "common/spec/replica_memory.h"
#include "guest/crypto/costs.h"
#include "guest/process/webhook.h"

namespace tercet::replica {
namespace {

constexpr uint16_t kAsksForCopy = 205;
constexpr Duration kFeedIsLate = 1s;
// An empty batch then finds a receiver that has lost its copy, or a guest that has gone back.
constexpr Duration kLongestSilence = 1min;
// The longest that one step reads the store, which may be on a disk.
constexpr Duration kCopyingAtOnce = 1ms;
constexpr std::array kFeedCauses{"start", "gap", "restore", "fork"};

// From an eighth of a second to eight.
Duration pause_after(uint32_t failures) { return 125ms * (1 << (std::min(failures, 7U) - 1)); }

}  // namespace

void FeedSender::follow_settings(VirtualTime now) {
  const GuestSpec& spec = supervisor_.spec();
  if (state_.url == spec.calls.value.feed.value) return;
  const ArchiveSettings& archive = spec.archive.value;
  const bool is_restored = state_.batches == 0 && archive.restored_as != RestoredAs::kNothing;
  state_ = {.url = spec.calls.value.feed.value,
            .chain = state_.chain,
            .batches = state_.batches,
            .gaps = state_.gaps,
            .committer = supervisor_.plain().suspect};
  const Cause of_restore = archive.knows_its_past() ? Cause::kRestore : Cause::kFork;
  begin_again(is_restored ? of_restore : Cause::kStart, now);
}

// The result of a batch that is still under way is ignored.
void FeedSender::begin_again(Cause cause, VirtualTime now) {
  state_.lacks_copy_since = std::min(behind_since(), now);
  state_.stage = Stage::kBeginning;
  state_.cause = cause;
  state_.batch.reset();
  backlog_.reset({});
  if (cause != Cause::kGap) return;
  TERCET_PROBE("replica: a feed had a gap");
  ++state_.gaps;
}

// It must not move the guest's clock, since a replay does not come here.
void FeedSender::keep(const files::Transaction& committed) {
  if (committed.mark_after() == committed.mark_before()) return;
  if (supervisor_.plain().suspect != 0) state_.committer = supervisor_.plain().suspect;
  if (state_.stage != Stage::kFollowing) return;
  const VirtualTime now = process().stopped_at();
  backlog_.set_bound(feed_backlog_of(supervisor_.spec()));
  if (!backlog_.go_back_to(committed.mark_before()) || !backlog_.add(committed, now))
    begin_again(Cause::kGap, now);
}

VirtualTime FeedSender::behind_since() const {
  return std::min({state_.lacks_copy_since.value_or(kNever),
                   state_.batch ? state_.batch->oldest : kNever, backlog_.oldest()});
}

FeedStatus::State FeedSender::state_at(VirtualTime time) const {
  using enum FeedStatus::State;
  if (state_.url.empty()) return kOff;
  if (state_.is_damaged) return kDamaged;
  if (state_.stage == Stage::kBeginning) return kBeginning;
  if (state_.lacks_copy_since) return kCopying;
  return behind_since() <= time - kFeedIsLate ? kBehind : kCurrent;
}

VirtualTime FeedSender::next_attempt() const {
  const GuestSpec& spec = supervisor_.spec();
  const bool has_news = state_.batch || state_.stage != Stage::kFollowing ||
                        backlog_.has_news(process().last_commit());
  if (call_ != 0 || calls_.reaches(OpenCalls::limits_of(spec).nearly_full)) return kNever;
  // A batch leaves most of the allowance's burst to replies.
  constexpr uint64_t kUnused = ByteAllowance<VirtualTime>::kBurstBytes / 4 * 3;
  return std::max({state_.paused_until, allowance_.turn_of(kUnused, spec.bandwidth_mib, {}),
                   has_news ? VirtualTime{} : state_.batch_made_at + kLongestSilence});
}

// A program that fails to start must not empty the receiver's copy.
VirtualTime FeedSender::next_step_if_on() const {
  if (!supervisor_.was_ready()) return kNever;
  const VirtualTime now = process().now();
  const FeedStatus::State reported = fill_.last_feed().state;
  if (reported != state_at(now)) return now;
  const VirtualTime since = reported == FeedStatus::State::kCurrent ? behind_since() : kNever;
  return std::min(next_attempt(), since == kNever ? kNever : since + kFeedIsLate);
}

void FeedSender::step(VirtualTime time, absl::FunctionRef<void(const Call&)> open_call) {
  const bool is_due = next_attempt() <= time;
  if (is_due && !state_.batch) make_batch(time);
  if (is_due && state_.batch) {
    const ByteView body = state_.batch->body.view();
    const Bytes headers = headers_of_attempt();
    call_ = calls_.last_number() + 1;
    open_call({.timeout = guest::Webhook::kAttemptTimeout,
               .request = {"POST", state_.url, headers, body},
               .is_webhook = true,
               .is_of_feed = true});
  }
  report(time);
}

void FeedSender::make_batch(VirtualTime time) {
  const files::CommitMark mark = process().last_commit();
  if (state_.stage == Stage::kBegun) {
    state_.stage = Stage::kFollowing;
    backlog_.reset(mark);
    backlog_.set_bound(feed_backlog_of(supervisor_.spec()));
  }
  if (state_.stage == Stage::kFollowing && !backlog_.go_back_to(mark))
    begin_again(Cause::kGap, time);
  const bool begins = state_.stage == Stage::kBeginning;
  if (!begins && !backlog_.has_news(mark) && time < state_.batch_made_at + kLongestSilence) return;

  if (state_.committer == supervisor_.plain().suspect) supervisor_.keep_files_as_they_are();
  const VirtualTime oldest = std::min(backlog_.oldest(), time);
  const std::optional<FeedBacklog::Batch> batch =
      begins ? FeedBacklog::Batch{.end = mark} : cut_backlog(time);
  if (!batch) return;
  const GuestSpec& spec = supervisor_.spec();
  Bytes body = fmt::format(
      R"({{"guest":"{}","instance":"{}","born":{},"batch":{},"previous":"{:016x}","begins":{},)"
      R"("commit":{},"whole":{},"commits":[{}])",
      spec.name, instance_of(spec), spec.born.time_since_epoch() / 1ms, ++state_.batches,
      state_.chain,
      begins ? fmt::format(R"("{}")", kFeedCauses.at(static_cast<size_t>(state_.cause))) : "null",
      batch->end.number, batch->is_whole, batch->commits);
  // Numbers alone would not show a receiver that a forced recovery has taken the guest back.
  state_.chain = checksum(body);
  body += fmt::format(R"(,"id":"{:016x}"}})", state_.chain);
  process().charge(batch->cost);
  state_.batch_made_at = time;
  state_.batch = {SharedBytes(std::move(body)), oldest, batch->is_whole};
}

std::optional<FeedBacklog::Batch> FeedSender::cut_backlog(VirtualTime time) {
  if (!backlog_.is_copying()) return backlog_.take_batch();
  supervisor_.note_interruption();  // Reading changes which pages count as resident.
  files::FileSystem& files = *process().context().files;
  files::StorePages pages(files, supervisor_.spec().format);
  const files::Outcome<uint64_t> cost = backlog_.copy_more(
      pages, files, guest::Clock(supervisor_.spec().mips).worth(kCopyingAtOnce), time);
  process().charge(cost.value_or(0) + files.take_cost());
  state_.is_damaged = !cost;
  if (cost) return backlog_.take_batch();
  begin_again(Cause::kGap, time);
  state_.paused_until = time + 1min;
  return std::nullopt;
}

// Each attempt has a key of its own, so a receiver that records its replies replays no failure.
Bytes FeedSender::headers_of_attempt() const {
  const GuestSpec& spec = supervisor_.spec();
  const ByteView body = state_.batch->body.view();
  // The controller has checked the secrets.
  const guest::Webhook webhook =
      guest::Webhook::of_feed(spec.secrets.value, body).value_or(guest::Webhook{});
  if (!webhook.signing_key.empty()) process().charge(crypto::cost::of_hashing(body.size()));
  const files::AgendaEntry attempt{
      .name = guest::Webhook::id_from(sha256(fmt::format("feed {}", state_.chain))),
      .progress = {.created = calls_.last_number(), .renewed_keys = 1}};
  return webhook.headers_of_attempt(attempt, Duration(process().calendar_time()) / 1s, spec.format);
}

void FeedSender::take_result(const Response& response, VirtualTime now) {
  call_ = 0;
  if (!state_.batch) return;
  const bool asks_for_copy = response.status == kAsksForCopy;
  if (!asks_for_copy && (response.status / 100 == 2 || is_cut_success(response))) {
    if (state_.batch->is_whole) state_.lacks_copy_since.reset();
    // Otherwise a receiver that always asks for a copy after this batch would be sent them without
    // a pause.
    if (state_.stage != Stage::kBeginning || state_.last_status != kAsksForCopy)
      state_.failures = state_.last_status = 0;
    if (state_.stage == Stage::kBeginning) state_.stage = Stage::kBegun;
    state_.batch.reset();
    return report(now);
  }
  if (state_.failures == 0 || response.status != state_.last_status) {
    emitter_.tell_tenant(
        fmt::format("[tercet: the feed's batch {} was not taken: {:.200}. The feed goes on "
                    "trying.]\n",
                    state_.batches,
                    response.status == 0 ? Bytes(response.body)
                                         : fmt::format("status {}", response.status)),
        now);
  }
  state_.last_status = response.status;
  state_.paused_until = now + pause_after(++state_.failures);
  if (asks_for_copy) begin_again(Cause::kStart, now);
  report(now);
}

void FeedSender::report(VirtualTime time) {
  FeedStatus status{.state = state_at(process().now()), .gaps = state_.gaps};
  if (status.state > FeedStatus::State::kCurrent) {
    status.backlog_percent =
        100 * backlog_.bytes() / std::max<size_t>(state_.backlog.ring.capacity, 1);
    status.failures = state_.failures;
    status.last_status = state_.last_status;
    status.behind_since = process().calendar_origin() + behind_since().time_since_epoch();
    status.copied_keys = state_.backlog.copied_keys;
  }
  if (status.gaps > fill_.last_feed().gaps) {
    emitter_.tell_tenant(
        "[tercet: the feed has a gap, since its backlog was full or the store's file was changed. "
        "It begins again with the present keys.]\n",
        time);
  }
  fill_.report_feed(time, status);
}

}  // namespace tercet::replica
