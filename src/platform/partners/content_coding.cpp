#include "platform/partners/content_coding.h"

#define ZLIB_CONST
#include <brotli/decode.h>
#include <zlib.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "common/base/check.h"
#include "platform/http/headers.h"

namespace tercet::http {
namespace {

constexpr size_t kMaxCodings = 3;

// Each fills the start of `out`, and returns how much.
using DecodedSize = tl::expected<size_t, CodingFault>;
using ContentDecoder = DecodedSize (*)(ByteView in, Bytes& out);

tl::unexpected<CodingFault> coding_fault(bool is_full) {
  return tl::unexpected(is_full ? CodingFault::kTooLong : CodingFault::kDamaged);
}

DecodedSize inflate_all(ByteView in, Bytes& out, int window_bits) {
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(in.data()),
                  .avail_in = static_cast<uInt>(in.size()),
                  .next_out = reinterpret_cast<Bytef*>(out.data()),
                  .avail_out = static_cast<uInt>(out.size())};
  TERCET_CHECK(inflateInit2(&stream, window_bits) == Z_OK);
  int outcome = inflate(&stream, Z_FINISH);
  // A gzip file may have several members.
  while (outcome == Z_STREAM_END &&
         in.substr(in.size() - stream.avail_in).starts_with("\x1f\x8b")) {
    inflateReset(&stream);
    outcome = inflate(&stream, Z_FINISH);
  }
  inflateEnd(&stream);
  if (outcome != Z_STREAM_END) return coding_fault(stream.avail_out == 0);
  return out.size() - stream.avail_out;
}

DecodedSize decode_gzip(ByteView in, Bytes& out) {
  constexpr int kGzipOrZlib = MAX_WBITS + 32;
  return inflate_all(in, out, kGzipOrZlib);
}

// Many servers leave out zlib's wrapper.
DecodedSize decode_deflate(ByteView in, Bytes& out) {
  const DecodedSize size = decode_gzip(in, out);
  return size || size.error() == CodingFault::kTooLong ? size : inflate_all(in, out, -MAX_WBITS);
}

DecodedSize decode_brotli(ByteView in, Bytes& out) {
  const std::unique_ptr<BrotliDecoderState, decltype(&BrotliDecoderDestroyInstance)> state(
      BrotliDecoderCreateInstance(nullptr, nullptr, nullptr), BrotliDecoderDestroyInstance);
  TERCET_CHECK(state != nullptr);
  size_t unread = in.size();
  size_t room = out.size();
  const auto* from = reinterpret_cast<const uint8_t*>(in.data());
  auto* to = reinterpret_cast<uint8_t*>(out.data());
  const auto outcome =
      BrotliDecoderDecompressStream(state.get(), &unread, &from, &room, &to, nullptr);
  if (outcome != BROTLI_DECODER_RESULT_SUCCESS) return coding_fault(room == 0);
  return out.size() - room;
}

DecodedSize decode_zstd(ByteView in, Bytes& out) {
  const size_t size = ZSTD_decompress(out.data(), out.size(), in.data(), in.size());
  if (ZSTD_isError(size))
    return coding_fault(ZSTD_getErrorCode(size) == ZSTD_error_dstSize_tooSmall);
  return size;
}

ContentDecoder decoder_for(ByteView coding) {
  constexpr std::pair<ByteView, ContentDecoder> kDecoders[] = {{"gzip", decode_gzip},
                                                               {"x-gzip", decode_gzip},
                                                               {"deflate", decode_deflate},
                                                               {"br", decode_brotli},
                                                               {"zstd", decode_zstd}};
  for (const auto& [name, decoder] : kDecoders) {
    if (lists_token(coding, name)) return decoder;
  }
  return nullptr;
}

}  // namespace

tl::expected<Bytes, CodingFault> decode_content(ByteView headers, ByteView body, size_t most) {
  std::vector<ContentDecoder> decoders;
  while (const auto header = take_header(headers)) {
    for (ByteView list = header->is("content-encoding") ? header->value : ""; !list.empty();) {
      const ByteView coding = list.substr(0, list.find(','));
      list.remove_prefix(std::min(coding.size() + 1, list.size()));
      if (lists_token(coding, "identity")) continue;
      decoders.insert(decoders.begin(), decoder_for(coding));
      if (!decoders.front() || decoders.size() > kMaxCodings)
        return tl::unexpected(CodingFault::kUnknown);
    }
  }
  // The time goes with the input too, and no honest coding adds so much.
  constexpr size_t kMostFraming = 1024;
  if (!decoders.empty() && body.size() > most + most / 8 + kMostFraming)
    return tl::unexpected(CodingFault::kTooLong);
  Bytes content(body);
  for (const ContentDecoder decoder : decoders) {
    Bytes out(most + 1, '\0');
    const DecodedSize size = decoder(content, out);
    if (!size || *size > most) return tl::unexpected(size ? CodingFault::kTooLong : size.error());
    content.assign(out, 0, *size);
  }
  return content;
}

}  // namespace tercet::http
