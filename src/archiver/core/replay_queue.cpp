#include "archiver/core/replay_queue.h"

#include <absl/cleanup/cleanup.h>
#include "archiver/core/blob_keeper.h"
#include "common/base/probe.h"
#include "common/model/doubt_of_keys.h"
#include "common/runtime/offload.h"
#include "common/spec/replica_memory.h"
#include "guest/cold/tree_scrub.h"
#include "guest/replica/replica.h"
#include "host/storage/snapshot_file.h"

namespace tercet::archive {
namespace {

// The settings for a deployment that goes on from `replayed`. `newest` are those of its run,
// and `last` those of the succession's last run.
GuestSpec successor_of(const GuestSpec& newest, const GuestSpec& last,
                       const ReplayedGuest& replayed) {
  GuestSpec spec = newest;
  if (replayed.revision.number != newest.revision) spec = revised(newest, replayed.revision);
  // Credentials are no part of what goes back.
  if (last.id != newest.id || replayed.revision.number <= last.revision) {
    spec.caller_token_hash = last.caller_token_hash;
    spec.secrets = last.secrets;
  }
  spec.archive.value.succession = succession_of(newest);
  // The leader reads the state's time and its doubt here, and then dates the successor itself.
  const std::optional<Duration> doubt = doubt_left(newest, replayed.measured);
  spec.born = replayed.as_of;
  spec.archive.value.doubts_keys_until = doubt ? spec.born + *doubt : WallTime{};
  spec.seed.clear();
  spec.revision = 0;
  spec.first_revision.reset();
  spec.upgrade.reset();
  spec.retired = replayed.retired;
  for (FormerOrigin& former : spec.former_calls.value) former.until = VirtualTime(1ns);
  if (spec.idempotent_since.value > VirtualTime{} ||
      spec.idempotent_origins != newest.idempotent_origins)
    spec.idempotent_since = {VirtualTime(1ns)};
  spec.inherited_key_seed = {to_hex(replayed.key_seed)};
  return spec;
}

bool may_have_cold_pages(const ReplayRange& range) {
  return !range.base->cold.ref.hash.is_zero() || most_cold_pages_of(range.run->spec) > 0;
}

// Blocks. `base` is the snapshot's.
Result<cold::SharedVersion> take_in_cold_pages(Disk& disk, const ColdReplayFiles& names,
                                               const ColdReplayOrder& order,
                                               const cold::PageRef& root,
                                               const cold::SharedVersion& base) {
  auto files = OpenColdFiles::open(disk, names);
  TERCET_TRY(files);
  return cold::copy_tree(
             open_for_replay(std::move(*files), order, root), base,
             host::most_cold_bytes(most_cold_pages_of(replica::largest_spec())) / kPageSize)
      .and_then([](const cold::SharedVersion& all) {
        // Hosts would wait for ever for a page that has rotted here.
        return cold::read_all_pages(all).map([&] { return all; });
      });
}

}  // namespace

ReplayFiles files_to_replay(const Catalog& catalog, const ReplayRange& range) {
  const Index from = range.base->checkpoint.index;
  ReplayFiles files{.snapshot = range.base->file};
  for (const ClosedLog& log : range.run->logs) {
    if (log.last >= from && log.first <= range.end.index) files.logs.push_back(log.file);
  }
  std::set<std::string> modules(range.base->modules.begin(), range.base->modules.end());
  for (const LoggedUpgrade& upgrade : range.run->upgrades) {
    if (upgrade.index >= from && upgrade.index <= range.end.index) modules.insert(upgrade.module);
  }
  for (const std::string& module : modules) files.modules.push_back(*catalog.find_blob(module));
  return files;
}

std::shared_ptr<const void> pin_for_replay(ArchiveStore& store, const ReplayRange& range) {
  const ReplayFiles files = files_to_replay(store.catalog(), range);
  std::vector<std::string> names = files.logs;
  names.push_back(files.snapshot);
  for (const StoredBlob& module : files.modules) names.push_back(module.file);
  names.push_back(name_of_page_file(succession_of(range.run->spec)));
  return store.pin_files(std::move(names));
}

void ReplayQueue::add(const AskReplay& asked, WallTime now, std::weak_ptr<char> asker, Done done) {
  const Succession* succession = store_.catalog().find(asked.succession);
  const bool is_known = succession && !succession->runs.empty();
  waiting_.push_back({asked, now - loop_.wall_time(), std::move(asker), std::move(done),
                      is_known ? succession->runs.back().spec.tenant : ""});
  start_next();
}

Result<ReplayRange> ReplayQueue::find_range(const AskReplay& asked) const {
  const Catalog& catalog = store_.catalog();
  const Succession* succession = catalog.find(asked.succession);
  if (!succession) return fail("it has nothing of that guest");
  if (asked.until) {
    const auto range = catalog.range_through(*succession, *asked.until);
    if (!range) return fail("it does not have the guest as of that time");
    if (*asked.until > range->run->ends_at() && range->end < asked.at_least)
      return fail("its log ends before that time, and it may have missed the rest");
    return *range;
  }
  const auto range = catalog.best_range(*succession);
  if (!range || range->end < asked.at_least) return fail("it lacks the end of the guest's log");
  return *range;
}

void ReplayQueue::start_next() {
  std::erase_if(waiting_, [](const Waiting& each) { return each.asker.expired(); });
  while (true) {
    std::vector<std::string> tenants;
    std::ranges::transform(waiting_, std::back_inserter(tenants), &Waiting::tenant);
    const std::optional<size_t> place = turns_.begin(tenants);
    if (!place) return;
    const Waiting next = std::move(waiting_[*place]);
    waiting_.erase(waiting_.begin() + *place);
    const Done done = [this, tell = next.done,
                       tenant = next.tenant](const AskReplay::Answer& answer) {
      turns_.end(tenant);
      tell(answer);
      start_next();
    };
    const auto range = find_range(next.asked);
    const Task task = lifetime_.guard(
        [this, asked = next.asked, lag = next.calendar_lag, done] { start(asked, lag, done); });
    // A replay reads only closed files.
    if (!range || !range->base->why_pages_are_lost.empty()) {
      loop_.defer(task);
    } else if (!range->run->has_open_entries() && !store_.is_closing()) {
      task();
    } else {
      store_.when_closed(next.asked.succession, task);
    }
  }
}

void ReplayQueue::start(const AskReplay& asked, Duration calendar_lag, const Done& done) {
  const Result<ReplayRange> range = find_range(asked);
  if (!range) return done({range.error().message});
  if (!range->base->why_pages_are_lost.empty()) return done({range->base->why_pages_are_lost});
  const auto virtual_time = [&](WallTime time) {
    return VirtualTime(time - range->run->calendar_origin);
  };
  ReplayOrder order{range->base->spec, range->base->checkpoint, range->end.index};
  if (asked.until) order.until = virtual_time(*asked.until);
  order.resends_from = virtual_time(loop_.wall_time() + calendar_lag - kOldestReplayedCall);

  std::optional<ColdReplayFiles> cold_files;
  cold::SharedVersion cold_base;
  if (may_have_cold_pages(*range)) {
    cold_files = {name_of_page_file(asked.succession),
                  store_.draw_name(ColdReplayFiles::kScratchKind)};
    cold_base = cold_.version_of(asked.succession, range->base->cold);
    // A node that has been mended since the snapshot may have its children beyond the file's old
    // end.
    order.cold = {key_of_cold_pages(store_.key(), asked.succession),
                  {cold_base->root, cold_base->file->size()}};
  }

  offload(
      loop_, Lane::kBulk,
      [&disk = store_.disk(), key = store_.key(), order, cold_files, cold_base, replay = replay_,
       files = files_to_replay(store_.catalog(), *range), newest = range->run->spec,
       last = store_.catalog().find(asked.succession)->runs.back().spec]() -> Result<Exported> {
        const absl::Cleanup remove_scratch = [&] {
          if (cold_files) std::ignore = disk.remove(cold_files->scratch);
        };
        const auto replayed =
            read_replay_input(disk, key, order, files).and_then([&](ByteView input) {
              return replay(input, disk, cold_files);
            });
        TERCET_TRY(replayed);
        const auto cold = cold_files ? take_in_cold_pages(disk, *cold_files, *order.cold,
                                                          replayed->cold_root, cold_base)
                                     : cold::SharedVersion();
        TERCET_TRY(cold);
        GuestSpec spec = successor_of(newest, last, *replayed);
        spec.origin = to_hex(sha256(replayed->state.view()));
        return Exported{spec, replayed->state, *cold};
      },
      lifetime_.guard([this, done, succession = asked.succession,
                       pin = pin_for_replay(store_, *range)](Result<Exported> exported) {
        if (!exported) return done({exported.error().message});
        TERCET_PROBE("archiver: replayed a guest");
        store(succession, std::move(*exported), pin, done);
      }));
}

void ReplayQueue::store(GuestId succession, Exported exported, std::shared_ptr<const void> pin,
                        const Done& done) {
  const uint64_t size = exported.state.size();
  if (!room_.take_if_free(exported.spec.tenant, size))
    return done({"its disk has no room for another state of this tenant's"});
  const std::string file = store_.draw_name("blob");
  offload(
      loop_, Lane::kBulk,
      [&disk = store_.disk(), key = store_.key(), file, state = std::move(exported.state)] {
        return write_blob(disk, key, file, state.view());
      },
      lifetime_.guard([this, done, succession, file, size, spec = std::move(exported.spec),
                       cold = exported.cold, pin = std::move(pin)](const Result<>& written) {
        if (!written) return done({written.error().message});
        StoredBlob blob{spec.origin, file, size, loop_.wall_time()};
        blob.succession = succession;
        if (cold) blob.cold = cold_.keep(succession, cold);
        store_.record(blob);
        store_.when_durable([done, spec] { done({.spec = spec}); });
      }));
}

}  // namespace tercet::archive
