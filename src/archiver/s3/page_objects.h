// How a large ledger's cold pages lie in S3, where an object can only be written whole.
//
//   pages-SUCCESSION-ID   a pack: up to 8 MiB of pages of one region, with their numbers
//                         or a manifest: for one snapshot, each region's hash and its chain of
//                         packs
//
// A region's chain is its packs in the order in which they are applied. A new snapshot adds packs
// with only the pages that changed. When a chain would weigh over twice its region, the region is
// written afresh, and the old packs go once no manifest names them. So uploads stay in proportion
// to what changed, and one snapshot needs at most about twice its size.
//
// Every object is sealed as a closed file is. Its ID is a keyed hash of what it stands for, so an
// upload that was cut off goes on from where it was.

#pragma once

#include "archiver/s3/s3_folder.h"
#include "archiver/store/catalog.h"
#include "common/model/secret.h"

namespace tercet::archive {

using PageObjectId = uint64_t;

struct PackedPage {
  uint32_t number = 0;
  ByteView content;  // Empty for zeros.
  TERCET_FIELDS(number, content)
};

struct RegionChain {
  uint32_t index = 0;
  cold::PageHash hash;
  uint32_t weight = 0;  // Of all its packs, in pages.
  std::vector<PageObjectId> packs;
  TERCET_FIELDS(index, hash, weight, packs)
};

struct PageManifest {
  std::vector<RegionChain> regions;  // Those that are not zeros, by index.

  const RegionChain* find(uint32_t index) const;
  TERCET_FIELDS(regions)
};

// The objects of one succession.
class PageObjects {
 public:
  static constexpr std::string_view kPrefix = "pages-";

  PageObjects(const Secret& key, GuestId succession) : key_(key), succession_(succession) {}

  // These differ by run, so an archiver that found an object damaged never counts on it again.
  PageObjectId id_of_manifest(const LogRun& run, const ReplayBase& base) const;
  PageObjectId id_of_pack(const LogRun& run, ByteView encoded_page_names) const;

  std::string name_of(PageObjectId id) const;
  std::set<PageObjectId> ids_among(const std::set<std::string>& names) const;

  Bytes seal(PageObjectId id, ByteView content) const;
  // Empty if it is damaged.
  std::optional<Bytes> open(PageObjectId id, ByteView sealed) const;
  std::optional<PageManifest> open_manifest(PageObjectId id, ByteView sealed) const;

 private:
  PageObjectId id_of(ByteView description) const;
  std::string prefix() const;

  const Secret key_;
  const GuestId succession_;
};

}  // namespace tercet::archive
