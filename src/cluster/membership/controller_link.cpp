#include "cluster/membership/controller_link.h"

#include "common/base/codec.h"

namespace tercet::cluster {
namespace {

constexpr int kSilentAfterBeats = 3;
constexpr size_t kMaxBacklog = 4 << 20;

}  // namespace

ControllerLink::ControllerLink(Network& network, Address address, const Hello& hello,
                               Handler handler)
    : network_(network),
      address_(std::move(address)),
      hello_(hello),
      handler_(std::move(handler)) {}

void ControllerLink::beat(const Heartbeat& heartbeat) {
  if (unanswered_ >= kPatience / heartbeat_period(hello_.role)) disconnect();
  if (!link_) connect();
  send(heartbeat);
  if (unanswered_ + 1 == kDeafAfterBeats && tells_of_deafness_) send(Deaf{});
  ++unanswered_;
}

// A node that hears nothing falls silent. Else a gateway that can send but not receive would look
// well to the leader, and keep guests that it cannot serve.
void ControllerLink::send(const ToController& message) {
  const bool deaf = unanswered_ >= kDeafAfterBeats;
  if (link_ && !deaf && link_->backlog() < kMaxBacklog) link_->send(encode(message));
}

bool ControllerLink::is_silent() const { return !answered_ || unanswered_ > kSilentAfterBeats; }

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
  unanswered_ = 0;
}

void ControllerLink::receive(const SharedBytes& message) {
  const auto decoded = decode<FromController>(message);
  if (!decoded) return disconnect();
  if (const auto* echo = std::get_if<Echo>(&*decoded)) {
    answered_ = true;
    term_ = echo->term;
    unanswered_ = 0;
    tells_of_deafness_ = hello_.role == Role::kGateway && echo->format >= number_of(Format::kThird);
  }
  handler_.on_message(*decoded);
}

}  // namespace tercet::cluster
