#include "host/core/disk_watch.h"

#include <utility>

#include "common/base/probe.h"

namespace tercet::host {
namespace {

constexpr Duration kLookPeriod = 200ms;
// A write that hangs is noticed after 0.8 to 1 s, which leaves half of the longest pause.
constexpr unsigned kLooksToHang = 5;
constexpr unsigned kIdleLooksToProbe = 5;

// A disk that fails does not hang, and stops its host at the first write that matters.
void sync_a_byte(Disk& disk) {
  const auto file = disk.open("pulse");
  if (file && (*file)->write(0, "\n")) std::ignore = (*file)->sync();
}

}  // namespace

DiskWatch::DiskWatch(Loop& loop, Disk& disk, const GroupLog& log, OnChange on_change)
    : loop_(loop),
      disk_(disk),
      log_(log),
      on_change_(std::move(on_change)),
      timer_(loop.make_timer([this] { look(); })) {
  timer_->set(loop.now() + kLookPeriod);
}

void DiskWatch::look() {
  timer_->set(loop_.now() + kLookPeriod);
  const uint64_t done = log_.syncs() - log_.is_syncing() + probes_done_;
  if (std::exchange(syncs_done_, done) != done) {
    if (looks_waited_ < kLooksToHang) judge(false);
    looks_waited_ = looks_idle_ = 0;
  }
  if (probing_ || log_.is_syncing()) {
    if (++looks_waited_ >= kLooksToHang) judge(true);
  } else if (hangs_ || ++looks_idle_ >= kIdleLooksToProbe) {
    probe();
  }
}

void DiskWatch::probe() {
  probing_ = true;
  loop_.offload(
      Lane::kLog, [&disk = disk_] { sync_a_byte(disk); }, lifetime_.guard([this] {
        probing_ = false;
        ++probes_done_;
      }));
}

void DiskWatch::judge(bool hangs) {
  if (std::exchange(hangs_, hangs) == hangs) return;
  if (hangs) TERCET_PROBE("host: its disk hangs");
  on_change_(hangs);
}

}  // namespace tercet::host
