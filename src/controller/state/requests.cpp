#include "controller/state/requests.h"

#include <algorithm>

namespace tercet::controller {

std::vector<std::string> TokenChange::applied_to(std::vector<std::string> hashes) const {
  std::erase(hashes, "");
  const auto has = [&](std::string_view one) { return std::ranges::count(hashes, one) > 0; };
  if (kind == Kind::kFormer || (keeps_overlap && has(hash)) ||
      (keeps_closed && has(kClosedToCallers))) {
    return hashes;
  }
  // A change that is repeated must not push the former token out.
  if (kind != Kind::kEndOverlap && (hashes.empty() || hashes.front() != hash)) {
    hashes.insert(hashes.begin(), hash);
  }
  hashes.resize(std::min<size_t>(hashes.size(), kind == Kind::kOverlap ? 2 : 1));
  std::erase(hashes, "");
  return hashes;
}

std::string TokenChange::describe() const {
  if (kind == Kind::kEndOverlap) return "the former one ends";
  if (kind == Kind::kFormer) return "a former one is named";
  if (hash == kClosedToCallers) return "closed to all";
  if (hash.empty()) return "revoked";
  if (keeps_overlap) return "named by an upgrade";
  return kind == Kind::kOverlap ? "a new one, beside the former" : "a new one";
}

}  // namespace tercet::controller
