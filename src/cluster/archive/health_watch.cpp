#include "cluster/archive/health_watch.h"

#include "common/base/codec.h"

namespace tercet::archive {
namespace {

constexpr Duration kHealthPeriod = 1s;
constexpr Duration kHealthRetry = 250ms;
constexpr unsigned kMostUnansweredQuestions = 3;

}  // namespace

HealthWatch::HealthWatch(Loop& loop, Network& network, ArchiverAddress archiver,
                         std::function<Store::Revision()> registered_at)
    : loop_(loop),
      network_(network),
      archiver_(std::move(archiver)),
      registered_at_(std::move(registered_at)),
      timer_(loop.make_timer([this] { ask(); })) {
  timer_->set(loop.now());
}

void HealthWatch::ask() {
  if (unanswered_ == kMostUnansweredQuestions) return close();
  timer_->set(loop_.now() + kHealthPeriod);
  if (!link_) {
    link_ = network_.connect(archiver_.address, the_node(Role::kArchiver, archiver_.id));
    link_->start({[this](const SharedBytes& answer) {
                    unanswered_ = 0;
                    answered_for_ = asked_for_;
                    const auto room = decode<AskRoom::Answer>(answer);
                    answer_ =
                        room ? AskMembership::Answer{*room} : decode<AskMembership::Answer>(answer);
                    if (answer_ && (room || !answer_->counts))
                      timer_->set(loop_.now() + kHealthRetry);
                  },
                  [this] { close(); }});
  }
  if (unanswered_++ == 0) asked_for_ = registered_at_();
  ArchiverHello hello{archiver_.id, AskRoom{}};
  if (goes_by_quorum(format_)) hello.purpose = AskMembership{};
  link_->send(encode(hello));
}

void HealthWatch::close() {
  link_.reset();
  answer_.reset();
  unanswered_ = 0;
  timer_->set(loop_.now() + kHealthRetry);
}

}  // namespace tercet::archive
