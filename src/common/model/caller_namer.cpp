#include "common/model/caller_namer.h"

#include <openssl/crypto.h>

#include "common/exchange/header_lines.h"
#include "common/model/caller_identity.h"
#include "common/model/format3_checked_key.h"
#include "common/model/token_mark.h"

namespace tercet {

std::optional<uint64_t> check_token(const GuestSpec& spec, ByteView digest) {
  const std::string hash = to_hex(digest);
  return find_mark(spec, [&](ByteView known) {
    return hash.size() == known.size() &&
           CRYPTO_memcmp(hash.data(), known.data(), hash.size()) == 0;
  });
}

void CallerNamer::name(const GuestSpec& spec, ByteView checked, ByteView sent_headers,
                       ClientInput& input) {
  if (input.key.empty()) return;
  input.caller = identify_caller(spec, input.request.headers, checked, caller_);
  if (input.caller->is_token_checked)
    input.caller->format2_print = print_ = CheckedKey::print_of(spec, sent_headers);
}

std::optional<uint64_t> CallerNamer::check_late(const GuestSpec& spec, ClientInput& input) {
  using header_lines::is_named, header_lines::take_until;
  std::optional<ByteView> authorization;
  headers_.clear();
  for (ByteView rest = input.request.headers; !rest.empty();) {
    const ByteView from_line = rest;
    const bool is_authorization = is_named(take_until(rest, ':'), "authorization");
    const ByteView value = take_until(rest, '\n');
    if (is_authorization) {
      authorization = authorization.value_or(value);
    } else {
      headers_ += from_line.substr(0, from_line.size() - rest.size());
    }
  }
  if (!authorization || !is_named(take_until(*authorization, ' '), "bearer")) return std::nullopt;
  const Bytes digest = sha256(take_until(*authorization, '\n'));
  const std::optional<uint64_t> mark = check_token(spec, digest);
  if (mark) name(spec, digest, std::exchange(input.request.headers, headers_), input);
  return mark;
}

}  // namespace tercet
