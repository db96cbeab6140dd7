#include "guest/lifecycle/format5_finishing.h"

#include <algorithm>

namespace tercet::replica {
namespace {

// A program that was kept only by its calls is not refused for a timer that fires just at the
// limit.
constexpr Duration kTimeToComeToRest = 1s;

const Supervisor::Order& order_of(const Format5Finishing& finishing) {
  TERCET_CHECK(finishing.supervisor.is_finishing());
  return *finishing.supervisor.plain().order;
}

bool is_of_a_halted_guest(const Format5Finishing& finishing) {
  return finishing.supervisor.process().phase() == guest::Phase::kHalted;
}

bool is_late(const Format5Finishing& finishing) {
  return finishing.supervisor.process().now() >= order_of(finishing).until;
}

const guest::UnmarkedWork& unmarked_work(const Format5Finishing& finishing) {
  return finishing.supervisor.process().marks().unmarked_work;
}

// A call that is still open at the limit is left to the new program.
bool has_finished_known_work(const Format5Finishing& finishing) {
  return finishing.supervisor.is_at_rest() && !finishing.has_open_requests &&
         (!finishing.awaits_calls || is_late(finishing));
}

std::string explain_unmarked_work(Duration limit) {
  return fmt::format(
      "the old program did not finish within {} s: a goroutine, timeout or call that it began "
      "while serving has yet to end. --time-limit gives it longer, and --discard-memory then gives "
      "it up",
      to_milliseconds(limit) / 1000);
}

// Or else there is nothing to wait for.
bool has_finished(const Format5Finishing& finishing) {
  const Supervisor::Order& order = order_of(finishing);
  if (order.upgrade.force || order.terms().keeps_running || is_of_a_halted_guest(finishing) ||
      !finishing.vetoed.empty()) {
    return true;
  }
  if (finishing.drains) return finishing.supervisor.is_at_rest();
  return has_finished_known_work(finishing) &&
         (!unmarked_work(finishing).may_exist() ||
          (order.terms().discards_memory && is_late(finishing)));
}

}  // namespace

VirtualTime Format5Finishing::end() const {
  const Supervisor::Order& order = order_of(*this);
  const bool may_rest = !has_open_requests && (awaits_calls || unmarked_work(*this).may_exist());
  return order.until + (may_rest ? kTimeToComeToRest : 0s);
}

VirtualTime Format5Finishing::next_step(VirtualTime next) const {
  const Supervisor::Order& order = order_of(*this);
  const VirtualTime now = supervisor.process().now();
  const VirtualTime limit = now < order.until ? order.until : end();
  const bool is_due = is_over() || must_ask_about_work();
  return std::max({now, order.from, is_due ? now : std::min(next, limit)});
}

bool Format5Finishing::is_over() const {
  return has_finished(*this) || supervisor.process().now() >= end() ||
         (is_late(*this) && has_finished_known_work(*this) && !must_ask_about_work());
}

bool Format5Finishing::must_ask_about_work() const {
  return unmarked_work(*this).must_ask() && has_finished_known_work(*this);
}

std::string Format5Finishing::refusal() const {
  const Supervisor::Order& order = order_of(*this);
  if (!vetoed.empty() || order.upgrade.force) return vetoed;
  if (is_of_a_halted_guest(*this)) return explain_halted(order.terms());
  if (has_finished(*this)) return "";
  const Duration limit = order.limit_or(Supervisor::kFinishLimit);
  std::string why = has_finished_known_work(*this) ? explain_unmarked_work(limit)
                                                   : explain_late_finish(has_open_requests, limit);
  if (order.upgrade.to.calls.value.overlap && supervisor.process().marks().is_exclusive)
    why += ". It cannot overlap, since it holds a lock across calls, or has a job that may pay";
  return why;
}

}  // namespace tercet::replica
