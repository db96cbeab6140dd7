#include "guest/work/stored_call_sender.h"

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/exchange/unsent_call.h"
#include "guest/files/stored_call.h"
#include "guest/process/message_rules.h"

namespace tercet::replica {
namespace {

using files::AgendaEntry;
using files::AgendaQueue;
using files::StoredCall;
using files::StoredCallRecord;

// Only a store that was copied from another guest has a sent call that this one does not await. It
// is found this long after its timeout.
constexpr Duration kSentCallRecheck = 1min;
constexpr Response kSentByAnother{
    .body = "the outcome is unknown: the call was sent by the guest that this store came from"};

// One byte more than the room shows that the body is cut.
Bytes encode_within(const Response& result, size_t room) {
  const ByteView headers = result.status == 0 ? result.headers : result.headers.substr(0, room);
  return encode(Response{result.status, headers, result.body.substr(0, room + 1)});
}

}  // namespace

StoredCallSender::StoredCallSender(std::deque<Sent> sent, std::deque<Ended> ended)
    : sent_(std::move(sent)), ended_(std::move(ended)) {
  for (const Sent& each : sent_) room_ += each.room;
  for (const Ended& each : ended_) room_ += each.sent.room;
}

bool StoredCallSender::are_valid(const std::deque<Sent>& sent, const std::deque<Ended>& ended) {
  const auto is_valid = [](const Sent& each) {
    return each.id.size() <= files::Agenda::kMaxName && each.room <= StoredCall::kLargestRoom;
  };
  return sent.size() + ended.size() <= OpenCalls::kMaxCalls &&
         std::ranges::adjacent_find(sent, std::greater_equal(), &Sent::call) == sent.end() &&
         std::ranges::all_of(sent, is_valid) && std::ranges::all_of(ended, [&](const Ended& each) {
           return is_valid(each.sent) && decode<Response>(each.result);
         });
}

std::deque<StoredCallSender::Sent>::const_iterator StoredCallSender::find(uint64_t call) const {
  const auto found = std::ranges::lower_bound(sent_, call, {}, &Sent::call);
  return found != sent_.end() && found->call == call ? found : sent_.end();
}

bool StoredCallSender::take_result(uint64_t call, const Response& result) {
  const auto found = find(call);
  if (found == sent_.end()) return false;
  ended_.push_back({*found, encode_within(result, found->room)});
  sent_.erase(found);
  return true;
}

// The last quarter of the limit is left to plain calls, which fail where these only wait.
VirtualTime StoredCallSender::next_call(const guest::Process& process, const OpenCalls& calls,
                                        const OpenCalls::Limits& limits) const {
  const VirtualTime due = process.next_stored_call();
  if (due == kNever || !ended_.empty() || calls.reaches(limits.nearly_full) ||
      room_ >= limits.most.bytes)
    return kNever;
  return std::max(due, paused_until_);
}

bool StoredCallSender::note_change(const guest::Process& process, bool has_changed) {
  paused_until_ = has_changed ? VirtualTime{} : process.now() + 1s;
  return has_changed;
}

void StoredCallSender::store_result(guest::Process& process, uint64_t restored_at) {
  const auto& [sent, encoded] = ended_.front();
  const Response result = decode<Response>(encoded).value();
  const files::Outcome<> changed = process.change_agenda([&, &id = sent.id](files::Agenda& agenda) {
    // The file is the tenant's, who may have replaced it.
    const std::optional<AgendaEntry> entry = agenda.find(AgendaQueue::kCalls, id);
    const auto record = entry ? StoredCallRecord::parse(entry->payload) : std::nullopt;
    if (!record) return;
    const bool is_inherited = entry->progress.created < restored_at;
    agenda.end_call(*entry, record->call.timer_payload(is_inherited ? in_doubt(result) : result),
                    process.calendar_time());
  });
  if (!note_change(process, changed.has_value())) return;
  TERCET_PROBE("replica: made a stored call's result a timer");
  room_ -= sent.room;
  ended_.pop_front();
}

std::optional<Bytes> StoredCallSender::begin_call(guest::Process& process, uint64_t number) {
  TERCET_CHECK(ended_.empty());  // Or their calls would look as if nobody awaited them.
  const uint64_t now = process.calendar_time();
  std::optional<Bytes> call;
  Sent sent{number};
  bool was_due = false;
  const files::Outcome<> changed = process.change_agenda([&](files::Agenda& agenda) {
    const std::optional<AgendaEntry> entry = agenda.first_due_by(AgendaQueue::kCalls, now);
    if (!entry) return;
    was_due = true;
    std::optional<StoredCallRecord> record = StoredCallRecord::parse(entry->payload);
    if (!record ||
        (record->sent_as == 0 && !guest::can_be_sent({record->call.timeout, record->call.request})))
      return agenda.erase(*entry);  // No commit has written that.
    if (record->sent_as == 0) {
      call = encode(Call{record->call.timeout, std::exchange(record->call.request, {})});
      sent = {record->sent_as = number, entry->name, static_cast<uint32_t>(record->call.room)};
    } else if (const auto open = find(record->sent_as);
               open == sent_.end() || open->id != entry->name) {
      return agenda.end_call(*entry, record->call.timer_payload(kSentByAnother), now);
    }
    AgendaEntry later{entry->queue, entry->name, entry->progress, record->encode()};
    later.progress.due = now + (record->call.timeout + kSentCallRecheck).count();
    agenda.erase(*entry);
    agenda.insert(later);
  });
  if (!note_change(process, changed && was_due) || !call) return std::nullopt;
  TERCET_CHECK(sent_.empty() || sent_.back().call < number);
  room_ += sent.room;
  sent_.push_back(std::move(sent));
  return call;
}

}  // namespace tercet::replica
