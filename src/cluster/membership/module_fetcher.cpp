#include "cluster/membership/module_fetcher.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/spec/spec.h"

namespace tercet::cluster {
namespace {

// A source runs alone for this long, and for a little longer with each chunk that it has given.
constexpr Duration kHeadStart = 250ms;
constexpr Duration kHeadStartPerChunk = 8ms;
constexpr Duration kLongestHeadStart = 1s;

}  // namespace

std::vector<ModuleSource> module_sources_of(const Assignment& assignment) {
  std::vector<ModuleSource> sources;
  for (const Member& member : assignment.members()) {
    if (!member.is_vacated()) sources.push_back(ModuleSource::of(member));
  }
  return sources;
}

void ModuleFetcher::fetch(const std::string& hash, Done done, std::weak_ptr<char> asker) {
  const auto [at, is_new] = fetches_.try_emplace(hash);
  Fetch& fetch = at->second;
  fetch.waiting.push_back(std::move(done));
  fetch.askers.push_back(std::move(asker));
  if (!is_new) return;
  fetch.next_source = context_.loop.make_timer([this, hash] { on_timer(hash); });
  fetch.next_source->set(context_.loop.now() + kHeadStart);
  suggest(hash, locate_(hash, /*is_retry=*/false));
}

void ModuleFetcher::suggest(const std::string& hash, const std::vector<ModuleSource>& sources) {
  const auto found = fetches_.find(hash);
  if (found == fetches_.end()) return;
  std::deque<ModuleSource>& untried = found->second.untried;
  for (const ModuleSource& source : sources) std::erase(untried, source);
  untried.insert(untried.begin(), sources.begin(), sources.end());
  if (found->second.downloads.empty()) start_next(hash);
}

void ModuleFetcher::supply(const std::string& hash, const Bytes& content) {
  if (fetches_.contains(hash) && to_hex(sha256(content)) == hash)
    on_end(hash, {Role::kController}, SharedBytes(content));
}

size_t ModuleFetcher::bytes_fetched(const std::string& hash) const {
  const auto found = fetches_.find(hash);
  if (found == fetches_.end()) return 0;
  size_t most = 0;
  for (const auto& [source, download] : found->second.downloads)
    most = std::max(most, download.bytes_received());
  return most;
}

void ModuleFetcher::on_timer(const std::string& hash) {
  const auto at = fetches_.find(hash);
  Fetch& fetch = at->second;
  std::erase_if(fetch.askers, [](const auto& asker) { return asker.expired(); });
  if (fetch.askers.empty()) {
    fetches_.erase(at);
    return;
  }
  fetch.next_source->set(context_.loop.now() + kHeadStart);
  if (fetch.untried.empty())
    std::ranges::copy(locate_(hash, /*is_retry=*/true), std::back_inserter(fetch.untried));
  start_next(hash);
}

void ModuleFetcher::start_next(const std::string& hash) {
  Fetch& fetch = fetches_.at(hash);
  std::erase_if(fetch.untried,
                [&](const auto& source) { return fetch.downloads.contains(source); });
  if (fetch.untried.empty()) return;
  const ModuleSource source = std::move(fetch.untried.front());
  fetch.untried.pop_front();
  fetch.last_started = context_.loop.now();
  fetch.next_source->set(fetch.last_started + kHeadStart);
  const auto on_own_chunk = [this, hash, source, &fetch] {
    const size_t own = fetch.downloads.at(source).bytes_received();
    if (own <= kMaxModuleSize) return on_chunk(hash);
    // It is a restored state, of which a host has no room for several copies.
    std::erase_if(fetch.downloads,
                  [&](const auto& each) { return each.second.bytes_received() < own; });
    fetch.next_source->set(context_.loop.now() + ModuleDownload::kSilenceLimit);
  };
  fetch.downloads.try_emplace(
      source, context_, source, hash, tickets_(),
      ModuleDownload::Handler{on_own_chunk,
                              std::bind_front(&ModuleFetcher::on_end, this, hash, source)});
}

void ModuleFetcher::on_chunk(const std::string& hash) {
  const Fetch& fetch = fetches_.at(hash);
  const auto chunks = static_cast<int64_t>(bytes_fetched(hash) / kChunkSize);
  const RealTime until =
      fetch.last_started + std::min(kHeadStart + chunks * kHeadStartPerChunk, kLongestHeadStart);
  if (until > context_.loop.now()) fetch.next_source->set(until);
}

void ModuleFetcher::on_end(const std::string& hash, const ModuleSource& source,
                           const std::optional<SharedBytes>& wasm) {
  if (!wasm) {
    fetches_.at(hash).downloads.erase(source);
    return start_next(hash);
  }
  const std::vector<Done> waiting = std::move(fetches_.extract(hash).mapped().waiting);
  for (const Done& done : waiting) done(*wasm);
}

}  // namespace tercet::cluster
