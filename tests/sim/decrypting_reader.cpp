#include "sim/decrypting_reader.h"

#include <cstring>
#include <ranges>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/model/snapshot.h"
#include "host/storage/file_name.h"

namespace tercet::sim {
namespace {

bool has_bytes(ByteView text, ByteView bytes) {
  return ::memmem(text.data(), text.size(), bytes.data(), bytes.size()) != nullptr;
}

}  // namespace

bool DecryptingReader::holds_durably(const FakeDisk& disk, GuestId guest, ByteView bytes) {
  const auto files = disk.durable_files();
  const std::string snapshot = storage::file_name("snapshot", guest.value);
  for (const auto& [key_name, key_file] : files) {
    if (!key_name.starts_with("key-")) continue;
    Opened& opened = open_key(key_file);
    if (!opened.key || opened.guest != guest) continue;
    for (const auto& [name, content] : std::views::reverse(files)) {
      if (name.starts_with("log-") && is_in_log(opened, content, bytes)) return true;
    }
    for (const auto& [name, content] : files) {
      if (name == snapshot && is_in_snapshot(opened, content, bytes)) return true;
    }
  }
  return disk.holds_durably(bytes);  // From before the guest's format rose.
}

DecryptingReader::Opened& DecryptingReader::open_key(ByteView key_file) {
  if (const auto known = by_key_file_.find(key_file); known != by_key_file_.end())
    return known->second;
  Opened& opened = by_key_file_.try_emplace(Bytes(key_file)).first->second;
  opened.scratch.restore({{storage::file_name("key", 1), Bytes(key_file)}});
  const auto keys = storage::ReplicaKey::read_all(opened.scratch).value().keys;
  if (!keys.empty()) std::tie(opened.guest, opened.key) = *keys.begin();
  return opened;
}

bool DecryptingReader::is_in_log(Opened& opened, ByteView segment, ByteView bytes) {
  constexpr uint8_t kEncryptedRecord = 5;
  const Bytes start = encode(opened.guest, kEncryptedRecord);
  for (size_t at = segment.find(start); at != ByteView::npos; at = segment.find(start, at + 1)) {
    Decoder decoder(segment.substr(at + start.size()));
    const auto encrypted = decoder.take<Bytes>();
    const auto [record, is_new] = opened.records.try_emplace(checksum(encrypted));
    if (is_new) record->second = opened.key->decrypt_record(encrypted).value_or("");
    if (has_bytes(record->second, bytes)) return true;
  }
  return false;
}

bool DecryptingReader::is_in_snapshot(Opened& opened, ByteView snapshot, ByteView bytes) {
  if (snapshot != opened.snapshot) {
    auto raw = opened.scratch.open("pages").value();
    const auto pages = opened.key->encrypt_pages_of(opened.scratch.open("pages").value());
    opened.plain_snapshot.resize(snapshot.size());
    opened.snapshot.resize(snapshot.size());
    for (size_t at = 0; at + kPageSize <= snapshot.size(); at += kPageSize) {
      const ByteView page = snapshot.substr(at, kPageSize);
      if (page == ByteView(opened.snapshot).substr(at, kPageSize)) continue;
      opened.snapshot.replace(at, kPageSize, page);
      TERCET_CHECK(raw->write(at, page) &&
                   pages->read(at, std::span(opened.plain_snapshot).subspan(at, kPageSize)));
    }
    TERCET_CHECK(raw->sync());
    opened.with_plain_snapshot.restore({{"snapshot", opened.plain_snapshot}});
  }
  return opened.with_plain_snapshot.holds_durably(bytes);
}

}  // namespace tercet::sim
