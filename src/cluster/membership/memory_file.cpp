#include "cluster/membership/memory_file.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/runtime/offload.h"

namespace tercet::cluster {
namespace {

constexpr Duration kSaveRetry = 1s;
constexpr size_t kMaxFileSize = 1 << 30;

struct Stored {
  Bytes content;
  uint64_t checksum = 0;

  TERCET_FIELDS(content, checksum)
};

Result<Bytes> read_content(Disk& disk, const std::string& name) {
  const auto file = disk.open(name);
  TERCET_TRY(file);
  const Result<uint64_t> size = (*file)->size();
  TERCET_TRY(size);
  if (*size == 0) return Bytes();
  Bytes bytes(std::min<uint64_t>(*size, kMaxFileSize), '\0');
  TERCET_TRY((*file)->read(0, bytes));
  auto stored = decode<Stored>(ByteView(bytes));
  if (!stored || checksum(stored->content) != stored->checksum) return fail("it is damaged");
  return std::move(stored->content);
}

Result<> write_content(Disk& disk, const std::string& name, const Bytes& content) {
  const std::string next = name + "-next";
  const auto file = disk.open(next);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  TERCET_TRY((*file)->write(0, encode(Stored{content, checksum(content)})));
  TERCET_TRY((*file)->sync());
  TERCET_TRY(disk.rename(next, name));
  return disk.sync_names();
}

}  // namespace

Bytes MemoryFile::read() const {
  if (!place_.disk) return {};
  Result<Bytes> content = read_content(*place_.disk, name_);
  if (content && !content->empty()) content = place_.decrypt(*content);
  if (content) return std::move(*content);
  context_.log(fmt::format("cannot read the file {}, and so goes by etcd alone: {}", name_,
                           content.error().message));
  return {};
}

void MemoryFile::save(Bytes content, Duration rest) {
  is_saved_ = true;
  save_at_ = RealTime::max();
  offload(
      context_.loop, Lane::kBulk,
      [place = place_, name = name_, content = std::move(content)] {
        return write_content(*place.disk, name, place.encrypt(content));
      },
      lifetime_.guard([this, rest](const Result<>& written) {
        save_at_ = context_.loop.now() + (written ? rest : kSaveRetry);
        is_saved_ &= written.has_value();
        if (std::exchange(has_failed_to_save_, !written) || written) return;
        context_.log(fmt::format("cannot write the file {}: {}", name_, written.error().message));
      }));
}

}  // namespace tercet::cluster
