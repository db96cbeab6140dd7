#include "protocol/archive/register_origins.h"

#include <fmt/format.h>

#include <sstream>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace tercet::archive {
namespace {

// An origin that says how much of something a register has. It is printed as
// "KIND SOURCE TERM REVISION RANDOM".
struct OriginExtent {
  std::string source;
  RegisterMark mark;
};

constexpr std::string_view kCut = "cut";
constexpr std::string_view kFormerSite = "site";

std::string print_extent(std::string_view kind, const OriginExtent& extent, ByteView random) {
  return fmt::format("{} {} {} {} {}", kind, extent.source, extent.mark.term, extent.mark.revision,
                     to_hex(random));
}

std::optional<OriginExtent> parse_extent(std::string_view kind, const std::string& origin) {
  std::istringstream words(origin);
  std::string first;
  OriginExtent extent;
  words >> first >> extent.source >> extent.mark.term >> extent.mark.revision;
  return words && first == kind ? std::optional(std::move(extent)) : std::nullopt;
}

// A hash has a fixed length and no spaces, even if the origin is a cut itself.
std::string source_name(const std::string& origin) {
  return fmt::format("{:016x}", checksum(origin));
}

bool has_origin(const RegisterCopy& copy, const std::string& origin) {
  return std::ranges::count(copy.origins, origin) > 0;
}

// Whether `copy` went on past all the cuts that `other` has made in its line.
bool goes_past_cut(const RegisterCopy& copy, const RegisterCopy& other) {
  const std::string line = source_name(copy.origins.back());
  bool is_past = false;
  for (const std::string& origin : other.origins) {
    const std::optional<OriginExtent> cut = parse_extent(kCut, origin);
    if (!cut || cut->source != line || has_origin(copy, origin)) continue;
    if (copy.mark <= cut->mark) return false;
    is_past = true;
  }
  return is_past;
}

}  // namespace

std::string cut_after(const RegisterCopy& copy, ByteView random) {
  TERCET_CHECK(!copy.origins.empty());
  return print_extent(kCut, {source_name(copy.origins.back()), copy.mark}, random);
}

bool need_merging(const RegisterCopy& one, const RegisterCopy& other) {
  if (!one.exists() || !other.exists()) return false;
  if (one.is_foreign_to(other)) return true;
  const bool have_parted =
      !has_origin(one, other.origins.back()) && !has_origin(other, one.origins.back());
  return have_parted || goes_past_cut(one, other) || goes_past_cut(other, one);
}

std::string origin_of_site(const std::string& site, int64_t revision, ByteView random) {
  return print_extent(kFormerSite, {site, {.revision = revision}}, random);
}

bool covers_site(const std::vector<std::string>& origins, const std::string& site,
                 int64_t revision) {
  return std::ranges::any_of(origins, [&](const std::string& origin) {
    // A register's first origin names the site from whose etcd it was made.
    if (origin.starts_with(site + "/")) return true;
    const std::optional<OriginExtent> read = parse_extent(kFormerSite, origin);
    return read && read->source == site && read->mark.revision >= revision;
  });
}

}  // namespace tercet::archive
