#include "controller/modules/module_retriever.h"

#include <algorithm>

namespace tercet::controller {
namespace {

Error no_copy_of(const std::string& hash) {
  return {fmt::format(
      "no host has given a sound copy of its module, whose SHA-256 is {}. Deploy that file "
      "under any other name, and repeat this",
      hash)};
}

}  // namespace

Result<bool> ModuleRetriever::require(const std::string& hash, std::vector<HostId> holders) {
  if (store_.has(hash) || checked_.contains(hash)) return true;
  if (failures_.contains(hash)) return tl::unexpected(failures_.at(hash));
  if (holders.empty()) return tl::unexpected(no_copy_of(hash));
  if (std::ranges::count(wanted_, hash, &Wanted::hash) > 0) return false;
  wanted_.push_back({hash, std::move(holders)});
  if (wanted_.size() == 1) start_next();
  return false;
}

void ModuleRetriever::start_next() {
  const Wanted& wanted = wanted_.front();
  store_.courier().deliver(
      {{wanted.hash}, wanted.holders, 1}, checking_,
      [this, hash = wanted.hash](const Outcome<>& stored) {
        checking_.renew();
        if (stored) checked_.insert(hash);
        finish(stored.map_error([&](const Refusal&) { return no_copy_of(hash); }));
      });
}

void ModuleRetriever::finish(const Result<>& outcome) {
  if (!outcome) failures_.insert_or_assign(wanted_.front().hash, outcome.error());
  wanted_.pop_front();
  if (!wanted_.empty()) start_next();
}

}  // namespace tercet::controller
