#include "sim/real_caller.h"

#include "common/base/codec.h"
#include "gateway/front/call_repeats.h"
#include "platform/http/headers.h"

namespace tercet::sim {

class RealCaller::Transport final : public front::CallTransport {
 public:
  Transport(RealCaller& owner, Loop& loop) : CallTransport(loop), owner_(owner) {}

  Send sender_for(const Path&) override { return std::bind_front(&Transport::send, this); }
  void send(const Request& request, Duration timeout, const http::Client::Done& done,
            const http::Client::OnLarge&, http::Client::Reuse, const http::Client::MoreTime&) {
    const Bytes key(http::find_header(request.headers, "idempotency-key").value());
    const auto [guest, number] = owner_.calls_by_key_.at(key);
    owner_.fleet_.on_call(owner_.machine_, {.id = guest}, number, {timeout, request}, done);
  }
  size_t places() const override { return 10'000; }
  bool has_time_to_spare() const override { return true; }

 private:
  RealCaller& owner_;
};

RealCaller::RealCaller(Fleet& fleet, Machine& machine)
    : fleet_(fleet),
      machine_(machine),
      caller_(machine.node->process.loop,
              std::make_unique<Transport>(*this, machine.node->process.loop),
              std::bind_front(&RealCaller::inquire, this)) {
  const auto find = [&machine](const std::string& name) {
    return front::SiblingCalls::Callee{machine.gateway()->agent().find_callee(name)};
  };
  caller_.reach_siblings_by({find, std::bind_front(&RealCaller::pass_on, this)});
}

void RealCaller::place(const GuestSpec& spec, uint64_t number, const Call& call,
                       gateway::CallHandler handler) {
  Bytes headers(call.request.headers);
  front::add_call_keys(front::AllowedOrigins(spec), call, headers);
  calls_by_key_[Bytes(http::find_header(headers, "idempotency-key").value())] = {spec.id, number};
  caller_.place(spec, number, call, std::move(handler));
}

// Each gateway answers on its own loop, so one that is paused is silent, and so is one that dies.
size_t RealCaller::inquire(const gateway::CallId& call, const gateway::HearCallNews& hear) {
  static constexpr Duration kHop = 1ms;
  size_t asked = 0;
  for (Machine* other : fleet_.with_role(Role::kGateway)) {
    if (!other->node) continue;
    ++asked;
    other->node->process.loop.after(kHop, [=, &asker = machine_, life = machine_.lives] {
      if (!asker.node || asker.lives != life) return;
      const gateway::CallNews news = other->gateway()->gateway().news_of(call);
      asker.node->process.loop.after(kHop, [hear, sent = encode(news), unsent_in = news.unsent_in] {
        gateway::CallNews heard = decode<gateway::CallNews>(sent).value();
        heard.unsent_in = unsent_in;
        hear(heard);
      });
    });
  }
  return asked;
}

// To any gateway that believes that it has the guest. As with a Relay, the outcome is unknown if
// that is silent, and an answer is to leave one hop after its owner's schedule says.
void RealCaller::pass_on(GuestId guest, const ClientInput& input, gateway::Await await,
                         gateway::Respond respond, Arrival arrival) {
  static constexpr Duration kHop = 1ms, kLost = 2s;
  std::vector<GatewayNode*> owners;
  for (const Machine* other : fleet_.with_role(Role::kGateway)) {
    if (other->node && other->gateway()->agent().find(guest).local)
      owners.push_back(other->gateway());
  }
  GatewayNode* owner = owners.empty() ? machine_.gateway() : owners[hops_++ % owners.size()];
  if (owner == machine_.gateway())
    return owner->gateway().submit(guest, input, await, std::move(respond), arrival);

  const auto once = [first = std::make_shared<gateway::Respond>(std::move(respond))](
                        const gateway::Answer& answer) {
    if (*first) std::exchange(*first, nullptr)(answer);
  };
  machine_.node->process.loop.after(kLost,
                                    [once] { once({.verdict = gateway::Verdict::kUnknown}); });
  const auto send_back = [once, &asker = machine_, life = machine_.lives,
                          owner](gateway::Answer answer) {
    if (!asker.node || asker.lives != life) return;
    const RealTime now = owner->process.loop.now();
    const Duration early =
        std::max(std::exchange(answer.leave_at, std::nullopt).value_or(now), now) - now;
    asker.node->process.loop.after(
        early + kHop, [once, kept = gateway::KeptAnswer(answer)] { once(kept.answer()); });
  };
  owner->process.loop.after(kHop, [=, sent = encode(input)] {
    owner->gateway().submit(guest, decode<ClientInput>(sent).value(), await, send_back, arrival);
  });
}

}  // namespace tercet::sim
