#include "archiver/store/journal_mark.h"

#include "common/base/codec.h"
#include "host/storage/block.h"

namespace tercet::archive {

Result<uint64_t> JournalMark::read() {
  const auto size = file_->size();
  TERCET_TRY(size);
  Bytes content(*size, '\0');
  TERCET_TRY(file_->read(0, content));
  const std::optional<storage::Block> block = storage::parse_block(content, 0);
  return block ? decode<uint64_t>(block->payload).value_or(0) : 0;
}

Result<> JournalMark::raise(uint64_t block) {
  Bytes content;
  storage::append_block(content, 0, encode(block));
  return file_->write(0, content);
}

Result<> JournalMark::reset(uint64_t block) {
  TERCET_TRY(raise(block));
  return file_->sync();
}

}  // namespace tercet::archive
