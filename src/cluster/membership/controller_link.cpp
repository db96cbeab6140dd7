#include "cluster/membership/controller_link.h"

#include "common/base/codec.h"

namespace tercet::cluster {
namespace {

constexpr int kSilentAfterBeats = 3;
// If a whole fleet dialled a busy controller again, the handshakes would keep it busy for good.
constexpr Duration kPatienceWithABusyController = 16s;
// A failover takes several round trips to the leader.
constexpr Duration kLateAnswer = 200ms;
constexpr Duration kLateForTooLong = 500ms;
constexpr Duration kSilentForTooLong = 600ms;
constexpr size_t kMaxBacklog = 4 << 20;

}  // namespace

ControllerLink::ControllerLink(Network& network, Address address, const Hello& hello,
                               Handler handler)
    : network_(network),
      address_(std::move(address)),
      hello_(hello),
      handler_(std::move(handler)) {}

void ControllerLink::beat(const Heartbeat& heartbeat) {
  const Duration period = heartbeat_period(hello_.role);
  const Duration silence = unanswered_ * period;
  if (silence >= kPatienceWithABusyController ||
      (silence >= kPatience && !link_->is_acknowledged()))
    disconnect();
  if (!link_) connect();
  late_beats_ = in_flight_ * period >= kLateAnswer ? late_beats_ + 1 : 0;
  in_flight_ += takes_messages();
  send(heartbeat);
  if (unanswered_ + 1 == kDeafAfterBeats && tells_of_deafness_) send(Deaf{});
  ++unanswered_;
}

// A node that hears nothing falls silent. Else a gateway that can send but not receive would look
// well to the leader, and keep guests that it cannot serve.
void ControllerLink::send(const ToController& message) {
  if (takes_messages()) link_->send(encode(message));
}

bool ControllerLink::takes_messages() const {
  return link_ && unanswered_ < kDeafAfterBeats && link_->backlog() < kMaxBacklog;
}

bool ControllerLink::is_silent() const { return !answered_ || unanswered_ > kSilentAfterBeats; }

bool ControllerLink::is_late() const {
  const Duration period = heartbeat_period(hello_.role);
  return unanswered_ * period >= kSilentForTooLong ||
         (in_flight_ > 0 && late_beats_ * period >= kLateForTooLong);
}

void ControllerLink::connect() {
  link_ = network_.connect(address_, any_node(Role::kController));
  link_->start({.on_message = [this](SharedBytes message) { receive(message); },
                .on_close =
                    [this] {
                      const bool was_answered = answered_;
                      disconnect();
                      if (was_answered) handler_.on_break();
                    }});
  send(hello_);
}

void ControllerLink::disconnect() {
  link_.reset();
  answered_ = false;
  term_ = 0;
  unanswered_ = in_flight_ = late_beats_ = 0;
}

void ControllerLink::receive(const SharedBytes& message) {
  const auto decoded = decode<FromController>(message);
  if (!decoded) return disconnect();
  if (const auto* echo = std::get_if<Echo>(&*decoded)) {
    answered_ = true;
    term_ = echo->term;
    in_flight_ = std::max(in_flight_ - 1, 0);
    unanswered_ = 0;
    tells_of_deafness_ = hello_.role == Role::kGateway;
  }
  handler_.on_message(*this, *decoded);
}

}  // namespace tercet::cluster
