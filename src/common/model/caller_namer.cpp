#include "common/model/caller_namer.h"

#include "common/base/format_rules.h"
#include "common/exchange/header_lines.h"
#include "common/model/caller_identity.h"
#include "common/model/format3_checked_key.h"
#include "common/model/token_mark.h"

namespace tercet {

void CallerNamer::name(const GuestSpec& spec, Format format, ByteView checked,
                       ByteView sent_headers, ClientInput& input) {
  if (input.key.empty()) return;
  if (input.caller || format_rules::identifies_callers(format)) {
    input.caller = identify_caller(spec, input.request.headers,
                                   checked.empty() ? "" : sha256(checked), caller_);
    if (input.caller->is_token_checked)
      input.caller->format2_print = print_ = CheckedKey::print_of(spec, sent_headers);
  } else if (!checked.empty()) {
    input.key = caller_ =
        CheckedKey::join(input.key, checked, CheckedKey::print_of(spec, sent_headers));
  }
}

std::optional<uint64_t> CallerNamer::check_late(const GuestSpec& spec, Format format,
                                                ClientInput& input) {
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
  const ByteView token = take_until(*authorization, '\n');
  const std::string hash = to_hex(sha256(token));
  if (std::ranges::count(caller_token_hashes(spec), hash) == 0) return std::nullopt;
  name(spec, format, token, std::exchange(input.request.headers, headers_), input);
  return mark_of_token(hash);
}

}  // namespace tercet
