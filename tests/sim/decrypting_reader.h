// Searches what a host's disk is sure to keep of one guest, under the keys that it is sure to keep.
#pragma once

#include <map>
#include <unordered_map>

#include "host/storage/replica_key.h"
#include "sim/fakes/disk.h"

namespace tercet::sim {

class DecryptingReader {
 public:
  bool holds_durably(const FakeDisk& disk, GuestId guest, ByteView bytes);

 private:
  // What one key file has opened so far. Disks are searched at every acknowledgement.
  struct Opened {
    GuestId guest;
    FakeDisk scratch;
    storage::SharedKey key;
    std::unordered_map<uint64_t, Bytes> records;  // By the checksum of their encrypted form.
    Bytes snapshot;
    Bytes plain_snapshot;
    FakeDisk with_plain_snapshot;  // It also finds bytes that lie across two pages.
  };

  Opened& open_key(ByteView key_file);
  static bool is_in_log(Opened& opened, ByteView segment, ByteView bytes);
  static bool is_in_snapshot(Opened& opened, ByteView snapshot, ByteView bytes);

  std::map<Bytes, Opened, std::less<>> by_key_file_;
};

}  // namespace tercet::sim
