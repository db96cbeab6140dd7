#include "cluster/membership/record_checks.h"

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/model/seat_change.h"

namespace tercet::cluster {
namespace {

// Well inside the bound on the gap between replicas.
constexpr Duration kMaxTiming = 500ms;

Result<> check_rates(const Revision& revision) {
  if (revision.mips == 0 || revision.memory_mib == 0 || revision.rate_limit == 0 ||
      revision.bandwidth_mib == 0) {
    return fail("--mips, --memory-mib, --rate-limit and --bandwidth-mib must each be at least 1");
  }
  return revision.calls.value.check();
}

ptrdiff_t seats_on(const Assignment& assignment, const HostId& host) {
  return std::ranges::count(assignment.seats, host, &Member::host);
}

bool has_sound_zone_mates(const Assignment& assignment) {
  const std::vector<HostId>& mates = assignment.zone_mates;
  const auto is_one_seat = [&](const HostId& mate) {
    return seats_on(assignment, mate) > 0 && std::ranges::count(mates, mate) == 1;
  };
  return mates.size() != 1 && std::ranges::all_of(mates, is_one_seat) &&
         can_save(assignment, [](const Member&) { return true; });
}

bool has_a_sound_change(const Assignment& assignment) {
  const std::optional<Learner>& extra = assignment.extra();
  const std::vector<Member> members = assignment.members();
  for (const Member& member : members) {
    if (std::ranges::count(members, member.host, &Member::host) > 1) return false;
  }
  if (assignment.reserve && assignment.has_four_seats()) return false;
  if (assignment.learner && seats_on(assignment, extra->replaces) == 0) return false;
  if (assignment.standby && (assignment.learner || assignment.seats.size() != kSeats)) return false;
  if (assignment.retiring &&
      (extra || !assignment.has_four_seats() || seats_on(assignment, *assignment.retiring) == 0))
    return false;
  return !pending_change(assignment) || has_sound_zone_mates(with_change_made(assignment));
}

}  // namespace

Result<> check_timing(const Timing& timing) {
  const auto check = [](const char* name, Duration duration, Duration least,
                        Duration most = kMaxTiming) -> Result<> {
    if (duration >= least && duration <= most) return {};
    return fail("the {} must be from {} to {} ms", name, to_milliseconds(least),
                to_milliseconds(most));
  };
  TERCET_TRY(check("tick", timing.tick, 1ms));
  if (timing.tick % 1ms != 0ns) return fail("the tick must be whole milliseconds");
  TERCET_TRY(check("delay", timing.delay, 0ns));
  if (timing.deadline < 1ms || timing.deadline > 4 * kMaxTiming) {
    return fail("the deadline must be from 1 to {} ms", to_milliseconds(4 * kMaxTiming));
  }
  if (timing.slip_burst > 100'000) return fail("the burst of slips must be at most 100,000");
  if (timing.slip_refill < 1s || timing.slip_refill > 24h) {
    return fail("the refill of slips must be from a second to a day");
  }
  return check("grace", timing.grace, 0ns, 2 * kMaxTiming);  // Offers need two ticks of it.
}

Result<> check_runnable(const GuestSpec& spec) {
  TERCET_TRY(check_timing(spec.timing));
  if (spec.first_revision) TERCET_TRY(check_rates(*spec.first_revision));
  if (spec.upgrade) TERCET_TRY(check_rates(spec.upgrade->to));
  return check_rates(revision_of(spec));
}

Result<GuestRecord> join_spec(GuestRecord record, const Store::Item& stored_spec,
                              GuestCheck check) {
  std::optional<GuestSpec> spec = spec_named(record.spec_checksum, stored_spec.value);
  if (!spec) return fail("{} does not hold the settings that it names", stored_spec.key);
  record.spec = std::move(*spec);
  TERCET_TRY(check(keys::last_part_of(stored_spec.key), record));
  return record;
}

Result<> check_spec_of(const std::string& name, const GuestRecord& record) {
  if (record.spec.name != name) return fail("it holds the settings of another guest");
  return check_runnable(record.spec);
}

Result<> check_guest(const std::string& name, const GuestRecord& record) {
  const Assignment& assignment = record.assignment;
  TERCET_TRY(check_spec_of(name, record));
  if (!record.spec.timing.can_have_seats(assignment.seats.size())) {
    return fail("it has {} seats, and needs {}", assignment.seats.size(),
                record.spec.timing.seats());
  }
  for (const Member& seat : assignment.seats) {
    if (seats_on(assignment, seat.host) > 1) return fail("it has two seats on {}", seat.host);
  }
  for (const HostId& host : assignment.forgotten) {
    if (seats_on(assignment, host) == 0) return fail("its forgotten seat {} is no seat", host);
  }
  if (!has_sound_zone_mates(assignment)) return fail("its zone mates do not fit its seats");
  return {};
}

Reading<GuestRecord> read_guest(const Mirror& mirror, const std::string& name) {
  const Store::Item item = mirror.get(keys::kGuests + name);
  const Store::Item stored_spec = mirror.get(keys::kSpecs + name);
  if (!item.value && !stored_spec.value) return {};
  if (!item.value) return Reading<GuestRecord>(fail("it is gone, but its settings are there"));
  const auto join = [&](GuestRecord record) {
    return join_spec(std::move(record), stored_spec, check_guest);
  };
  return Reading<GuestRecord>(parse_record<GuestRecord>(*item.value).and_then(join));
}

Result<NodeRecord> parse_node(Role role, ByteView value) {
  const auto common_part = [](const NodeRecord& record) { return record; };
  if (role == Role::kHost) return parse_record<HostRecord>(value).map(common_part);
  if (role == Role::kGateway) return parse_record<GatewayRecord>(value).map(common_part);
  if (role == Role::kController) return parse_record<ControllerRecord>(value).map(common_part);
  return parse_record<NodeRecord>(value);
}

std::vector<HostId> drop_unsound_extras(Assignment& assignment) {
  if (has_a_sound_change(assignment)) return {};
  assignment.retiring.reset();
  assignment.next_zone_mates = assignment.zone_mates;
  std::vector<HostId> dropped;
  for (std::optional<Learner>* each :
       {&assignment.learner, &assignment.standby, &assignment.reserve}) {
    if (const auto gone = std::exchange(*each, std::nullopt)) dropped.push_back(gone->member.host);
  }
  return dropped;
}

}  // namespace tercet::cluster
