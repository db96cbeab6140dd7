#include "guest/process/reply_parser.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "common/base/large_buffer.h"
#include "guest/process/message_rules.h"

namespace tercet::guest {
namespace {

using Stage = ReplyParser::Stage;

ByteView trim(ByteView text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

std::optional<uint64_t> number_in(ByteView digits, int base) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
  return error == std::errc() && end == digits.end() ? std::optional(number) : std::nullopt;
}

bool lists(ByteView list, ByteView token) {
  while (!list.empty()) {
    const ByteView item = list.substr(0, list.find(','));
    if (same_name(trim(item), token)) return true;
    list.remove_prefix(std::min(item.size() + 1, list.size()));
  }
  return false;
}

}  // namespace

ByteView ReplyParser::feed(ByteView bytes, size_t body_limit) {
  while (!bytes.empty() && !has_ended()) {
    const bool is_in_body =
        stage_ == Stage::kBody || stage_ == Stage::kBodyUntilClose || stage_ == Stage::kChunk;
    is_in_body ? take_body(bytes, body_limit) : take_line(bytes);
    if ((stage_ == Stage::kBody || stage_ == Stage::kChunk) && left_ > body_limit)
      give_up_as_too_large();
  }
  return bytes;
}

void ReplyParser::close() {
  keeps_alive_ = false;
  if (!has_ended()) stage_ = stage_ == Stage::kBodyUntilClose ? Stage::kComplete : Stage::kCutOff;
}

void ReplyParser::take_body(ByteView& bytes, size_t body_limit) {
  const ByteView part = bytes.substr(0, left_.value_or(bytes.size()));
  if (body_.size() + part.size() > body_limit) return give_up_as_too_large();
  reserve_if_long(body_, body_limit);
  body_ += part;
  bytes.remove_prefix(part.size());
  if (!left_) return;
  *left_ -= part.size();
  if (*left_ == 0) stage_ = stage_ == Stage::kChunk ? Stage::kChunkEnd : Stage::kComplete;
}

// As RFC 9112 allows, a line may end in a bare line feed.
void ReplyParser::take_line(ByteView& bytes) {
  const size_t end = bytes.find('\n');
  ByteView line = bytes.substr(0, end);
  if (line_.size() + line.size() > kMaxHeaders) return give_up_as_too_large();
  bytes.remove_prefix(std::min(line.size() + 1, bytes.size()));
  if (end == ByteView::npos || !line_.empty()) line = line_.append(line);
  if (end == ByteView::npos) return;
  if (line.ends_with('\r')) line.remove_suffix(1);
  stage_ = on_line(line);
  line_.clear();
}

Stage ReplyParser::on_line(ByteView line) {
  switch (stage_) {
    case Stage::kStatusLine:
      return on_status_line(line);
    case Stage::kHeaders:
      return line.empty() ? on_end_of_head() : on_header(line);
    case Stage::kChunkSize:
      return on_chunk_size(line);
    case Stage::kChunkEnd:
      return line.empty() ? Stage::kChunkSize : Stage::kMalformed;
    default:
      return line.empty() ? Stage::kComplete : Stage::kTrailers;
  }
}

Stage ReplyParser::on_status_line(ByteView line) {
  constexpr size_t kCodeAt = 9, kCodeSize = 3;
  keeps_alive_ = line.starts_with("HTTP/1.1 ");
  if (!keeps_alive_ && !line.starts_with("HTTP/1.0 ")) return Stage::kMalformed;
  const ByteView code = line.substr(kCodeAt, line.find(' ', kCodeAt) - kCodeAt);
  status_ = code.size() == kCodeSize ? number_in(code, 10).value_or(0) : 0;
  // 101 would leave HTTP for another protocol.
  return status_ < 100 || status_ == 101 ? Stage::kMalformed : Stage::kHeaders;
}

Stage ReplyParser::on_header(ByteView line) {
  const size_t colon = line.find(':');
  if (colon == ByteView::npos) return Stage::kMalformed;
  const ByteView name = line.substr(0, colon);
  const ByteView value = trim(line.substr(colon + 1));
  if (same_name(name, "content-length")) {
    const std::optional<uint64_t> size = number_in(value, 10);
    if (!size || (left_ && left_ != size)) return Stage::kMalformed;
    left_ = size;
  } else if (same_name(name, "transfer-encoding")) {
    if (std::exchange(is_chunked_, true) || !same_name(value, "chunked")) return Stage::kMalformed;
  } else if (same_name(name, "connection")) {
    keeps_alive_ = keeps_alive_ && !lists(value, "close");
  } else if (may_be_in_reply(name) && !same_name(name, "date")) {
    // The gateway writes its own date, so the guest's would only take room beside its key.
    headers_.append(line).append("\r\n");
  }
  return headers_.size() > kMaxHeaders ? Stage::kTooLarge : Stage::kHeaders;
}

Stage ReplyParser::on_end_of_head() {
  if (status_ < 200) {
    *this = ReplyParser(answers_head_);
    return Stage::kStatusLine;
  }
  if (answers_head_ || status_ == 204 || status_ == 304) return Stage::kComplete;
  if (is_chunked_) return left_ ? Stage::kMalformed : Stage::kChunkSize;
  if (!left_) return Stage::kBodyUntilClose;
  return *left_ == 0 ? Stage::kComplete : Stage::kBody;
}

Stage ReplyParser::on_chunk_size(ByteView line) {
  left_ = number_in(trim(line.substr(0, line.find(';'))), 16);
  if (!left_) return Stage::kMalformed;
  return *left_ == 0 ? Stage::kTrailers : Stage::kChunk;
}

}  // namespace tercet::guest
