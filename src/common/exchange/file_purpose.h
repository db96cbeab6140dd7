// What a ticket for a guest's files allows: one operation on one path.
#pragma once

#include <string>

#include "common/base/result.h"
#include "common/exchange/file_order.h"

namespace tercet {

struct FilePurpose {
  std::string operation;  // "list", "read", "write" or "remove".
  Bytes path;

  static FilePurpose of(const FileOrder& order);
  // "OPERATION=PATH", with the path in hex. A leading question mark is skipped.
  static Result<FilePurpose> parse(ByteView text);
  std::string text() const;

  bool operator==(const FilePurpose&) const = default;
};

}  // namespace tercet
