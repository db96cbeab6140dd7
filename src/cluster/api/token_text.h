// A token as a person or a script gave it: in an option, a variable, a file or a request.
#pragma once

#include <string>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::api {

// What an editor on Windows may put at the start of a file.
constexpr ByteView kByteOrderMark = "\xEF\xBB\xBF";

// Takes off the blanks and line ends around it. It refuses one that no header could carry, and an
// empty one: that comes of an unset variable, and must not be taken for "no token is needed".
// `source` names it in the error, which never quotes it.
Result<std::string> clean_token(ByteView source, ByteView text);

// Of a file that holds a password, whose blanks count. UTF-16 with its mark becomes UTF-8.
Bytes first_line_of(ByteView file);

}  // namespace tercet::api
