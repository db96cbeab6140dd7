#include "gateway/front/idempotency_key.h"

#include <algorithm>

#include "common/exchange/exchange.h"

namespace tercet::front {
namespace {

Result<ByteView> unquote(ByteView value, Bytes& scratch) {
  scratch.clear();
  for (size_t at = 1; at < value.size(); ++at) {
    if (value[at] == '"') {
      // The standard lets parameters follow, and gives none of them a meaning.
      if (at + 1 == value.size() || value[at + 1] == ';') return ByteView(scratch);
      break;
    }
    if (value[at] == '\\') {
      ++at;
      if (at == value.size() || (value[at] != '"' && value[at] != '\\')) break;
    }
    scratch.push_back(value[at]);
  }
  return fail("The Idempotency-Key is badly quoted");
}

}  // namespace

Result<ByteView> parse_idempotency_key(ByteView value, Bytes& scratch) {
  Result<ByteView> key = value.starts_with('"') ? unquote(value, scratch) : value;
  TERCET_TRY(key);
  if (key->empty() || key->size() > kMaxKey) {
    return fail("An Idempotency-Key must have from 1 to {} bytes", kMaxKey);
  }
  if (!std::ranges::all_of(*key, [](char letter) { return letter >= ' ' && letter <= '~'; })) {
    return fail("An Idempotency-Key must be printable ASCII");
  }
  return key;
}

}  // namespace tercet::front
