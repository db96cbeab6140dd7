#include "gateway/requests/pending_requests.h"

#include <algorithm>
#include <span>

#include "common/base/codec.h"
#include "common/exchange/batch_places.h"
#include "common/model/token_mark.h"

namespace tercet::gateway {
namespace {

constexpr size_t kFullBatchBytes = 2 << 20;
// The rest of a batch's places are kept for the results of calls, and for dismissals.
constexpr size_t kMaxBatchClients = kMaxBatchInputs / 2;
constexpr size_t kMaxBatchDismissals = kMaxBatchInputs / 4;
constexpr size_t kMaxReserve = 64 << 10;
constexpr size_t kMaxUnsealedLargeBytes = 3 * kMaxLargeMessage;

}  // namespace

void PendingRequests::Batch::enter(Client client, size_t offset) {
  since = clients.empty() ? client.arrived : std::min(since, client.arrived);
  acknowledges |= client.await == Await::kSaved;
  client.offset = offset;
  client.size = inputs.size() - offset;
  clients.push_back(std::move(client));
  ++waiting;
}

void PendingRequests::Batch::copy(Client client, ByteView from) {
  const size_t offset = inputs.size();
  inputs.append(from.substr(client.offset, client.size));
  enter(std::move(client), offset);
}

// Not by time. The kernel gives all that waits in a socket the time of the newest, so that order
// would show the guest how soon the loop had read.
void PendingRequests::Batch::sort(RealTime tick) {
  std::ranges::sort(clients, {}, [](const Client& client) {
    return std::pair(client.connection, client.offset);
  });
  const auto in_time = [tick](const Client& client) { return client.arrived < tick; };
  if (!std::ranges::is_partitioned(clients, in_time))
    std::stable_partition(clients.begin(), clients.end(), in_time);
  if (std::ranges::is_sorted(clients, {}, &Client::offset)) return;
  Bytes sorted;
  sorted.reserve(inputs.size());
  for (Client& client : clients) {
    sorted.append(inputs, std::exchange(client.offset, sorted.size()), client.size);
  }
  inputs = std::move(sorted);
}

PendingRequests::Batch PendingRequests::Batch::split_off(RealTime tick) {
  Batch later;
  const auto first = std::ranges::partition_point(
      clients, [tick](const Client& client) { return client.arrived < tick; });
  if (first == clients.end()) return later;
  const size_t kept_bytes = first->offset;
  later.inputs.reserve(std::min(kMaxReserve, inputs.capacity()));
  later.clients.reserve(clients.capacity());
  for (Client& client : std::span(first, clients.end())) later.copy(std::move(client), inputs);
  inputs.resize(kept_bytes);
  clients.erase(first, clients.end());
  waiting = clients.size();
  acknowledges = std::ranges::count(clients, Await::kSaved, &Client::await) > 0;
  return later;
}

bool PendingRequests::Batch::has_clients_in_place(ByteView sealed) const {
  BatchPlaces places(sealed);
  for (const Client& client : clients) {
    const BatchPlaces::Occupant occupant = places.next();
    if (client.respond && occupant != BatchPlaces::Occupant{true, client.offset, client.size})
      return false;
  }
  return true;
}

void PendingRequests::add(const ClientInput& input, Await await, Respond respond, Arrival arrival) {
  has_had_siblings_ |= arrival.token == kSiblingToken;
  Client client{std::move(respond), acknowledging_ ? await : Await::kReply,
                arrival.time,       arrival.connection,
                arrival.token,      arrival.request};
  if (is_large(input.request.body.size())) [[unlikely]]
    return large_.push_back({std::move(client), InputCutter(input)});
  if (unsealed_.empty() || unsealed_.back().inputs.size() >= kFullBatchBytes ||
      unsealed_.back().clients.size() == kMaxBatchClients) {
    unsealed_.emplace_back();
    unsealed_.back().inputs.reserve(usual_bytes_);
    unsealed_.back().clients.reserve(usual_clients_);
  }
  Batch& batch = unsealed_.back();
  const size_t offset = batch.inputs.size();
  encode_to(batch.inputs, Input(input));
  batch.enter(std::move(client), offset);
}

bool PendingRequests::has_room_for_large(size_t bytes) const {
  for (const LargeRequest& each : large_) bytes += each.cutter.size();
  return bytes <= kMaxUnsealedLargeBytes;
}

Bytes PendingRequests::cut_large(size_t most, RealTime tick) {
  TERCET_CHECK(has_large_for(tick));
  return large_.front().cutter.cut(most);
}

void PendingRequests::prepend_piece(Batch& batch, ByteView piece) {
  batch.inputs.insert(0, piece);
  for (Client& client : batch.clients) client.offset += piece.size();
  if (first_whole_place(piece) == 0) return;
  if (large_.empty() || !large_.front().cutter.has_ended()) {
    // It ends a call's result, whose place has no client.
    batch.clients.insert(batch.clients.begin(), Client{.await = Await::kReply});
    return;
  }
  batch.enter(std::move(large_.front().client), batch.inputs.size());
  batch.clients.back().offset = 0;
  std::rotate(batch.clients.begin(), batch.clients.end() - 1, batch.clients.end());
  large_.erase(large_.begin());
}

size_t PendingRequests::refuse_large_if(const std::function<bool(const LargeRequest&)>& is_refused,
                                        ByteView reason) {
  if (std::ranges::none_of(large_, is_refused)) return 0;
  Batch refused;
  for (LargeRequest& each : std::exchange(large_, {})) {
    if (is_refused(each)) {
      refused.clients.push_back(std::move(each.client));
    } else {
      large_.push_back(std::move(each));
    }
  }
  const size_t count = refused.clients.size();
  answer_all(std::move(refused), {.verdict = Verdict::kUnavailable, .reason = reason});
  return count;
}

void PendingRequests::answer_all(Batch batch, const Answer& answer) {
  for (const Client& client : batch.clients) {
    if (!client.respond) continue;
    usage_.count(answer, 1 + client.joined);
    client.respond(answer);
  }
}

void PendingRequests::refuse_unsealed(RealTime arrived_before, ByteView reason,
                                      RealTime spared_from) {
  // While pieces are being sealed, a large request only waits for its turn.
  if (!large_.empty() && last_piece_at_ < arrived_before) {
    refuse_large_if([&](const LargeRequest& each) { return each.client.arrived < arrived_before; },
                    reason);
  }
  while (!unsealed_.empty() && unsealed_.front().since < arrived_before) {
    Batch batch = std::move(unsealed_.front());
    unsealed_.pop_front();
    batch.sort(spared_from);
    if (Batch later = batch.split_off(spared_from); !later.clients.empty())
      unsealed_.push_front(std::move(later));
    answer_all(std::move(batch), {.verdict = Verdict::kUnavailable, .reason = reason});
  }
}

size_t PendingRequests::refuse_unsealed_keys(const std::function<bool(ByteView)>& is_refused,
                                             ByteView reason) {
  const size_t large = refuse_large_if(
      [&](const LargeRequest& each) { return is_refused(each.cutter.request().key); }, reason);
  return large +
         refuse_unsealed_if(
             [&](const Batch& batch, const Client& client) {
               const Input input =
                   decode<Input>(ByteView(batch.inputs).substr(client.offset, client.size)).value();
               return is_refused(std::get<ClientInput>(input).key);
             },
             reason);
}

void PendingRequests::withdraw(const Withdrawal& withdrawal) {
  refuse_large_if(
      [&](const LargeRequest& each) { return withdrawal.covers(each.client.arrival()); },
      kClientHasGone);
  refuse_unsealed_if(
      [&](const Batch&, const Client& client) { return withdrawal.covers(client.arrival()); },
      kClientHasGone);
}

size_t PendingRequests::refuse_unsealed_if(
    const std::function<bool(const Batch&, const Client&)>& is_refused, ByteView reason) {
  Batch refused;
  for (auto batch = unsealed_.begin(); batch != unsealed_.end();) {
    const auto is_to_go = [&](const Client& client) { return is_refused(*batch, client); };
    if (std::ranges::none_of(batch->clients, is_to_go)) {
      ++batch;
      continue;
    }
    Batch kept;
    for (Client& client : batch->clients) {
      if (is_to_go(client)) {
        refused.clients.push_back(std::move(client));
      } else {
        kept.copy(std::move(client), batch->inputs);
      }
    }
    *batch = std::move(kept);
    batch = batch->clients.empty() ? unsealed_.erase(batch) : std::next(batch);
  }
  const size_t count = refused.clients.size();
  answer_all(std::move(refused), {.verdict = Verdict::kUnavailable, .reason = reason});
  return count;
}

void PendingRequests::give_up_unsealed(
    const std::function<void(const ClientInput&, Await, Respond, Arrival)>& take) {
  for (Batch& batch : std::exchange(unsealed_, {})) {
    for (Client& client : batch.clients) {
      const Input input =
          decode<Input>(ByteView(batch.inputs).substr(client.offset, client.size)).value();
      take(std::get<ClientInput>(input), client.await, std::move(client.respond), client.arrival());
    }
  }
  for (auto& [client, cutter] : std::exchange(large_, {})) {
    take(cutter.request(), client.await, std::move(client.respond), client.arrival());
  }
}

protocol::Sequencer::Inputs PendingRequests::take_batch(RealTime tick, ByteView results,
                                                        size_t result_count, ByteView piece) {
  if (unsealed_.empty()) unsealed_.emplace_back();
  unsealed_.front().sort(tick);
  if (Batch later = unsealed_.front().split_off(tick); !later.clients.empty()) {
    unsealed_.insert(unsealed_.begin() + 1, std::move(later));
  }
  Batch& batch = unsealed_.front();
  batch.inputs += results;
  usual_bytes_ = std::min(kMaxReserve, batch.inputs.size() * 5 / 4);
  usual_clients_ = batch.clients.size() * 5 / 4;
  if (!piece.empty()) {
    prepend_piece(batch, piece);
    last_piece_at_ = tick;
  }
  return {SharedBytes(std::move(batch.inputs)), batch.clients.size() + result_count,
          batch.acknowledges};
}

void PendingRequests::sealed_as(const protocol::Entry& entry, RealTime now) {
  // A reply goes to whoever has its place. If that may be a stranger, nobody gets one.
  Batch misplaced;
  if (!unsealed_.front().has_clients_in_place(entry.inputs.view())) [[unlikely]] {
    std::swap(misplaced, unsealed_.front());
    has_acknowledged_ = true;
  }
  Batch& batch = sealed_.emplace_back(std::move(unsealed_.front()));
  unsealed_.pop_front();
  batch.id = entry.id();
  batch.anchor = entry.anchor;
  batch.since = now;
  batch.sealed_inputs = entry.inputs;
  last_sealed_ = entry.index;
  if (batch.acknowledges) unacknowledged_.push_back(entry.index);
  if (std::exchange(does_next_batch_dismiss_earlier_, false)) last_dismissing_ = entry.index;
  if (!std::exchange(is_next_batch_dismissed_, false) && !acknowledging_)
    note_unacknowledged(batch);
  drop_answered();
  answer_all(std::move(misplaced),
             {.verdict = Verdict::kUnknown, .reason = "the gateway has lost track of the request"});
}

void PendingRequests::note_overdue(RealTime sealed_before) {
  if (sealed_.empty() || sealed_.front().since >= sealed_before) return;
  auto batch = std::ranges::upper_bound(sealed_, last_overdue_, {},
                                        [](const Batch& each) { return each.id.index; });
  for (; batch != sealed_.end() && batch->since < sealed_before; ++batch) {
    last_overdue_ = batch->id.index;
    const SharedBytes inputs = std::exchange(batch->sealed_inputs, {});
    for (size_t place = 0; place < batch->clients.size(); ++place) {
      const Client& client = batch->clients[place];
      if (!client.respond || client.size == 0) continue;
      overdue_.add(input_id(last_overdue_, place), inputs.view().substr(client.offset, client.size),
                   client.await);
    }
  }
}

bool PendingRequests::join_original(const ClientInput& input, Await await, Respond& respond) {
  if (is_large(input.request.body.size())) return false;
  const std::optional<InputId> original = overdue_.find(input, await);
  if (!original) return false;
  Client& client = find(batch_of(*original))->clients[place_of(*original)];
  if (!client.respond || client.joined == kMaxJoined) return false;
  ++client.joined;
  client.respond = join_retry(std::move(client.respond), std::move(respond));
  return true;
}

const PendingRequests::Batch* PendingRequests::find(Index batch) const {
  const auto found =
      std::ranges::lower_bound(sealed_, batch, {}, [](const Batch& each) { return each.id.index; });
  return found != sealed_.end() && found->id.index == batch ? &*found : nullptr;
}

bool PendingRequests::awaits_reply(InputId input) const {
  const Batch* batch = find(batch_of(input));
  if (!batch || place_of(input) >= batch->clients.size()) return false;
  const Client& client = batch->clients[place_of(input)];
  return client.respond && !client.has_reply;
}

bool PendingRequests::is_from_sibling(InputId input) const {
  const Batch* batch = has_had_siblings_ ? find(batch_of(input)) : nullptr;
  return batch && batch->clients[place_of(input)].token == kSiblingToken;
}

InputId PendingRequests::first_awaited() const {
  return input_id(sealed_.empty() ? last_sealed_ + 1 : sealed_.front().id.index, 0);
}

bool PendingRequests::note_reply(const Output& reply) {
  Client& client = find(batch_of(reply.id))->clients[place_of(reply.id)];
  client.has_reply = true;
  return client.await == Await::kReply;
}

std::optional<PendingRequests::Waiter> PendingRequests::take(InputId input) {
  Batch* batch = find(batch_of(input));
  if (!batch) return std::nullopt;
  Client& client = batch->clients[place_of(input)];
  Waiter asker{std::exchange(client.respond, nullptr), client.arrived, 1u + client.joined};
  --batch->waiting;
  drop_answered();
  return asker;
}

std::optional<VirtualTime> PendingRequests::first_to_acknowledge_after(Index batch) const {
  const auto first = std::ranges::upper_bound(unacknowledged_, batch);
  if (first == unacknowledged_.end()) return std::nullopt;
  return find(*first)->anchor;
}

Index PendingRequests::last_to_acknowledge_before(VirtualTime anchor) const {
  const auto end = std::ranges::partition_point(
      unacknowledged_, [&](Index batch) { return find(batch)->anchor < anchor; });
  return end == unacknowledged_.begin() ? 0 : *std::prev(end);
}

bool PendingRequests::acknowledge_next(
    Index saved, RealTime leave_at, const std::function<void(const trace::Acknowledged&)>& trace) {
  if (unacknowledged_.front() > saved) return false;
  Batch& batch = *find(unacknowledged_.front());
  unacknowledged_.pop_front();
  for (size_t place = 0; place < batch.clients.size(); ++place) {
    Client& client = batch.clients[place];
    if (client.await != Await::kSaved) continue;
    trace({batch.id, input_id(batch.id.index, place)});
    --batch.waiting;
    has_acknowledged_ = true;
    const Answer answer{.verdict = Verdict::kSaved, .leave_at = leave_at};
    usage_.count(answer, 1 + client.joined);
    std::exchange(client.respond, nullptr)(answer);
  }
  drop_answered();
  return true;
}

void PendingRequests::stop_acknowledging() {
  if (!std::exchange(acknowledging_, false)) return;
  const auto await_replies = [](Batch& batch) {
    for (Client& client : batch.clients) {
      if (!client.has_reply) client.await = Await::kReply;
    }
    batch.acknowledges = std::ranges::count(batch.clients, Await::kSaved, &Client::await) > 0;
  };
  for (Batch& batch : unsealed_) await_replies(batch);
  for (LargeRequest& each : large_) each.client.await = Await::kReply;
  for (const Index index : unacknowledged_) await_replies(*find(index));
  std::erase_if(unacknowledged_, [&](Index index) { return !find(index)->acknowledges; });
  for (const Batch& batch : sealed_) note_unacknowledged(batch);
}

void PendingRequests::note_unacknowledged(const Batch& batch) {
  if (batch.id.index <= last_spared_) return;
  for (size_t place = 0; place < batch.clients.size(); ++place) {
    const Client& client = batch.clients[place];
    if (client.respond && !client.has_reply) to_dismiss_.push_back(input_id(batch.id.index, place));
  }
}

size_t PendingRequests::take_dismissals(Bytes& inputs) {
  size_t count = 0;
  for (; !to_dismiss_.empty() && count < kMaxBatchDismissals; to_dismiss_.pop_front(), ++count) {
    encode_to(inputs, Input(Dismissal{to_dismiss_.front()}));
  }
  encode_to(inputs, Input(Dismissal{Dismissal::kWholeBatch}));
  is_next_batch_dismissed_ = true;
  does_next_batch_dismiss_earlier_ = count > 0;
  return count + 1;
}

bool PendingRequests::spare_for_backup(Index snapshot) {
  if (has_dismissals() || last_dismissing_ >= snapshot) return false;
  last_spared_ = last_sealed_;
  has_acknowledged_ |= !sealed_.empty();
  return true;
}

std::optional<RealTime> PendingRequests::oldest_sealed() const {
  return sealed_.empty() ? std::nullopt : std::optional(sealed_.front().since);
}

std::vector<ClaimedReplies::Claimant> PendingRequests::take_claimants(
    const protocol::Sequencer& sequencer, Duration timeout) {
  std::vector<ClaimedReplies::Claimant> taken;
  for (Batch& batch : sealed_) {
    const bool is_saved = batch.id.index <= sequencer.commit_index();
    if (!is_saved && !claims_unsaved_inputs(sequencer.format())) break;
    for (size_t place = 0; place < batch.clients.size(); ++place) {
      Client& client = batch.clients[place];
      if (!client.respond || client.token == kSiblingToken) continue;
      taken.push_back({input_id(batch.id.index, place), batch.since + timeout,
                       std::exchange(client.respond, nullptr)});
      --batch.waiting;
      if (is_saved || client.size == 0) continue;
      const SharedBytes& inputs = sequencer.log()[batch.id.index].inputs;
      taken.back().unsaved = {inputs.slice(inputs.view().substr(client.offset, client.size)),
                              client.await, client.arrival()};
    }
  }
  has_acknowledged_ |= !taken.empty();
  return taken;
}

void PendingRequests::abandon_sealed(RealTime sealed_before, ByteView reason) {
  while (!sealed_.empty() && sealed_.front().since < sealed_before) {
    Batch batch = std::move(sealed_.front());
    sealed_.pop_front();
    if (!unacknowledged_.empty() && unacknowledged_.front() == batch.id.index) {
      unacknowledged_.pop_front();
    }
    drop_answered();
    has_acknowledged_ = true;
    answer_all(std::move(batch), {.verdict = Verdict::kUnknown, .reason = reason});
  }
}

void PendingRequests::drop_answered() {
  while (!sealed_.empty() && sealed_.front().waiting == 0) sealed_.pop_front();
  overdue_.forget_before(first_awaited());
  while (!to_dismiss_.empty() && to_dismiss_.front() < first_awaited()) to_dismiss_.pop_front();
}

}  // namespace tercet::gateway
