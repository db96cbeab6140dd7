// What the register remembers of guests that were stopped a while ago.
//
// A stop leaves three records: its succession, the hold on its name, and the prints of its token
// and secrets. As keys of their own they take 550 bytes, and 200 tenants may keep 2.5 million
// prints. That is far too much for a starting node to list, or for a new leader to parse.
//
// So only the cluster's last few hundred are keys of their own. HeldNames, Withdrawals and
// Successions move older ones into *pages*, at 9 to 60 bytes each, and drop a tenant's oldest page
// once the rest has all that the manual promises. A page is an ordinary record of the register, and
// is decoded only when one of its entries is asked for.
//
// A record is written to its page before its own key is deleted, and the other way round. So no
// prefix of the leader's writes lacks it. Where both exist, its own key is the later.
#pragma once

#include "controller/past/past_pages.h"

namespace tercet::controller {

class Past {
 public:
  Past(const cluster::Context& context, Register& records, const PastLimits& limits);

  // With each record that the Register has taken.
  void follow(const std::string& key);
  // Keeps the whole register within its bound.
  void tick();

  // How many of so many records of one kind should be packed now.
  size_t count_due(size_t unpacked) const;
  // Whether what may not be dropped has reached its bound.
  bool is_full() const;

  PastPages& names() { return names_; }
  // Of guests from which nothing was withdrawn. A later guest of the name may still replace these.
  PastPages& settings() { return settings_; }
  PastPages& withdrawals() { return withdrawals_; }
  PastPages& stops() { return stops_; }
  // Older stops, which are kept only for their final backups.
  PastPages& files() { return files_; }

 private:
  size_t undroppable_bytes() const;

  Register& register_;
  const PastLimits limits_;
  PastPages names_;
  PastPages settings_;
  PastPages withdrawals_;
  PastPages stops_;
  PastPages files_;
};

}  // namespace tercet::controller
