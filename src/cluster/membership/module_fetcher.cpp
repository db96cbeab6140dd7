#include "cluster/membership/module_fetcher.h"

#include "cluster/membership/keys.h"
#include "cluster/membership/packed_module.h"
#include "common/runtime/offload.h"

namespace tercet::cluster {
namespace {

constexpr Duration kRetry = 250ms;

}  // namespace

ModuleFetcher::ModuleFetcher(const Context& context, Needed needed)
    : context_(context), needed_(std::move(needed)) {}

void ModuleFetcher::fetch(const std::string& hash, Done done, std::weak_ptr<char> asker) {
  const auto [at, is_new] = fetches_.try_emplace(hash);
  at->second.waiting.push_back(std::move(done));
  if (!asker.expired()) at->second.askers.push_back(std::move(asker));
  if (!is_new) return;
  at->second.retry = context_.loop.make_timer([this, hash] { read_next(hash); });
  read_next(hash);
}

size_t ModuleFetcher::bytes_fetched(const std::string& hash) const {
  const auto found = fetches_.find(hash);
  return found == fetches_.end() ? 0 : found->second.chunks.size() * kChunkSize;
}

void ModuleFetcher::read_next(const std::string& hash) {
  const auto append = [this, hash](const Result<Store::Listing>& listing) {
    if (!listing || listing->items.size() != 1) return start_over(hash);
    const Bytes& chunk = fetches_.at(hash).chunks.emplace_back(*listing->items.front().value);
    chunk.size() == kChunkSize ? read_next(hash) : verify(hash);
  };
  context_.store.list(keys::chunk(hash, fetches_.at(hash).chunks.size()), lifetime_.guard(append));
}

void ModuleFetcher::verify(const std::string& hash) {
  const auto deliver = [this, hash](const std::optional<SharedBytes>& wasm) {
    if (!wasm) {
      context_.log(fmt::format("module {} in etcd does not match its hash", hash));
      return start_over(hash);
    }
    const Fetch fetch = std::move(fetches_.extract(hash).mapped());
    for (const Done& done : fetch.waiting) done(*wasm);
  };
  auto unpack = [hash, chunks = std::exchange(fetches_.at(hash).chunks, {})]() mutable {
    Bytes stored;
    stored.reserve(chunks.size() * kChunkSize);
    for (Bytes& chunk : chunks) stored += Bytes(std::move(chunk));
    return unpack_module({hash, SharedBytes(std::move(stored))});
  };
  offload(context_.loop, Lane::kBulk, std::move(unpack), lifetime_.guard(deliver));
}

void ModuleFetcher::start_over(const std::string& hash) {
  Fetch& fetch = fetches_.at(hash);
  std::erase_if(fetch.askers, [](const auto& asker) { return asker.expired(); });
  if (!needed_(hash) && fetch.askers.empty()) {
    fetches_.erase(hash);
    return;
  }
  fetch.chunks.clear();
  fetch.retry->set(context_.loop.now() + kRetry);
}

}  // namespace tercet::cluster
