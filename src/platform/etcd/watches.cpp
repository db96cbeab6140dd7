#include "platform/etcd/watches.h"

#include <algorithm>

#include "common/runtime/lifetime.h"
#include "platform/etcd/messages.h"

namespace tercet::etcd {

class Watches::Watch final : public Store::Watch {
 public:
  Watch(Watches& owner, const std::string& prefix, Store::Revision after,
        Store::WatchHandler handler)
      : member(owner.members_.current()),
        opened(owner.loop_.now()),
        owner_(owner),
        after_(after),
        handler_(std::make_shared<const Store::WatchHandler>(std::move(handler))),
        place_(owner.live_.insert(owner.live_.end(), this)),
        breaker_(owner.loop_.make_timer([this] { fail_over(); })),
        stream_(owner.members_.stream(member, "/v3/watch", watch_request(prefix, after),
                                      {.on_body = [this](ByteView piece) { read(piece); },
                                       .on_end = [this](const Result<>&) { fail_over(); }})) {
    // etcd's first line says that the watch was created.
    breaker_->set(opened + owner.timeout_);
  }

  ~Watch() override { owner_.live_.erase(place_); }

  void break_soon() {
    if (!stream_) return;
    stream_.reset();
    breaker_->set(owner_.loop_.now());
  }

  bool is_open() const { return stream_ != nullptr; }

  const Members::Member member;
  const RealTime opened;

 private:
  void read(ByteView piece) {
    const auto alive = lifetime_.observe();
    const auto handler = handler_;
    for (size_t end; (end = piece.find('\n')) != ByteView::npos; piece.remove_prefix(end + 1)) {
      breaker_->cancel();
      auto items = parse_watch_line(std::exchange(line_, {}).append(piece.substr(0, end)));
      if (!items) return fail_over();
      std::erase_if(*items, [&](const Store::Item& item) { return item.modified <= after_; });
      if (!items->empty()) handler->on_changes(std::move(*items));
      if (alive.expired()) return;
    }
    line_.append(piece);
  }

  void fail_over() {
    owner_.members_.note_failure(member);
    stream_.reset();
    breaker_->cancel();
    const auto handler = handler_;
    handler->on_broken();
  }

  Watches& owner_;
  const Store::Revision after_;
  std::shared_ptr<const Store::WatchHandler> handler_;  // To outlive a call that destroys this.
  std::list<Watch*>::iterator place_;
  std::unique_ptr<Timer> breaker_;
  std::unique_ptr<http::Client::Download> stream_;
  Bytes line_;
  Lifetime lifetime_;
};

Watches::Watches(Loop& loop, Members& members, const EtcdOptions& options)
    : loop_(loop),
      members_(members),
      timeout_(options.timeout),
      probe_interval_(options.probe_interval),
      probe_timer_(loop.make_timer([this] { probe(); })) {}

std::unique_ptr<Store::Watch> Watches::open(const std::string& prefix, Store::Revision after,
                                            Store::WatchHandler handler) {
  if (live_.empty()) probe_timer_->set(loop_.now() + probe_interval_);
  return std::make_unique<Watch>(*this, prefix, after, std::move(handler));
}

void Watches::probe() {
  const RealTime now = loop_.now();
  const Store::Revision expected = std::exchange(reached_, 0);
  if (live_.empty()) return;
  probe_timer_->set(now + probe_interval_);
  if (std::ranges::none_of(live_, &Watch::is_open)) return;
  for (Members::Member member = 0; member < members_.count(); ++member) {
    members_.post(member, "/v3/maintenance/status", "{}", timeout_,
                  [=, this](const Result<ByteView>& status) {
                    const Result<Store::Revision> applied = status.and_then(parse_status);
                    reached_ = std::max(reached_, applied.value_or(0));
                    if (!applied || *applied < expected) break_those_on(member, now);
                  });
  }
}

void Watches::break_those_on(Members::Member member, RealTime opened_before) {
  for (Watch* watch : live_) {
    if (watch->member == member && watch->opened < opened_before) watch->break_soon();
  }
}

}  // namespace tercet::etcd
