#include "common/base/compression.h"

#include <zstd.h>

#include <memory>

#include "common/base/check.h"

namespace tercet {

Bytes compress(ByteView bytes) {
  constexpr int kFastestLevel = 1;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  TERCET_CHECK(context != nullptr);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kFastestLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  Bytes frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  TERCET_CHECK(!ZSTD_isError(size));
  frame.resize(size);
  return frame;
}

bool is_compressed(ByteView bytes) { return bytes.starts_with("\x28\xb5\x2f\xfd"); }

// An error, and a size that is not given, are the two highest numbers.
uint64_t decompressed_size(ByteView frame) {
  return ZSTD_getFrameContentSize(frame.data(), frame.size());
}

Result<Bytes> decompress(ByteView frame, size_t most) {
  const uint64_t size = decompressed_size(frame);
  if (size > most) return fail("a compressed part is damaged, or too large");
  Bytes bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) != size) {
    return fail("a compressed part is damaged");
  }
  return bytes;
}

}  // namespace tercet
