#include "archiver/s3/page_objects.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "archiver/store/sealed_file.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::archive {

const RegionChain* PageManifest::find(uint32_t index) const {
  const auto found = std::ranges::lower_bound(regions, index, {}, &RegionChain::index);
  return found != regions.end() && found->index == index ? &*found : nullptr;
}

PageObjectId PageObjects::id_of(ByteView description) const {
  const ByteView key(reinterpret_cast<const char*>(key_.data()), key_.size());
  const Bytes hash = keyed_hash(key, encode(ByteView("page object"), succession_, description));
  PageObjectId id = 0;
  std::memcpy(&id, hash.data(), sizeof id);
  return id;
}

PageObjectId PageObjects::id_of_manifest(const LogRun& run, const ReplayBase& base) const {
  return id_of(encode(ByteView("manifest"), run.number, base.cold.ref.hash));
}

PageObjectId PageObjects::id_of_pack(const LogRun& run, ByteView encoded_page_names) const {
  return id_of(encode(ByteView("pack"), run.number, encoded_page_names));
}

std::string PageObjects::prefix() const {
  return fmt::format("{}{:016x}-", kPrefix, succession_.value);
}

std::string PageObjects::name_of(PageObjectId id) const {
  return fmt::format("{}{:016x}", prefix(), id);
}

std::set<PageObjectId> PageObjects::ids_among(const std::set<std::string>& names) const {
  std::set<PageObjectId> ids;
  const std::string start = prefix();
  for (auto name = names.lower_bound(start); name != names.end() && name->starts_with(start);
       ++name) {
    PageObjectId id = 0;
    std::from_chars(name->data() + start.size(), name->data() + name->size(), id, 16);
    if (*name == name_of(id)) ids.insert(id);
  }
  return ids;
}

Bytes PageObjects::seal(PageObjectId id, ByteView content) const {
  return seal_bytes(key_, name_of(id), {content});
}

std::optional<Bytes> PageObjects::open(PageObjectId id, ByteView sealed) const {
  Bytes content;
  if (!read_sealed_bytes(sealed, key_, name_of(id), [&](ByteView only) { content = only; }))
    return std::nullopt;
  return content;
}

std::optional<PageManifest> PageObjects::open_manifest(PageObjectId id, ByteView sealed) const {
  const std::optional<Bytes> content = open(id, sealed);
  return content ? decode<PageManifest>(ByteView(*content)) : std::nullopt;
}

}  // namespace tercet::archive
