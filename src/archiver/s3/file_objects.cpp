#include "archiver/s3/file_objects.h"

#include "common/base/hash.h"

namespace tercet::archive {

Result<> get_pieces(S3Folder& s3, const std::string& file, Duration patience,
                    const std::function<Result<>(ByteView)>& take) {
  for (FilePiece piece{file};; ++piece.number) {
    const Result<Bytes> content = s3.get_or_empty(piece.object(), patience);
    TERCET_TRY(content);
    TERCET_TRY(take(*content));
    if (content->size() != kS3ObjectSize) return {};
  }
}

std::string own_catalog_line(ByteView sealed) {
  return fmt::format("own {}\n", to_hex(sha256(sealed)));
}

}  // namespace tercet::archive
