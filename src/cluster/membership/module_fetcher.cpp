#include "cluster/membership/module_fetcher.h"

#include "cluster/membership/keys.h"
#include "common/base/hash.h"
#include "common/runtime/offload.h"

namespace tercet::cluster {
namespace {

constexpr Duration kRetry = 250ms;

}  // namespace

void ModuleFetcher::fetch(const std::string& hash, Done done, std::weak_ptr<char> asker) {
  const auto [at, is_new] = fetches_.try_emplace(hash);
  at->second.waiting.push_back(std::move(done));
  at->second.askers.push_back(std::move(asker));
  if (!is_new) return;
  at->second.retry = context_.loop.make_timer([this, hash] { read_next(hash); });
  read_next(hash);
}

size_t ModuleFetcher::bytes_fetched(const std::string& hash) const {
  const auto found = fetches_.find(hash);
  return found == fetches_.end() ? 0 : found->second.so_far.size();
}

void ModuleFetcher::read_next(const std::string& hash) {
  const size_t number = fetches_.at(hash).so_far.size() / kChunkSize;
  const auto append = [this, hash](const Result<Store::Listing>& listing) {
    if (!listing || listing->items.size() != 1) return start_over(hash);
    const Bytes& chunk = *listing->items.front().value;
    fetches_.at(hash).so_far += chunk;
    if (chunk.size() == kChunkSize) return read_next(hash);
    verify(hash);
  };
  context_.store.list(keys::chunk(hash, number), lifetime_.guard(append));
}

void ModuleFetcher::verify(const std::string& hash) {
  const auto wasm = std::make_shared<Bytes>(std::move(fetches_.at(hash).so_far));
  const auto deliver = [this, hash, wasm](const std::string& found) {
    if (found != hash) {
      context_.log(fmt::format("module {} in etcd does not match its hash", hash));
      return start_over(hash);
    }
    const Fetch fetch = std::move(fetches_.extract(hash).mapped());
    for (size_t i = 0; i + 1 < fetch.waiting.size(); ++i) fetch.waiting[i](*wasm);
    fetch.waiting.back()(std::move(*wasm));
  };
  offload(
      context_.loop, Lane::kBulk, [wasm] { return to_hex(sha256(*wasm)); },
      lifetime_.guard(deliver));
}

void ModuleFetcher::start_over(const std::string& hash) {
  Fetch& fetch = fetches_.at(hash);
  std::erase_if(fetch.askers, [](const auto& asker) { return asker.expired(); });
  if (fetch.askers.empty()) {
    fetches_.erase(hash);
    return;
  }
  fetch.so_far.clear();
  fetch.retry->set(context_.loop.now() + kRetry);
}

}  // namespace tercet::cluster
