#include "controller/past/past.h"

namespace tercet::controller {

using namespace cluster;

Past::Past(const Context& context, Register& records, const PastLimits& limits)
    : register_(records),
      limits_(limits),
      names_(context, records, limits_, keys::kPastNames, PastPages::Index::kByKey),
      settings_(context, records, limits_, keys::kPastSettings, PastPages::Index::kNone),
      withdrawals_(context, records, limits_, keys::kPastWithdrawals, PastPages::Index::kNone),
      stops_(context, records, limits_, keys::kPastStops, PastPages::Index::kByKey),
      files_(context, records, limits_, keys::kPastFiles, PastPages::Index::kByKey) {}

void Past::follow(const std::string& key) {
  for (PastPages* pages : {&names_, &settings_, &withdrawals_, &stops_, &files_})
    pages->follow(key);
}

size_t Past::count_due(size_t unpacked) const {
  return unpacked >= limits_.recent + limits_.batch && !register_.has_backlog() ? limits_.batch : 0;
}

size_t Past::undroppable_bytes() const {
  return register_.bytes_outside_pages() + names_.bytes() + withdrawals_.bytes() + stops_.bytes();
}

bool Past::is_full() const { return undroppable_bytes() > limits_.most_undroppable_bytes; }

// The tenant that has most gives way, so none can push out what a smaller one has.
void Past::tick() {
  if (undroppable_bytes() + settings_.bytes() + files_.bytes() <= limits_.most_bytes ||
      register_.has_backlog()) {
    return;
  }
  PastPages& pages = settings_.bytes() >= files_.bytes() ? settings_ : files_;
  if (pages.bytes() == 0) return;
  register_.begin_step();
  pages.drop_oldest(std::ranges::max(
      pages.tenants(), {}, [&](const Tenant& tenant) { return pages.size_of(tenant).bytes; }));
}

}  // namespace tercet::controller
