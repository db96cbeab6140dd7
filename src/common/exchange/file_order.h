// What `tercet cp`, `ls` and `rm` ask of a guest's files, and what they are told.
//
// An order is a request that the replica answers in its guest's place. So it is logged, carried out
// at one virtual instant, voted and released like any other, and tells no more of the hosts.
#pragma once

#include <string>
#include <vector>

#include "common/exchange/large_body.h"

namespace tercet {

// A gateway takes orders at this path and a guest's name, from whoever has a ticket.
constexpr ByteView kFileOrdersPath = "/files/";

struct FileOrder {
  enum class Kind : uint8_t {
    kList,      // `path`, from the place `offset` on.
    kRead,      // Up to `size` bytes of `path`, from `offset` on.
    kChecksum,  // Of all of `path`.
    kRemove,    // A file, or an empty folder.
    // An upload is a file with no name, which its guest cannot see.
    kBegin,   // Makes room for `size` bytes, which are meant for `path`.
    kWrite,   // `bytes` at `offset`, leaving no gap.
    kCommit,  // Names it `path`, in place of any file there.
    kCancel,
  };
  static constexpr size_t kMaxRead = kMaxLargeBody - 64;

  Kind kind = Kind::kList;
  ByteView path;  // Below /data.
  uint64_t upload = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  ByteView bytes;

  bool is_large_work() const {
    return kind == Kind::kChecksum || (kind == Kind::kRead && is_large(size));
  }
  TERCET_FIELDS(kind, path, upload, offset, size, bytes)
};

struct ListedFile {
  std::string name;
  std::string type;  // "file", "folder" or "link".
  uint64_t size = 0;

  TERCET_FIELDS(name, type, size)
};

// The body of a 200. Any other reply has a problem's.
struct FileAnswer {
  // A file's checksum is that of each block of this size, seeded with that of the last.
  static constexpr size_t kSummedBlock = 4096;

  uint64_t size = 0;  // Of the whole file.
  uint64_t checksum = 0;
  std::vector<ListedFile> files;
  uint64_t next = 0;  // Where a listing goes on, unless it is zero.
  Bytes bytes;

  TERCET_FIELDS(size, checksum, files, next, bytes)
};

}  // namespace tercet
