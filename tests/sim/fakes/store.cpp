#include "sim/fakes/store.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace tercet::sim {
namespace {

constexpr Duration kRetry = 50ms;
constexpr size_t kMaxOperations = 128;
constexpr size_t kMaxWrites = 512;

}  // namespace

class Etcd::FakeWatch final : public Store::Watch {
 public:
  FakeWatch(Etcd& etcd, FakeLoop& loop, std::string machine, std::string prefix,
            Store::Revision after, Store::WatchHandler handler)
      : etcd_(etcd),
        loop_(loop),
        machine_(std::move(machine)),
        prefix_(std::move(prefix)),
        reported_(std::max<Store::Revision>(after, 1)),
        handler_(std::make_shared<Store::WatchHandler>(std::move(handler))),
        timer_(loop.make_timer([this] { report(); })) {
    etcd_.watches_.push_back(this);
    wake(etcd_.draw_latency());
  }
  ~FakeWatch() override { std::erase(etcd_.watches_, this); }

  void notice(const std::vector<Store::Item>& changes) {
    if (std::ranges::any_of(changes, [&](const auto& item) { return wants(item); })) {
      wake(etcd_.draw_latency());
    }
  }
  void break_off() {
    if (!std::exchange(broken_, true)) wake(etcd_.draw_latency());
  }

 private:
  bool wants(const Store::Item& item) const { return item.key.starts_with(prefix_); }

  void wake(Duration delay) {
    if (!std::exchange(awake_, true)) timer_->set(loop_.now() + delay);
  }

  void report() {
    const std::shared_ptr<Store::WatchHandler> handler = handler_;
    if (broken_) return handler->on_broken();
    awake_ = false;
    if (!etcd_.available || !etcd_.fabric_.passes(kMachine, machine_)) return wake(kRetry);

    // One revision or several, so that a watcher may act on news that is already stale.
    std::vector<Store::Item> changes;
    while (reported_ < etcd_.revision() && (changes.empty() || etcd_.random_.percent(70))) {
      for (const Store::Item& item : etcd_.history_[reported_++ - 1]) {
        if (wants(item)) changes.push_back(item);
      }
    }
    if (reported_ < etcd_.revision()) wake(etcd_.draw_latency());
    if (!changes.empty()) handler->on_changes(std::move(changes));
  }

  Etcd& etcd_;
  FakeLoop& loop_;
  std::string machine_;
  std::string prefix_;
  Store::Revision reported_;
  std::shared_ptr<Store::WatchHandler> handler_;
  std::unique_ptr<Timer> timer_;
  bool awake_ = false;
  bool broken_ = false;
};

Store::Listing Etcd::list(const std::string& prefix) const {
  Store::Listing listing{.revision = revision()};
  for (auto at = items_.lower_bound(prefix); at != items_.end() && at->first.starts_with(prefix);
       ++at) {
    listing.items.push_back(at->second);
  }
  return listing;
}

Store::Outcome Etcd::commit(const Store::Transaction& transaction) {
  const bool is_large = transaction.writes.size() > kMaxOperations;
  TERCET_CHECK(transaction.conditions.size() <= (is_large ? kMaxOperations / 2 : kMaxOperations));
  TERCET_CHECK(transaction.writes.size() <= kMaxWrites);
  for (const Store::Condition& condition : transaction.conditions) {
    const auto found = items_.find(condition.key);
    const Store::Revision modified = found == items_.end() ? 0 : found->second.modified;
    if (modified != condition.modified) return {false, revision()};
  }

  std::vector<Store::Item> changes;
  for (const Store::Write& write : transaction.writes) {
    // etcd refuses a transaction that writes one key twice.
    TERCET_CHECK(std::ranges::count(transaction.writes, write.key, &Store::Write::key) == 1);
    const Store::Item item{write.key, write.value, revision() + 1};
    if (write.value) items_[write.key] = item;
    if (write.value || items_.erase(write.key) > 0) changes.push_back(item);
  }
  if (changes.empty()) return {true, revision()};
  history_.push_back(changes);
  for (FakeWatch* watch : watches_) watch->notice(changes);
  if (on_revision) on_revision(changes);
  return {true, revision()};
}

void Etcd::break_watches() {
  for (FakeWatch* watch : watches_) watch->break_off();
}

void Etcd::restore(const Copy& copy) {
  was_restored_ = true;
  items_ = copy.items;
  history_ = copy.history;
  break_watches();
}

// A request that has left is served whatever becomes of its sender.
template <class Reply>
void FakeStore::call(std::function<Reply()> serve, std::function<void(Result<Reply>)> done) {
  const bool heard = etcd_.available && etcd_.fabric_.passes(machine_, Etcd::kMachine);
  const bool answered = heard && etcd_.fabric_.passes(Etcd::kMachine, machine_) &&
                        !etcd_.random_.percent(etcd_.lost_reply_percent);
  const Duration there =
      heard ? etcd_.draw_latency() : etcd_.random_.between(0ns, 2 * etcd_.timeout);

  const auto reply = std::make_shared<Reply>();
  if (heard || etcd_.random_.percent(20)) {
    etcd_.scheduler_.after(there, [reply, serve = std::move(serve)] { *reply = serve(); });
  }
  if (answered) {
    loop_.after(there + etcd_.draw_latency(),
                [reply, done = std::move(done)] { done(std::move(*reply)); });
  } else {
    loop_.after(etcd_.timeout, [done = std::move(done)] { done(fail("etcd did not answer")); });
  }
}

void FakeStore::list(const std::string& prefix, std::function<void(Result<Listing>)> done) {
  if (prefix == etcd_.unlistable) {
    loop_.after(etcd_.timeout, [done = std::move(done)] { done(fail("etcd did not answer")); });
    return;
  }
  call<Listing>([&etcd = etcd_, prefix] { return etcd.list(prefix); }, std::move(done));
}

void FakeStore::commit(Transaction transaction, std::function<void(Result<Outcome>)> done) {
  constexpr size_t kLargestRequest = 1536 << 10;
  size_t bytes = 0;
  for (const auto& [key, value] : transaction.writes)
    bytes += key.size() + (value ? value->size() : 0);
  if (bytes > kLargestRequest) {
    loop_.after(1ms, [done = std::move(done)] { done(fail("etcdserver: request is too large")); });
    return;
  }
  call<Outcome>(
      [&etcd = etcd_, transaction = std::move(transaction)] { return etcd.commit(transaction); },
      std::move(done));
}

std::unique_ptr<Store::Watch> FakeStore::watch(const std::string& prefix, Revision after,
                                               WatchHandler handler) {
  return std::make_unique<Etcd::FakeWatch>(etcd_, loop_, machine_, prefix, after,
                                           std::move(handler));
}

}  // namespace tercet::sim
