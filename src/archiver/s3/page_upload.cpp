#include "archiver/s3/page_upload.h"

#include <algorithm>

#include "common/base/codec.h"
#include "guest/cold/cold_tree.h"

namespace tercet::archive {
namespace {

constexpr size_t kPagesPerPack = 2048;
// A small pack still costs a request. So no chain has over 72.
constexpr size_t kLeastChangeWeight = 256;
constexpr size_t kPacksPlannedAtOnce = 128;

using NumberedPages = std::vector<std::pair<uint32_t, cold::PageRef>>;

// Adds the pages beneath `at` in which two trees differ, in order, as `after` has them.
Result<> list_changed_pages(cold::PageFile& file, cold::TreePosition at,
                            const cold::PageRef& before, const cold::PageRef& after,
                            NumberedPages& pages) {
  if (before.hash == after.hash) return {};
  if (at.level == 0) {
    pages.emplace_back(at.index, after);
    return {};
  }
  cold::TreeNode old_node, new_node;
  TERCET_TRY(file.read_node(at, before, old_node));
  TERCET_TRY(file.read_node(at, after, new_node));
  for (uint32_t place = 0; place < cold::kFanOut; ++place)
    TERCET_TRY(list_changed_pages(file, at.child(place), old_node.child(place),
                                  new_node.child(place), pages));
  return {};
}

Result<Bytes> read_pack(cold::PageFile& file, const NumberedPages& pages) {
  for (const auto& [number, ref] : pages) file.prefetch(ref);
  Bytes pack;
  cold::PageBytes content;
  for (const auto& [number, ref] : pages) {
    TERCET_TRY(file.read_page(number, ref, content));
    encode_to(pack, PackedPage{number, {content.data(), ref.hash.is_zero() ? 0 : content.size()}});
  }
  return pack;
}

}  // namespace

// One succession's part of one upload.
class PageUpload::Round {
 public:
  Round(const S3Location& location, const std::stop_token& stop, const PageObjects& objects,
        const std::set<std::string>& listed, Sent& sent)
      : location_(location),
        stop_(stop),
        objects_(objects),
        sent_(sent),
        present_(objects.ids_among(listed)) {}

  // After a restart, it goes on from the last snapshot that S3 has.
  Result<> resume_from(const Succession* former) {
    if (sent_.last || !former) return {};
    std::optional<PageObjectId> last;
    for (const LogRun& run : former->runs) {
      for (const ReplayBase& base : run.bases) {
        if (base.has_cold_pages()) last = objects_.id_of_manifest(run, base);
      }
    }
    if (!last) return {};
    TERCET_TRY(load_manifest(*last));
    if (sent_.manifests.contains(*last)) sent_.last = last;
    return {};
  }

  // False if a page cannot be read here.
  Result<bool> send(const LogRun& run, const ReplayBase& base, const cold::SharedVersion& version) {
    const PageObjectId id = objects_.id_of_manifest(run, base);
    TERCET_TRY(load_manifest(id));
    if (!sent_.manifests.contains(id) || !keep(id)) {
      // It lacks some pack, and its other regions stay as they are.
      if (sent_.manifests.contains(id))
        std::tie(sent_.last, sent_.last_version) = std::pair(id, version);
      is_unreadable_ = false;
      const Result<> written = write_manifest(id, run, version);
      if (!written && is_unreadable_) return false;
      TERCET_TRY(written);
      TERCET_CHECK(keep(id));
    }
    sent_.last = id;
    sent_.last_version = version;
    return true;
  }

  // Takes the names of the objects that are to stay out of `unneeded`.
  void finish(bool keeps_all, std::set<std::string>& unneeded) {
    for (const PageObjectId id : keeps_all ? present_ : needed_)
      unneeded.erase(objects_.name_of(id));
    std::erase_if(sent_.manifests, [this](const auto& each) {
      return each.first != sent_.last && !needed_.contains(each.first);
    });
  }

 private:
  struct PlannedPack {
    PageObjectId id = 0;
    NumberedPages pages;
  };

  // One that is damaged stays out of the cache, and so is written again.
  Result<> load_manifest(PageObjectId id) {
    if (sent_.manifests.contains(id) || !present_.contains(id)) return {};
    const Result<Bytes> sealed = s3_.get_or_empty(objects_.name_of(id));
    TERCET_TRY(sealed);
    if (auto manifest = objects_.open_manifest(id, *sealed))
      sent_.manifests[id] = std::move(*manifest);
    return {};
  }

  // False unless S3 has that manifest and all its packs.
  bool keep(PageObjectId id) {
    needed_.insert(id);
    bool is_whole = present_.contains(id);
    for (const RegionChain& region : sent_.manifests.at(id).regions) {
      needed_.insert(region.packs.begin(), region.packs.end());
      is_whole &= is_present(region);
    }
    return is_whole;
  }

  bool is_present(const RegionChain& region) const {
    return std::ranges::all_of(region.packs,
                               [this](PageObjectId id) { return present_.contains(id); });
  }

  template <class T>
  Result<T> from_own_disk(Result<T> read) {
    if (!read) is_unreadable_ = true;
    return read;
  }

  Result<> write_manifest(PageObjectId id, const LogRun& run, const cold::SharedVersion& version) {
    planned_.clear();
    cold::ColdTree tree(version);
    // The archive may have dropped the succession's file since, and begun another.
    const bool has_last = sent_.last_version && sent_.last_version->file == version->file;
    cold::ColdTree last_tree(has_last ? sent_.last_version : version->file->pin());
    const auto regions = from_own_disk(tree.regions());
    TERCET_TRY(regions);
    PageManifest manifest;
    for (const uint32_t index : *regions) {
      Result<RegionChain> region = from_own_disk(plan_region(run, index, tree, last_tree));
      TERCET_TRY(region);
      manifest.regions.push_back(std::move(*region));
      if (planned_.size() >= kPacksPlannedAtOnce) TERCET_TRY(write_planned_packs(tree.file()));
    }
    TERCET_TRY(write_planned_packs(tree.file()));
    TERCET_TRY(s3_.put(objects_.name_of(id), objects_.seal(id, encode(manifest))));
    present_.insert(id);
    sent_.manifests[id] = std::move(manifest);
    return {};
  }

