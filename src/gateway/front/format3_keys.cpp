#include "gateway/front/format3_keys.h"

#include <map>
#include <mutex>

#include "common/model/format3_checked_key.h"
#include "common/model/secret.h"

namespace tercet::front::format3 {
namespace {

// All threads share them, so that a gateway refuses a client for their sake only once.
class ToldSeeds {
 public:
  static ToldSeeds& shared() {
    static ToldSeeds seeds;
    return seeds;
  }

  void keep(const ToldSeed& told) {
    const std::scoped_lock lock(mutex_);
    if (seeds_.size() == kMost) seeds_.clear();
    seeds_[told.own_seed] = told.inherited_seed;
  }
  // Empty if the guest needs none, or its replicas have told neither us nor the controller.
  Bytes of(const Directory::Here& guest) {
    if (!guest.key_seed.empty()) return Bytes(guest.key_seed);
    const GuestSpec& spec = *guest.spec;
    if (spec.origin.empty() || !spec.inherited_key_seed.value.empty()) return {};
    const Bytes own_seed = first_key_seed(spec);
    const std::scoped_lock lock(mutex_);
    const auto found = seeds_.find(own_seed);
    return found == seeds_.end() ? Bytes() : found->second;
  }

 private:
  static constexpr size_t kMost = 1 << 16;

  std::mutex mutex_;
  std::map<Bytes, Bytes> seeds_;
};

}  // namespace

Bytes checked_key(const Directory::Here& guest, ByteView key, ByteView token, ByteView headers) {
  return CheckedKey::join(
      key, token, CheckedKey::print_of(*guest.spec, headers, ToldSeeds::shared().of(guest)));
}

bool take_told_seed(const Reply& reply) {
  const std::optional<ToldSeed> told = ToldSeed::in(reply);
  if (told) ToldSeeds::shared().keep(*told);
  return told.has_value();
}

}  // namespace tercet::front::format3
