#include "platform/faults/faults.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "platform/faults/cpu_denial.h"
#include "platform/faults/network_faults.h"

namespace tercet::net {
namespace {

constexpr size_t kMaxFaults = 256;

bool denies_cpu(FaultKind kind) { return kind == FaultKind::kCpu || kind == FaultKind::kPause; }
bool hits_network(FaultKind kind) { return kind == FaultKind::kDelay || kind == FaultKind::kCut; }

Result<> validate(const Fault& fault) {
  const auto within = [](Duration value, Duration most) { return value >= 0ns && value <= most; };
  if (fault.kind > FaultKind::kFailingSync) return fail("there is no such fault");
  if (!within(fault.duration, 24h)) return fail("a fault's duration must be from 0 to 24 hours");
  if (!within(fault.delay, 60s) || !within(fault.jitter, 60s)) {
    return fail("delay and jitter must be from 0 to 60 s");
  }
  if (fault.kind == FaultKind::kPause && fault.duration == 0ns) {
    return fail("a pause needs a duration, since a paused node cannot be asked to go on");
  }
  if (fault.kind == FaultKind::kCpu) {
    if (fault.percent < 1 || fault.percent > 99) return fail("deny from 1 to 99% of the CPU");
    if (fault.period < 1ms || fault.period > 10s) return fail("the period must be 1 ms to 10 s");
  }
  return {};
}

}  // namespace

struct Faults::Parts {
  struct Active {
    Fault fault;
    RealTime until;
  };

  explicit Parts(EventLoop& loop)
      : loop(loop),
        network_faults(loop),
        expiry(loop.make_timer([this] {
          const RealTime now = this->loop.now();
          remove_if([now](const Active& each) { return each.until <= now; });
        })),
        denial_start(loop.make_timer([this] { start_denial(); })) {}

  template <class Predicate>
  void remove_if(Predicate predicate) {
    {
      const std::lock_guard lock(mutex);
      std::erase_if(active, predicate);
    }
    apply();
  }

  void apply() {
    std::vector<Fault> network;
    RealTime next = RealTime::max();
    bool denying = false;
    for (const auto& [fault, until] : active) {
      if (hits_network(fault.kind)) network.push_back(fault);
      denying |= denies_cpu(fault.kind);
      next = std::min(next, until);
    }
    network_faults.set(std::move(network));
    if (!denying) denial.reset();
    expiry->set(next);
    any = !active.empty();
  }

  void start_denial() {
    for (const auto& [fault, until] : active) {
      if (fault.kind == FaultKind::kPause)
        denial.emplace(CpuDenial::Plan{fault.duration, {}, until});
      if (fault.kind == FaultKind::kCpu) {
        const Duration stopped = fault.period * fault.percent / 100;
        denial.emplace(CpuDenial::Plan{stopped, fault.period - stopped, until});
      }
    }
  }

  // Any thread.
  std::optional<Fault> find(FaultKind kind) {
    if (!any) return std::nullopt;
    const std::lock_guard lock(mutex);
    for (const Active& each : active) {
      if (each.fault.kind == kind) return each.fault;
    }
    return std::nullopt;
  }

  EventLoop& loop;
  NetworkFaults network_faults;
  std::optional<CpuDenial> denial;
  std::unique_ptr<Timer> expiry;
  std::unique_ptr<Timer> denial_start;

  std::mutex mutex;  // Only the loop changes `active`, so it reads without this.
  std::vector<Active> active;
  std::atomic<bool> any = false;
};

Faults::Faults(EventLoop& loop) : parts_(std::make_unique<Parts>(loop)) {}
Faults::~Faults() = default;

Result<> Faults::inject(Fault fault) {
  TERCET_TRY(validate(fault));
  if (parts_->active.size() >= kMaxFaults) return fail("too many faults: clear some first");
  parts_->remove_if([&](const Parts::Active& old) {
    if (denies_cpu(fault.kind)) return denies_cpu(old.fault.kind);
    return old.fault.kind == fault.kind && old.fault.peers == fault.peers;
  });

  const RealTime now = parts_->loop.now();
  if (denies_cpu(fault.kind)) parts_->denial_start->set(now);
  const RealTime until = fault.duration > 0ns ? now + fault.duration : RealTime::max();
  {
    const std::lock_guard lock(parts_->mutex);
    parts_->active.push_back({std::move(fault), until});
  }
  parts_->apply();
  return {};
}

void Faults::clear(FaultKind kind) {
  parts_->remove_if([kind](const Parts::Active& each) { return each.fault.kind == kind; });
}

void Faults::clear_all() {
  parts_->remove_if([](const Parts::Active&) { return true; });
}

std::vector<Fault> Faults::active() const {
  std::vector<Fault> faults;
  for (const Parts::Active& each : parts_->active) faults.push_back(each.fault);
  return faults;
}

Result<> Faults::before_write() const {
  if (parts_->find(FaultKind::kFullDisk)) return fail("no space left on device (injected)");
  return {};
}

Result<> Faults::before_sync() const {
  if (const std::optional<Fault> slow = parts_->find(FaultKind::kSlowDisk)) {
    thread_local std::minstd_rand random{std::random_device{}()};
    std::this_thread::sleep_for(draw_delay(*slow, random));
  }
  if (parts_->find(FaultKind::kFailingSync)) return fail("input/output error (injected)");
  return {};
}

std::unique_ptr<Stream> Faults::afflict(std::string peer,
                                        std::function<std::unique_ptr<Stream>()> dial) {
  return parts_->network_faults.afflict(std::move(peer), std::move(dial));
}

std::unique_ptr<Stream> Faults::afflict(std::string peer, std::unique_ptr<Stream> accepted,
                                        Bytes unread) {
  return parts_->network_faults.afflict(std::move(peer), std::move(accepted), std::move(unread));
}

}  // namespace tercet::net
