#include "common/model/shard_choice.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/exchange/header_lines.h"
#include "common/model/caller_identity.h"

namespace tercet {
namespace {

const std::vector<std::string>& shard_headers_of(const GuestSpec& spec) {
  static const std::vector<std::string> none;
  return spec.key_headers.value ? spec.key_headers.value->scope : none;
}

// Of one header.
struct Occurrences {
  size_t lines = 0;
  bool has_value = false;
};

Occurrences find_occurrences(ByteView wanted, ByteView headers) {
  Occurrences found;
  while (!headers.empty()) {
    const ByteView name = header_lines::take_until(headers, ':');
    const ByteView value = header_lines::take_until(headers, '\n');
    if (header_lines::is_named(name, wanted)) found = {found.lines + 1, !value.empty()};
  }
  return found;
}

bool is_shard_name_of(const std::string& name, const Shard& shard) {
  for (uint32_t number = 0; number < shard.count && name.starts_with(shard.service); ++number) {
    if (name == Shard::name_of(shard.service, number)) return true;
  }
  return false;
}

// Whether `one` is a shard, and `other` takes a name of its service.
bool intrudes_on(const GuestSpec& one, const GuestSpec& other) {
  const std::optional<Shard>& shard = one.shard.value;
  if (!shard || are_of_one_service(one, other)) return false;
  const auto is_its = [&](const std::string& name) {
    return name == shard->service || is_shard_name_of(name, *shard);
  };
  return is_its(other.name) || (other.shard.value && is_its(other.shard.value->service));
}

}  // namespace

// The register withdraws it when the shard is opened, so each service has its own.
std::string token_hash_until_opened(const Shard& shard) {
  constexpr size_t kZeros = 32;
  return std::string(kZeros, '0') + to_hex(sha256(shard.salt)).substr(kZeros);
}

bool is_unopened_shard(const GuestSpec& spec) {
  return spec.shard.value && spec.caller_token_hash == token_hash_until_opened(*spec.shard.value);
}

bool clash_over_a_service(const GuestSpec& one, const GuestSpec& other) {
  return intrudes_on(one, other) || intrudes_on(other, one);
}

Result<std::string> choose_shard(const GuestSpec& called, bool names_that_shard, ByteView headers) {
  const Shard& shard = called.shard.value.value();
  const std::vector<std::string>& names = shard_headers_of(called);
  const auto is_absent = [&](ByteView name) { return find_occurrences(name, headers).lines == 0; };
  if (names_that_shard && std::ranges::all_of(names, is_absent)) return called.name;
  for (const std::string& name : names) {
    const auto [lines, has_value] = find_occurrences(name, headers);
    if (lines != 1 || !has_value)
      return fail("A request to {} needs exactly one header {}, with a value", shard.service, name);
  }
  uint32_t hash = 0;
  for (const char byte : sha256(shard.salt + scope_of_keys(names, headers)).substr(0, sizeof hash))
    hash = hash << 8 | static_cast<uint8_t>(byte);
  const uint32_t number = hash % std::max(shard.count, 1U);
  if (names_that_shard && number != shard.number)
    return fail("These headers belong to another shard: call {} by that name", shard.service);
  return Shard::name_of(shard.service, number);
}

bool are_of_one_service(const GuestSpec& one, const GuestSpec& other) {
  return one.shard.value && other.shard.value && one.shard.value->is_beside(*other.shard.value) &&
         one.tenant == other.tenant &&
         std::ranges::is_permutation(shard_headers_of(one), shard_headers_of(other),
                                     header_lines::is_named);
}

}  // namespace tercet
