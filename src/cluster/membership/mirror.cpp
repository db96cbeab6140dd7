#include "cluster/membership/mirror.h"

#include <algorithm>

namespace tercet::cluster {
namespace {

constexpr Duration kListRetry = 250ms;

}  // namespace

Mirror::Mirror(const Context& context, std::string prefix, OnChanges on_changes)
    : context_(context),
      prefix_(std::move(prefix)),
      on_changes_(std::move(on_changes)),
      retry_(context.loop.make_timer([this] { refresh(); })) {
  refresh();
}

void Mirror::refresh() {
  if (std::exchange(listing_, true)) return;
  const auto listed = [this, asked = context_.loop.now(), seen = std::max(revision_, foreseen_)](
                          const Result<Store::Listing>& listing) {
    listing_ = false;
    if (!std::exchange(has_failed_, !listing) && !listing) {
      context_.log(fmt::format("cannot list {}: {}", prefix_, listing.error().message));
    }
    if (!listing) {
      broken_at_ = context_.loop.now();
      return retry_->set(broken_at_ + kListRetry);
    }
    if (!contradicts(*listing, seen)) {
      listed_at_ = asked;
      return adopt(*listing);
    }
    watch_.reset();
    context_.on_rollback();
  };
  context_.store.list(prefix_, lifetime_.guard(listed));
}

// A linearizable read holds all that was seen before it was asked for. But a restored etcd may have
// made as many revisions again by now, and then it is what they wrote that differs.
bool Mirror::contradicts(const Store::Listing& listing, Store::Revision seen_before) const {
  if (listing.revision < seen_before) return true;
  if (listing.revision < revision_) return false;
  const auto is_rewritten = [&](const Store::Item& item) {
    const Store::Item held = get(item.key);
    if (item.modified > revision_ || held.modified > listing.revision) return false;
    return held.modified != item.modified || held.value != item.value;
  };
  // With no revision in which it can have been deleted.
  const auto has_vanished = [&](const auto& entry) {
    const auto& [key, held] = entry;
    return std::max(held.modified, revision_) == listing.revision &&
           !std::ranges::binary_search(listing.items, key, {}, &Store::Item::key);
  };
  return std::ranges::any_of(listing.items, is_rewritten) ||
         std::ranges::any_of(items_, has_vanished);
}

void Mirror::foresee(std::vector<Store::Item> records) {
  if (revision_ == 0) return;
  std::erase_if(records, [&](const Store::Item& item) { return item.modified <= revision_; });
  for (const Store::Item& item : records) foreseen_ = std::max(foreseen_, item.modified);
  apply(std::move(records));
}

Store::Item Mirror::get(const std::string& key) const {
  const auto found = items_.find(key);
  return found == items_.end() ? Store::Item{key} : found->second;
}

std::vector<Store::Item> Mirror::under(const std::string& prefix) const {
  std::vector<Store::Item> items;
  for (auto at = items_.lower_bound(prefix); at != items_.end() && at->first.starts_with(prefix);
       ++at) {
    items.push_back(at->second);
  }
  return items;
}

void Mirror::adopt(const Store::Listing& listing) {
  // The watch ran on meanwhile, and may have overtaken the listing.
  const bool overtaken = listing.revision < revision_;
  const std::vector<Store::Item> missed =
      overtaken ? std::vector<Store::Item>() : differences(listing);
  revision_ = std::max(revision_, listing.revision);
  // A new watch is a new connection, so one that has missed nothing is kept.
  if (watch_ && missed.empty()) return;
  broken_at_ = context_.loop.now();
  watch_ = context_.store.watch(
      prefix_, revision_,
      {.on_changes = std::bind_front(&Mirror::follow, this), .on_broken = [this] {
         retry_->set(context_.loop.now() + kListRetry / 5);
         watch_.reset();
       }});
  if (!overtaken) apply(missed);
}

std::vector<Store::Item> Mirror::differences(const Store::Listing& listing) const {
  std::vector<Store::Item> changes;
  for (const auto& [key, item] : items_) {
    if (!std::ranges::binary_search(listing.items, key, {}, &Store::Item::key)) {
      changes.push_back({key, std::nullopt, listing.revision});
    }
  }
  for (const Store::Item& item : listing.items) {
    if (item.modified > revision_) changes.push_back(item);
  }
  return changes;
}

void Mirror::follow(std::vector<Store::Item> changes) {
  std::erase_if(changes, [&](const Store::Item& item) { return item.modified <= revision_; });
  if (!changes.empty()) revision_ = changes.back().modified;
  apply(std::move(changes));
}

void Mirror::apply(std::vector<Store::Item> changes) {
  std::erase_if(changes, [&](const Store::Item& item) {
    const auto held = items_.find(item.key);
    return held != items_.end() && held->second.modified >= item.modified;
  });
  for (const Store::Item& item : changes) {
    if (item.value) {
      items_[item.key] = item;
    } else {
      items_.erase(item.key);
    }
  }
  on_changes_(changes);
}

}  // namespace tercet::cluster
