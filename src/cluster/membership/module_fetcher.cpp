#include "cluster/membership/module_fetcher.h"

#include "cluster/membership/keys.h"
#include "cluster/membership/packed_module.h"
#include "common/base/large_buffer.h"
#include "common/model/spec.h"
#include "common/runtime/offload.h"

namespace tercet::cluster {
namespace {

constexpr Duration kFetchRetry = 250ms;
constexpr size_t kChunksAtOnce = 4;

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
  return found == fetches_.end() ? 0 : found->second.stored.size();
}

// Most modules have one chunk. The rest of a large one is asked for several at a time, perhaps
// beyond its end.
void ModuleFetcher::read_next(const std::string& hash) {
  const size_t first = fetches_.at(hash).stored.size() / kChunkSize;
  const size_t count = first == 0 ? 1 : kChunksAtOnce;
  const auto round =
      std::make_shared<Round>(Round{std::vector<std::optional<Bytes>>(count), count});
  for (size_t i = 0; i < count; ++i) {
    const auto note = [this, hash, round, i](const Result<Store::Listing>& listing) {
      if (listing && listing->items.size() == 1) round->chunks[i] = listing->items.front().value;
      if (--round->unanswered == 0) append(hash, *round);
    };
    context_.store.list(keys::chunk(hash, first + i), lifetime_.guard(note));
  }
}

void ModuleFetcher::append(const std::string& hash, const Round& round) {
  Bytes& stored = fetches_.at(hash).stored;
  // Only address space. A buffer that grew by doubling would be copied on the loop.
  if (stored.size() > 4 * kChunkSize) stored.reserve(kMaxExportedState);
  for (const std::optional<Bytes>& chunk : round.chunks) {
    if (!chunk || stored.size() + chunk->size() > kMaxExportedState) return start_over(hash);
    stored += *chunk;
    if (chunk->size() != kChunkSize) return verify(hash);
  }
  read_next(hash);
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
  auto unpack = [hash, stored = std::exchange(fetches_.at(hash).stored, {})]() mutable {
    return unpack_module({hash, SharedBytes(share_large(std::move(stored)))});
  };
  offload(context_.loop, Lane::kBulk, std::move(unpack), lifetime_.guard(deliver));
}

void ModuleFetcher::start_over(const std::string& hash) {
  Fetch& fetch = fetches_.at(hash);
  std::erase_if(fetch.askers, [](const auto& asker) { return asker.expired(); });
  if (fetch.askers.empty()) {
    fetches_.erase(hash);
    return;
  }
  fetch.stored.clear();
  fetch.retry->set(context_.loop.now() + kFetchRetry);
}

}  // namespace tercet::cluster
