// How an archive's closed files and its catalog lie in S3. The files are encrypted already, and go
// as they are, in objects of 16 MiB: FILE.0, FILE.1 and on.

#pragma once

#include <functional>

#include "archiver/s3/s3_folder.h"

namespace tercet::archive {

constexpr size_t kS3ObjectSize = 16 << 20;

struct FilePiece {
  std::string file;
  size_t number = 0;

  std::string object() const { return fmt::format("{}.{}", file, number); }
};

// Blocks. It ends at a piece that is missing, and the file is then refused when it is read. See
// S3Folder::get_or_empty() for the `patience`.
Result<> get_pieces(S3Folder& s3, const std::string& file, Duration patience,
                    const std::function<Result<>(ByteView)>& take);

// The hashes of the catalogs that a folder has put into S3 or found there: the latest ones, since a
// request that was given up may still take effect after later ones.
constexpr const char* kOwnCatalogs = "s3-catalogs";
std::string own_catalog_line(ByteView sealed);

}  // namespace tercet::archive
