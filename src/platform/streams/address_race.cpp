#include "platform/streams/address_race.h"

#include <algorithm>

#include "platform/streams/tcp_stream.h"

namespace tercet::net {
namespace {

constexpr Duration kBetweenAttempts = 100ms;
constexpr size_t kMaxAttemptsAtOnce = 4;

}  // namespace

StaggeredAttempts::StaggeredAttempts(Loop& loop, const std::vector<Endpoint>& endpoints,
                                     Begin begin, Task on_all_failed)
    : loop_(loop),
      begin_(std::move(begin)),
      on_all_failed_(std::move(on_all_failed)),
      untried_(endpoints.begin(), endpoints.end()),
      timer_(loop.make_timer([this] {
        if (!untried_.empty()) return begin_next();
        if (attempts_.empty()) std::exchange(on_all_failed_, {})();
      })) {
  begin_next();
}

void StaggeredAttempts::begin_next() {
  const Endpoint endpoint = untried_.front();
  untried_.pop_front();
  // The families take turns, since a whole family may be broken.
  const auto other = std::ranges::find_if(untried_, [&](const Endpoint& each) {
    return each.storage.ss_family != endpoint.storage.ss_family;
  });
  if (other != untried_.end()) untried_.splice(untried_.begin(), untried_, other);

  std::unique_ptr<Attempt> attempt = begin_(endpoint);
  if (!attempt) return timer_->set(loop_.now());
  if (attempts_.size() == kMaxAttemptsAtOnce) attempts_.pop_front();
  attempts_.push_back(std::move(attempt));
  if (!untried_.empty()) timer_->set(loop_.now() + kBetweenAttempts);
}

void StaggeredAttempts::note_failure(const Attempt& attempt) {
  attempts_.remove_if([&](const auto& each) { return each.get() == &attempt; });
  timer_->set(loop_.now());
}

class AddressRace::Dialling final : public StaggeredAttempts::Attempt, private Poller::Watcher {
 public:
  Dialling(AddressRace& race, Descriptor socket, const Endpoint& endpoint)
      : race_(race), endpoint_(endpoint), socket_(std::move(socket)) {
    watch_.emplace(race.loop_.poller(), socket_.get(), static_cast<Watcher&>(*this), race.party_);
    watch_->want(false, true);
  }

  const Endpoint& endpoint() const { return endpoint_; }

 private:
  void on_ready(bool, bool) override {
    int error = 0;
    socklen_t size = sizeof error;
    ::getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    watch_.reset();
    race_.conclude(*this, std::move(socket_), error);
  }

  AddressRace& race_;
  const Endpoint endpoint_;
  Descriptor socket_;
  std::optional<Poller::Watch> watch_;
};

AddressRace::AddressRace(EventLoop& loop, const std::vector<Endpoint>& endpoints, Party party,
                         Handler handler)
    : loop_(loop), party_(party), handler_(std::move(handler)) {
  attempts_.emplace(loop, endpoints, std::bind_front(&AddressRace::begin, this),
                    [this] { std::exchange(handler_, {}).on_failure(last_error_); });
}

std::unique_ptr<StaggeredAttempts::Attempt> AddressRace::begin(const Endpoint& endpoint) {
  Descriptor socket = open_socket(endpoint.storage.ss_family);
  if (!socket ||
      (::connect(socket.get(), endpoint.get(), endpoint.size) != 0 && errno != EINPROGRESS)) {
    last_error_ = errno;
    return nullptr;
  }
  return std::make_unique<Dialling>(*this, std::move(socket), endpoint);
}

void AddressRace::conclude(const Dialling& attempt, Descriptor socket, int error) {
  if (error != 0) {
    last_error_ = error;
    return attempts_->note_failure(attempt);
  }
  const Endpoint winner = attempt.endpoint();
  attempts_.reset();
  std::exchange(handler_, {}).on_connected(std::move(socket), winner);
}

}  // namespace tercet::net
