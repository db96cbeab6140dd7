#include "controller/state/spec_size.h"

#include "common/base/codec.h"
#include "common/model/caller_identity.h"

namespace tercet::controller {
namespace {

constexpr size_t kMaxSettingsSize = 24 << 10;
constexpr size_t kMostBytesOfFormerOrigins = 40 << 10;

void trim_token_hashes(std::string& both) {
  const auto trimmed = [](ByteView hash) {
    return hash.size() > kClosedToCallers.size() ? kClosedToCallers : hash;
  };
  const ByteView all = both;
  const size_t comma = all.find(',');
  both = comma == ByteView::npos
             ? Bytes(trimmed(all))
             : fmt::format("{},{}", trimmed(all.substr(0, comma)), trimmed(all.substr(comma + 1)));
}

}  // namespace

Result<> check_size_of_settings(const GuestSpec& spec) {
  const Bytes settings =
      encode(spec.env, spec.secrets.value, spec.allowed_calls, spec.idempotent_origins.value,
             spec.calls.value.public_only, spec.data_path, key_headers_of(spec));
  if (settings.size() <= kMaxSettingsSize) return {};
  return fail(
      "its settings take more than {} KiB: shorten --env, or give fewer origins, secrets or "
      "certificates",
      kMaxSettingsSize >> 10);
}

void trim_to_size(GuestSpec& spec) {
  std::vector<FormerOrigin>& former = spec.former_calls.value;
  size_t kept = 0;
  for (size_t bytes = 0; kept < former.size(); ++kept) {
    constexpr size_t kMostBesideOrigin = 12;
    bytes += former[kept].origin.size() + kMostBesideOrigin;
    if (bytes > kMostBytesOfFormerOrigins) break;
  }
  former.resize(kept);

  trim_token_hashes(spec.caller_token_hash);
  if (spec.first_revision) trim_token_hashes(spec.first_revision->caller_token_hash);
  if (spec.upgrade) trim_token_hashes(spec.upgrade->to.caller_token_hash);
}

Result<> check_size_of_spec(GuestSpec spec) {
  trim_to_size(spec);
  spec.format = Format{known_formats().newest};  // A new guest has yet to be given its own.
  if (encode(spec).size() <= kLargestSpec) return {};
  return fail("with its earlier settings it would take more than {} KiB in etcd: shorten --env",
              kLargestSpec >> 10);
}

}  // namespace tercet::controller
