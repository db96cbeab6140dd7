// Answers requests for the history of who did what, which it reads from etcd a page at a time.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/membership/context.h"
#include "common/runtime/lifetime.h"
#include "node/core/router.h"

namespace tercet::controller {

class HistoryReader {
 public:
  explicit HistoryReader(cluster::Context context) : context_(std::move(context)) {}

  // Those that the caller may read, of the books that have been given so many entries.
  static void send_books(const node::Exchange& exchange,
                         const std::map<std::string, uint64_t>& written);
  // The exchange's name is BOOK.PAGE.
  void send_page(const node::Exchange& exchange);

 private:
  const cluster::Context context_;
  std::set<std::string> reading_for_;  // Tenants. Each has one page read at a time.
  Lifetime lifetime_;
};

}  // namespace tercet::controller
