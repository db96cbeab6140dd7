#include "common/exchange/file_purpose.h"

#include <algorithm>

#include "common/base/hash.h"

namespace tercet {
namespace {

ByteView operation_of(FileOrder::Kind kind) {
  using enum FileOrder::Kind;
  if (kind == kList) return "list";
  if (kind == kRead || kind == kChecksum) return "read";
  return kind == kRemove ? "remove" : "write";
}

}  // namespace

FilePurpose FilePurpose::of(const FileOrder& order) {
  return {std::string(operation_of(order.kind)), Bytes(order.path)};
}

Result<FilePurpose> FilePurpose::parse(ByteView text) {
  constexpr ByteView kOperations[] = {"list", "read", "write", "remove"};
  if (text.starts_with('?')) text.remove_prefix(1);
  if (text.empty())
    return fail("a ticket needs an operation and a path, which `tercet` names from 0.3.0 on");
  const size_t mark = text.find('=');
  FilePurpose purpose{std::string(text.substr(0, mark)), from_hex(text.substr(mark + 1))};
  if (std::ranges::count(kOperations, purpose.operation) > 0 && purpose.text() == text)
    return purpose;
  return fail("give one of list, read, write or remove, with a path in lower-case hex");
}

std::string FilePurpose::text() const { return operation + "=" + to_hex(path); }

}  // namespace tercet
