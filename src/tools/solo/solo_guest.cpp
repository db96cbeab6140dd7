#include "tools/solo/solo_guest.h"

#include "common/base/codec.h"

namespace tercet::solo {
namespace {

using gateway::Verdict;

constexpr Duration kTick = 250us;
constexpr Duration kReplyTimeout = 10s;
constexpr uint64_t kSlice = 1'000'000;  // Instructions, before the sockets get their turn.
constexpr size_t kMaxBacklog = 16 << 20;

}  // namespace

SoloGuest::SoloGuest(net::EventLoop& loop, GuestSpec spec,
                     std::unique_ptr<replica::Replica> replica, Observer observer)
    : loop_(loop),
      spec_(std::move(spec)),
      origin_(loop.now()),
      replica_(std::move(replica)),
      observer_(std::move(observer)),
      front_(*this, [this](GuestId, const ClientInput& input, gateway::Await await, auto respond,
                           Arrival) { submit(input, await, std::move(respond)); }),
      caller_(loop),
      timer_(loop.make_timer([this] { advance(); })) {
  timer_->set(origin_);
  // A backup's guest may have halted before it was made.
  for (const Output& output : replica_->open_outputs())
    loop_.defer([this, output] { release(output); });
}

void SoloGuest::handle(const Request& request, http::Responder responder) {
  const Bytes prefix = request.target.starts_with("/g/") ? "" : "/g/" + spec_.name;
  const Bytes target = prefix + Bytes(request.target);
  front_.handle({request.method, target, request.headers, request.body}, std::move(responder));
}

front::Directory::Location SoloGuest::locate(ByteView name) const {
  return name == spec_.name ? Location(Here{&spec_}) : Unknown{};
}

void SoloGuest::submit(const ClientInput& input, gateway::Await await, gateway::Respond respond) {
  // A halted guest keeps none of these requests, and still knows its keys.
  if (replica_->backlog() > kMaxBacklog && !has_halted(replica_->lifecycle())) {
    return respond({Verdict::kUnavailable, {}, "The guest is not taking its requests."});
  }
  if (profiler_) profiler_->count_request();
  const InputId id = deliver(input);
  if (await == gateway::Await::kSaved && !has_halted(replica_->lifecycle())) {
    return respond({Verdict::kSaved});
  }
  clients_.emplace(id, Client{loop_.now() + kReplyTimeout, std::move(respond)});
  if (has_halted(replica_->lifecycle())) deliver(Dismissal{id});
}

InputId SoloGuest::deliver(const Input& input) {
  const VirtualTime time = now();
  replica_->deliver(++last_batch_, time, SharedBytes(encode(input)));
  timer_->set(origin_ + round_up(time, kTick).time_since_epoch());
  return input_id(last_batch_, 0);
}

void SoloGuest::advance() {
  std::vector<Output> outputs;
  if (profiler_) {
    profiler_->run(now(), kSlice, outputs);
  } else {
    replica_->run(now(), kSlice, outputs);
  }
  for (const Output& output : outputs) release(output);

  while (!clients_.empty() && clients_.begin()->second.deadline <= loop_.now()) {
    clients_.extract(clients_.begin())
        .mapped()
        .respond({Verdict::kUnknown, {}, "The guest has not answered."});
  }

  const VirtualTime soon = now() + 1s;
  const VirtualTime next = std::min(replica_->next_activity().value_or(soon), soon);
  timer_->set(origin_ + round_up(next + 1ns, kTick).time_since_epoch());
}

void SoloGuest::release(const Output& output) {
  const ByteView payload = output.payload.view();
  switch (output.kind) {
    case OutputKind::kReply:
      if (const auto client = clients_.extract(output.id)) {
        client.mapped().respond({Verdict::kReplied, decode<Reply>(payload).value()});
      }
      return;
    case OutputKind::kCall:
      return caller_.place(spec_, output.id, decode<Call>(payload).value(),
                           {.on_end = [this, call = output.id](const Response& response) {
                             deliver(CallResult{call, response});
                           }});
    case OutputKind::kLog:
      return observer_.on_log(payload);
    case OutputKind::kUpgrade:
    case OutputKind::kFill:
    case OutputKind::kLargeBodyNotice:
    case OutputKind::kLongWork:
    case OutputKind::kPiece:
      return;
    case OutputKind::kHalt:
      for (const auto& [id, client] : clients_) deliver(Dismissal{id});
      return observer_.on_halt(payload);
  }
}

}  // namespace tercet::solo
