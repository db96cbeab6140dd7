#include "sim/real_caller.h"

#include "common/base/codec.h"
#include "gateway/front/call_repeats.h"
#include "platform/http/headers.h"

namespace tercet::sim {

class RealCaller::Transport final : public front::CallTransport {
 public:
  Transport(RealCaller& owner, Loop& loop) : CallTransport(loop), owner_(owner) {}

  void send(const std::string&, const Request& request, Duration timeout, http::Client::Done done,
            http::Client::OnLarge, http::Client::Reuse) override {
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
              std::bind_front(&RealCaller::inquire, this)) {}

void RealCaller::place(const GuestSpec& spec, uint64_t number, const Call& call,
                       gateway::CallHandler handler) {
  Bytes headers;
  front::add_call_keys(spec, call, headers);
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

}  // namespace tercet::sim
