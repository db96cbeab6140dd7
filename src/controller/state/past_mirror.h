// A controller's copy of the register's pages in etcd. See controller/past/past.h.
//
// The pages have tens of megabytes after a month. So they are outside the part of etcd that a
// controller lists before it takes part, and that it lists again after each stall. Every controller
// follows them in the background, so a new leader has them already.
#pragma once

#include <map>
#include <optional>

#include "cluster/membership/mirror.h"

namespace tercet::controller {

class PastMirror {
 public:
  using Pages = std::map<std::string, SharedBytes>;

  using OnStray = std::function<void(const Store::Item&)>;

  // `state` follows keys::kState. `on_stray` hears of each change that may not be a leader's.
  PastMirror(const cluster::Context& context, const cluster::Mirror& state, OnStray on_stray)
      : context_(context), state_(state), on_stray_(std::move(on_stray)) {}

  void tick();

  // Whether a page has ever been written.
  bool exists() const { return needed() > 0; }
  // It has every page that was written up to the revision of `state`.
  bool is_current() const { return needed() <= (mirror_ ? mirror_->revision() : 0); }
  const Pages& pages() const { return pages_; }

 private:
  Store::Revision needed() const;
  void follow(const std::vector<Store::Item>& changes);

  const cluster::Context& context_;
  const cluster::Mirror& state_;
  const OnStray on_stray_;
  Pages pages_;
  RealTime progress_at_;
  std::optional<cluster::Mirror> mirror_;
};

}  // namespace tercet::controller
