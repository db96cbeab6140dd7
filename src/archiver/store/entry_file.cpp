#include "archiver/store/entry_file.h"

#include "common/base/codec.h"

namespace tercet::archive {
namespace {

// Its encoding, but for the bytes at the end of that.
Bytes head_of(const PackedEntries& record) {
  return encode(record.is_compressed, record.bytes.size());
}

}  // namespace

uint64_t EntryFile::add(std::vector<PackedEntries> records) {
  const std::lock_guard lock(adding_);
  std::ranges::move(records, std::back_inserter(added_));
  return count_ += records.size();
}

Result<> EntryFile::create() {
  if (writer_) return {};
  return SealedFileWriter::create(disk_, key_, name_, cipher_).map([this](SealedFileWriter writer) {
    writer_.emplace(std::move(writer));
  });
}

std::vector<PackedEntries> EntryFile::take_added() {
  const std::lock_guard lock(adding_);
  return std::exchange(added_, {});
}

Result<> EntryFile::sync() {
  const std::lock_guard lock(writing_);
  if (outcome_) return *outcome_;
  Result<> synced = create().and_then([this] {
    for (const PackedEntries& record : take_added())
      writer_->hold(head_of(record), record.bytes.view());
    return writer_->sync();
  });
  if (!synced) outcome_ = synced;
  return synced;
}

Result<> EntryFile::finish() {
  const std::lock_guard lock(writing_);
  if (outcome_) return *outcome_;
  outcome_ = create().and_then([this]() -> Result<> {
    for (const PackedEntries& record : take_added())
      TERCET_TRY(writer_->add(head_of(record), record.bytes.view()));
    return writer_->finish();
  });
  writer_.reset();
  return *outcome_;
}

std::vector<PackedEntries> read_sound_entries(Disk& disk, const Secret& key,
                                              const std::string& name,
                                              const std::string& stored_as) {
  std::vector<PackedEntries> records;
  const auto take = [&](ByteView record) {
    records.push_back(decode<PackedEntries>(SharedBytes(Bytes(record))).value_or(PackedEntries{}));
  };
  std::ignore = disk.open(stored_as).and_then(
      [&](const auto& file) { return read_sealed_file(*file, key, name, take); });
  return records;
}

}  // namespace tercet::archive
