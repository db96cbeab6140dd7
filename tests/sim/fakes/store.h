// etcd: linearizable, and at times slow, silent or unsure. To cut a machine off from it, cut that
// machine off from Etcd::kMachine in the fabric.
#pragma once

#include <map>
#include <vector>

#include "common/runtime/store.h"
#include "sim/fakes/network.h"

namespace tercet::sim {

class Etcd {
 public:
  static inline const std::string kMachine = "etcd";
  static constexpr Duration kUsualLatency = 2ms;

  Etcd(Scheduler& scheduler, Fabric& fabric, Random random)
      : scheduler_(scheduler), fabric_(fabric), random_(random) {}

  // At once, for a test's own use.
  Store::Listing list(const std::string& prefix) const;
  Store::Outcome commit(const Store::Transaction& transaction);
  Store::Revision revision() const { return static_cast<Store::Revision>(history_.size()) + 1; }

  void break_watches();

  struct Copy {
    std::map<std::string, Store::Item> items;
    std::vector<std::vector<Store::Item>> history;
  };
  Copy copy() const { return {items_, history_}; }
  // Its revision goes back too. `on_revision` is not called.
  void restore(const Copy& copy);
  bool was_restored() const { return was_restored_; }

  // While false, calls time out and watches are silent. A commit may still happen late.
  bool available = true;
  std::optional<std::string> unlistable;  // A listing of this prefix times out.
  // Calls that time out although they take effect.
  uint64_t lost_reply_percent = 0;
  Duration latency = kUsualLatency;  // The most, each way.
  Duration timeout = 1s;
  // Called with each revision as it is made.
  std::function<void(const std::vector<Store::Item>&)> on_revision;

 private:
  friend class FakeStore;
  class FakeWatch;

  Duration draw_latency() { return random_.between(latency / 4, latency); }

  Scheduler& scheduler_;
  Fabric& fabric_;
  Random random_;
  std::map<std::string, Store::Item> items_;
  std::vector<std::vector<Store::Item>> history_;  // From revision 2 on.
  std::vector<FakeWatch*> watches_;
  bool was_restored_ = false;
};

// One process's client.
class FakeStore final : public Store {
 public:
  FakeStore(Etcd& etcd, FakeLoop& loop, std::string machine)
      : etcd_(etcd), loop_(loop), machine_(std::move(machine)) {}

  void list(const std::string& prefix, std::function<void(Result<Listing>)> done) override;
  void commit(Transaction transaction, std::function<void(Result<Outcome>)> done) override;
  std::unique_ptr<Watch> watch(const std::string& prefix, Revision after,
                               WatchHandler handler) override;

 private:
  template <class Reply>
  void call(std::function<Reply()> serve, std::function<void(Result<Reply>)> done);

  Etcd& etcd_;
  FakeLoop& loop_;
  std::string machine_;
};

}  // namespace tercet::sim
