#include "cluster/api/token_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace tercet::api {

Result<std::string> clean_token(ByteView source, ByteView text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::string token(text);
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) return fail("{} is empty: give a token, or leave it out", source);
  if (std::ranges::any_of(token, absl::ascii_iscntrl))
    return fail("{} must hold one line, the token, in ASCII or UTF-8", source);
  return token;
}

}  // namespace tercet::api
