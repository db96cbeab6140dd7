#include "cluster/api/token_text.h"

#include <absl/strings/ascii.h>
#include <openssl/pkcs12.h>

#include <algorithm>

namespace tercet::api {
namespace {

Bytes as_utf8(ByteView file) {
  const bool is_little_endian = file.starts_with("\xFF\xFE");
  Bytes text(file);
  if (!is_little_endian && !file.starts_with("\xFE\xFF")) return text;
  for (size_t at = 1; is_little_endian && at < text.size(); at += 2)
    std::swap(text[at - 1], text[at]);
  char* const narrow = OPENSSL_uni2utf8(reinterpret_cast<const unsigned char*>(text.data()),
                                        static_cast<int>(text.size()));
  text = narrow ? narrow : file;
  OPENSSL_free(narrow);
  return text;
}

}  // namespace

Bytes first_line_of(ByteView file) {
  Bytes text = as_utf8(file);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text.substr(0, text.find_first_of("\r\n"));
}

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