  Result<RegionChain> plan_region(const LogRun& run, uint32_t index, cold::ColdTree& tree,
                                  cold::ColdTree& last_tree) {
    const cold::TreePosition at{cold::kRegionLevel, index};
    const Result<cold::PageRef> ref = tree.find(at);
    TERCET_TRY(ref);
    const RegionChain* last = sent_.last ? sent_.manifests.at(*sent_.last).find(index) : nullptr;
    if (last && !is_present(*last)) last = nullptr;
    if (last && last->hash == ref->hash) return *last;

    NumberedPages all, changed;
    TERCET_TRY(list_changed_pages(tree.file(), at, {}, *ref, all));
    const cold::PageRef last_ref = last_tree.find(at).value_or(cold::PageRef{});
    if (last && last->hash == last_ref.hash &&
        list_changed_pages(tree.file(), at, last_ref, *ref, changed)) {
      const auto weight =
          static_cast<uint32_t>(last->weight + std::max(changed.size(), kLeastChangeWeight));
      if (weight <= 2 * all.size())
        return plan_packs(run, {index, ref->hash, weight, last->packs}, changed);
    }
    return plan_packs(run, {index, ref->hash, static_cast<uint32_t>(all.size())}, all);
  }

  RegionChain plan_packs(const LogRun& run, RegionChain region, const NumberedPages& pages) {
    for (size_t first = 0; first < pages.size(); first += kPagesPerPack) {
      NumberedPages some(pages.begin() + first,
                         pages.begin() + std::min(first + kPagesPerPack, pages.size()));
      Bytes names;
      for (const auto& [number, ref] : some) encode_to(names, number, ref.hash);
      const PageObjectId id = region.packs.emplace_back(objects_.id_of_pack(run, names));
      needed_.insert(id);
      if (!present_.contains(id)) planned_.push_back({id, std::move(some)});
    }
    return region;
  }

  Result<> write_planned_packs(cold::PageFile& file) {
    TERCET_TRY(for_each_in_parallel(
        location_, stop_, planned_, [&](S3Folder& s3, const PlannedPack& pack) {
          return from_own_disk(read_pack(file, pack.pages)).and_then([&](const Bytes& content) {
            return s3.put(objects_.name_of(pack.id), objects_.seal(pack.id, content));
          });
        }));
    for (const PlannedPack& pack : std::exchange(planned_, {})) present_.insert(pack.id);
    return {};
  }

  const S3Location& location_;
  const std::stop_token stop_;
  const PageObjects objects_;
  Sent& sent_;
  S3Folder s3_{location_, stop_};
  std::set<PageObjectId> present_;
  std::set<PageObjectId> needed_;
  std::vector<PlannedPack> planned_;
  std::atomic<bool> is_unreadable_ = false;
};

Result<PageUpload::Versions> PageUpload::pin_versions(const Catalog& catalog) const {
  Versions versions;
  for (const auto& [id, succession] : catalog.successions()) {
    for (const LogRun& run : succession.runs) {
      for (const ReplayBase& base : run.bases) {
        if (base.cold.ref.hash.is_zero()) continue;
        const cold::SharedVersion& version = versions[id][base.cold.ref] =
            find_version_(id, base.cold.ref);
        if (!version && base.has_cold_pages())
          return fail("a snapshot of {} has just been replaced", run.spec.name);
      }
    }
  }
  return versions;
}

Result<PageUpload::Outcome> PageUpload::upload(const Catalog& catalog, const Versions& versions,
                                               const Catalog& former,
                                               const std::set<std::string>& objects,
                                               const std::stop_token& stop) {
  std::erase_if(sent_, [&](const auto& each) { return !versions.contains(each.first); });
  std::set<std::string> unneeded = objects;
  std::erase_if(unneeded,
                [](const std::string& name) { return !name.starts_with(PageObjects::kPrefix); });
  Outcome outcome;
  for (const auto& [id, version_by_root] : versions) {
    const std::vector<LogRun>& runs = catalog.find(id)->runs;
    // The operator may yet put back what S3 had lost, so the rest stays, but is not built on.
    const bool has_lost_pages = std::ranges::any_of(runs, [](const LogRun& run) {
      return !std::ranges::all_of(run.bases, &std::string::empty, &ReplayBase::why_pages_are_lost);
    });
    Round round(location_, stop, {key_, id}, objects, sent_[id]);
    TERCET_TRY(round.resume_from(has_lost_pages ? nullptr : former.find(id)));
    Result<bool> has_newest = true;
    for (const LogRun& run : runs) {
      for (const ReplayBase& base : run.bases) {
        if (base.has_cold_pages())
          has_newest = round.send(run, base, version_by_root.at(base.cold.ref));
        TERCET_TRY(has_newest);
      }
    }
    round.finish(/*keeps_all=*/has_lost_pages || !*has_newest, unneeded);
    if (*has_newest) continue;
    outcome.incomplete.push_back(id);
    outcome.why_incomplete =
        fmt::format("a block of {} is damaged on this disk, so S3 keeps what it had of that guest",
                    runs.back().spec.name);
  }
  outcome.unneeded.assign(unneeded.begin(), unneeded.end());
  return outcome;
}

}  // namespace tercet::archive
