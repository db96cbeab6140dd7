#include "archiver/s3/page_download.h"

#include <algorithm>

#include "archiver/core/cold_archive.h"
#include "common/base/codec.h"

namespace tercet::archive {
namespace {

// Of one succession. Each snapshot is built on the one before it, so they share their slots.
class PageDownload {
 public:
  PageDownload(const S3Location& location, const PageObjects& objects,
               const std::set<std::string>& listed, cold::PageFile& file)
      : location_(location),
        objects_(objects),
        present_(objects.ids_among(listed)),
        last_version_(file.pin()) {}

  Result<> fetch(const LogRun& run, ReplayBase& base) {
    damage_.clear();
    const Result<> built = build_tree(objects_.id_of_manifest(run, base), base.cold.ref.hash);
    if (damage_.empty()) TERCET_TRY(built);
    base.why_pages_are_lost = damage_;
    if (built) base.cold = {last_version_->root, last_version_->file->size()};
    return {};
  }

 private:
  tl::unexpected<Error> damaged(PageObjectId id, std::string_view how) {
    damage_ = fmt::format("its blocks cannot be fetched: the object {} in S3 {}",
                          objects_.name_of(id), how);
    return fail("{}", damage_);
  }

  Result<std::map<PageObjectId, Bytes>> get_all(const std::vector<PageObjectId>& ids) {
    std::map<PageObjectId, Bytes> contents;
    for (const PageObjectId id : ids) {
      if (!present_.contains(id)) return damaged(id, "is missing");
      contents[id];
    }
    TERCET_TRY(for_each_in_parallel(location_, {}, ids, [&](S3Folder& s3, PageObjectId id) {
      return s3.get_or_empty(objects_.name_of(id)).map([&](const Bytes& sealed) {
        Bytes content = objects_.open(id, sealed).value_or("");
        const std::lock_guard lock(mutex_);  // A chain may have one pack twice.
        contents.at(id) = std::move(content);
      });
    }));
    for (const auto& [id, content] : contents) {
      if (content.empty()) return damaged(id, "is damaged");
    }
    return contents;
  }

  Result<> build_tree(PageObjectId id, const cold::PageHash& root) {
    const auto content = get_all({id});
    TERCET_TRY(content);
    std::optional<PageManifest> manifest = decode<PageManifest>(ByteView(content->at(id)));
    if (!manifest) return damaged(id, "is of a later release");

    cold::ColdTree tree(last_version_);
    for (const RegionChain& last : last_manifest_.regions) {
      if (!manifest->find(last.index)) TERCET_TRY(tree.clear({cold::kRegionLevel, last.index}));
    }
    for (const RegionChain& region : manifest->regions) TERCET_TRY(build_region(region, tree));
    TERCET_TRY(tree.flush());
    if (tree.version()->root.hash != root) return damaged(id, "does not give the snapshot's hash");
    last_version_ = tree.version();
    last_manifest_ = std::move(*manifest);
    return {};
  }

  Result<> build_region(const RegionChain& region, cold::ColdTree& tree) {
    const RegionChain* last = last_manifest_.find(region.index);
    if (last && last->hash == region.hash) return {};
    const bool goes_on = last && last->packs.size() < region.packs.size() &&
                         std::equal(last->packs.begin(), last->packs.end(), region.packs.begin());
    const std::vector packs(region.packs.begin() + (goes_on ? last->packs.size() : 0),
                            region.packs.end());
    const auto contents = get_all(packs);
    TERCET_TRY(contents);

    // A page that no pack has stays as it is if the chain goes on, and is otherwise zeros.
    std::vector<std::optional<ByteView>> pages(cold::kRegionPages,
                                               goes_on ? std::nullopt : std::optional(ByteView()));
    for (const PageObjectId id : packs) {
      for (Decoder decoder{ByteView(contents->at(id))}; !decoder.at_end();) {
        const auto page = decoder.take<PackedPage>();
        if (!decoder.ok() || page.number / cold::kRegionPages != region.index ||
            (!page.content.empty() && page.content.size() != kPageSize)) {
          return damaged(id, "is of a later release");
        }
        pages[page.number % cold::kRegionPages] = page.content;
      }
    }
    for (uint32_t place = 0; place < cold::kRegionPages; ++place) {
      if (const std::optional<ByteView>& content = pages[place])
        TERCET_TRY(tree.write(region.index * cold::kRegionPages + place, *content,
                              cold::PageHash::of(*content)));
    }
    return {};
  }

  const S3Location& location_;
  const PageObjects objects_;
  const std::set<PageObjectId> present_;
  cold::SharedVersion last_version_;
  PageManifest last_manifest_;
  std::string damage_;
  std::mutex mutex_;
};

}  // namespace

Result<> download_cold_pages(const S3Location& location, const std::set<std::string>& objects,
                             const Secret& key, Disk& disk, Catalog& catalog) {
  for (const auto& [id, succession] : catalog.successions()) {
    const std::shared_ptr<cold::PageFile> file = archived_page_file(disk, key, id);
    std::optional<PageDownload> download;
    std::vector<LogRun> runs = succession.runs;
    for (LogRun& run : runs) {
      for (ReplayBase& base : std::exchange(run.bases, {})) {
        if (!base.cold.ref.hash.is_zero()) {
          if (!download) {
            // An earlier start may have got part of the way.
            TERCET_TRY(host::open_file_of_pages(disk, id).and_then(
                [](const auto& old) { return old->truncate(0); }));
            download.emplace(location, PageObjects(key, id), objects, *file);
          }
          TERCET_TRY(download->fetch(run, base));
        }
        // An earlier snapshot and the run's log give the same state.
        const bool has_stand_in = !run.bases.empty() && run.bases.back().why_pages_are_lost.empty();
        if (base.why_pages_are_lost.empty() || !has_stand_in) run.bases.push_back(std::move(base));
      }
    }
    TERCET_TRY(file->sync());
    catalog.replace_runs(id, std::move(runs), catalog);
  }
  return {};
}

}  // namespace tercet::archive
