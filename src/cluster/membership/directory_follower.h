// What one gateway follows of etcd: the other gateways, every guest's spec and owner, and the whole
// records of its own guests. So a change of seats costs only the guest's own gateway anything.
// controller/state/directory_writer.h is the other side.
//
// The three come by separate watches, in any order. The owner's entry decides: a whole record is
// read only while that entry names this process, and describes it. So revision() need only speak
// of the owners to prove that a gateway has let a guest go.
//
// A leader in format 5 writes no directory. Until there is one, this follows all of keys::kRoutes.
#pragma once

#include <optional>
#include <set>

#include "cluster/membership/mirror.h"

namespace tercet::cluster {

class DirectoryFollower final : public Followed {
 public:
  // With the keys that are under keys::kRoutes. Guests' items only say which to read again.
  DirectoryFollower(const Context& context, GatewayId gateway, Mirror::OnChanges on_changes);

  void refresh() override;
  void foresee(std::vector<Store::Item> records) override;
  Store::Revision revision() const override { return revision_; }
  RealTime listed_at() const { return source_ ? source_->listed_at() : RealTime::min(); }
  // Like revision(), but a listing that changes nothing advances it too.
  Store::Revision followed() const { return source_ ? source_->revision() : 0; }

  // Of the keys under keys::kRoutes that belong to no guest or gateway.
  bool has(const std::string& key) const { return marks_.contains(key); }
  // Empty if some of it is still on its way, in which case a change will follow. Unless that
  // process owns the guest, its record may have only what an OwnerRecord has, and its spec.
  std::optional<Reading<GuestRecord>> read_guest(const std::string& name,
                                                 uint64_t incarnation) const;

 private:
  void open_directory();
  void choose_source();
  void leave_source();
  void pass_on(const Mirror& from, const std::vector<Store::Item>& changes);
  std::optional<Store::Item> as_route(const Mirror& from, Store::Item item) const;
  void publish(const std::vector<Store::Item>& routes);

  const Context& context_;
  const GatewayId gateway_;
  const Mirror::OnChanges on_changes_;
  std::optional<Mirror> gateways_;
  std::optional<Mirror> owners_;
  std::optional<Mirror> owned_;
  std::optional<Mirror> format5_routes_;
  Mirror* source_ = nullptr;       // One of the last and `owners_`. Null while it is being listed.
  std::set<std::string> doubted_;  // The keys of the source before, until there is another.
  std::set<std::string> marks_;
  Store::Revision revision_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
