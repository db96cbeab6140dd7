// A local copy of one prefix of etcd, kept by listing it and then watching it. If a listing
// shows that etcd has gone back in time, the copy is left as it is, and the context is told.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/membership/context.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

// The part of etcd that holds a node's own work, as far as the leader has a say in following it.
class Followed {
 public:
  virtual ~Followed() = default;

  // Lists again. A watch can stall without breaking, so whoever doubts the copy calls this.
  virtual void refresh() = 0;
  // Takes records that are known to have been committed, ahead of the watch. Not deletions, which
  // would leave nothing to tell the watch's older changes by.
  virtual void foresee(std::vector<Store::Item> records) = 0;
  // The copy has every change up to here, and what it has foreseen. Zero until the first listing.
  virtual Store::Revision revision() const = 0;
};

class Mirror final : public Followed {
 public:
  // Whole revisions, unless foreseen. No key ever goes back. The first call, which may be empty,
  // comes from a linearizable read.
  using OnChanges = std::function<void(const std::vector<Store::Item>&)>;

  Mirror(const Context& context, std::string prefix, OnChanges on_changes);

  void refresh() override;
  void foresee(std::vector<Store::Item> records) override;
  Store::Revision revision() const override { return revision_; }

  const std::string& prefix() const { return prefix_; }
  // When the last listing that it has taken was asked for.
  RealTime listed_at() const { return listed_at_; }
  // Whether one watch has run since then, and no listing has failed.
  bool is_unbroken_since(RealTime time) const { return watch_ && broken_at_ < time; }
  // With `modified` zero if there is no such key.
  Store::Item get(const std::string& key) const;
  // In key order.
  std::vector<Store::Item> under(const std::string& prefix) const;

 private:
  bool contradicts(const Store::Listing& listing, Store::Revision seen_before) const;
  void adopt(const Store::Listing& listing);
  std::vector<Store::Item> differences(const Store::Listing& listing) const;
  void follow(std::vector<Store::Item> changes);
  void apply(std::vector<Store::Item> changes);

  const Context& context_;
  const std::string prefix_;
  const OnChanges on_changes_;
  std::map<std::string, Store::Item> items_;
  Store::Revision revision_ = 0;
  Store::Revision foreseen_ = 0;
  RealTime listed_at_;
  RealTime broken_at_;
  bool listing_ = false;
  bool has_failed_ = false;  // The last listing.
  std::unique_ptr<Store::Watch> watch_;
  std::unique_ptr<Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
