#include "platform/http/parser.h"

#include <utility>

#include "common/base/large_buffer.h"
#include "platform/http/headers.h"
#include "platform/http/lax_response.h"
#include "platform/http/text.h"
#include "platform/streams/shared_buffer.h"

namespace tercet::http {
namespace {

thread_local net::SharedBuffer heads;

// Interim responses, chunks' extensions and empty lines count towards no other limit. A server that
// sent them without end would keep its client's loop busy.
constexpr int64_t kMostPadding = 16 << 10;
// Beside that, what a body needs if it comes in chunks of one byte.
constexpr int64_t kFramingPerByte = 5;

Parser& parser_of(llhttp_t* state) { return *static_cast<Parser*>(state->data); }

// llhttp misses a "chunked" that a tab follows, and hands over a body in any other coding as it is.
// Empty if there is another.
std::optional<bool> is_chunked(ByteView headers) {
  bool chunked = false;
  while (const auto header = take_header(headers)) {
    if (!header->is("transfer-encoding")) continue;
    const bool is_one_word = header->value.find(',') == ByteView::npos;
    if (!is_one_word || chunked) return std::nullopt;
    chunked = lists_token(header->value, "chunked");
    if (!chunked && !lists_token(header->value, "identity")) return std::nullopt;
  }
  return chunked;
}

}  // namespace

Parser::Parser(Side side, size_t head_limit, size_t body_limit)
    : side_(side), head_limit_(head_limit), body_limit_(body_limit) {
  llhttp_init(&state_, side == Side::kRequests ? HTTP_REQUEST : HTTP_RESPONSE, settings());
  state_.data = this;
}

const llhttp_settings_t* Parser::settings() {
  constexpr auto add_to_headers = [](llhttp_t* state, const char* at, size_t size) {
    return parser_of(state).add_to_headers({at, size});
  };
  static const llhttp_settings_t table = {
      .on_message_begin =
          [](llhttp_t* state) {
            parser_of(state).drop_message();
            parser_of(state).inside_message_ = true;
            return 0;
          },
      .on_url =
          [](llhttp_t* state, const char* at, size_t size) {
            return parser_of(state).add_to_target({at, size});
          },
      .on_header_field = add_to_headers,
      .on_header_value = add_to_headers,
      .on_headers_complete = [](llhttp_t* state) { return parser_of(state).end_head(); },
      .on_body =
          [](llhttp_t* state, const char* at, size_t size) {
            return parser_of(state).add_to_body({at, size});
          },
      .on_message_complete = [](llhttp_t* state) { return parser_of(state).end_message(); },
      .on_header_field_complete =
          [](llhttp_t* state) { return parser_of(state).add_to_headers(": "); },
      .on_header_value_complete =
          [](llhttp_t* state) { return parser_of(state).add_to_headers("\r\n"); },
  };
  return &table;
}

Parser::Step Parser::advance(ByteView& input) {
  return side_ == Side::kLaxResponses ? advance_leniently(input) : execute(input);
}

// llhttp counts a chunk's length down, so it knows whether the body's own bytes come next.
Parser::Step Parser::advance_leniently(ByteView& input) {
  for (;;) {
    ByteView tidied = tidied_;
    Step step = execute(tidied);
    tidied_.erase(0, tidied_.size() - tidied.size());
    if (step != Step::kNeedsMore || input.empty()) return step;

    const bool is_chunked = state_.flags & F_CHUNKED;
    if (inside_body_ && (!is_chunked || state_.content_length > 0)) {
      ByteView data = is_chunked ? input.substr(0, state_.content_length) : input;
      const size_t offered = data.size();
      step = execute(data);
      input.remove_prefix(offered - data.size());
      if (step != Step::kNeedsMore) return step;
    } else if (!tidy_a_line(input)) {
      fault_ = {431, "The headers are too long"};
      return Step::kError;
    }
  }
}

// A head is tidied once it is whole. False if too much has gathered.
bool Parser::tidy_a_line(ByteView& input) {
  const ByteView piece = input.substr(0, std::min(input.find('\n'), input.size() - 1) + 1);
  input.remove_prefix(piece.size());
  untidy_.append(piece);
  if (untidy_.size() > head_limit_) return false;
  const bool is_blank = untidy_ == "\n" || untidy_ == "\r\n";
  if (!inside_body_) {
    if (!is_blank && !untidy_.ends_with("\n\n") && !untidy_.ends_with("\n\r\n")) return true;
    if (!is_blank) tidied_ = tidy_head(untidy_);
    is_after_last_chunk_ = false;
  } else if (!untidy_.ends_with('\n')) {
    return true;
  } else if (is_blank) {
    tidied_ = "\r\n";
  } else if (!is_after_last_chunk_) {
    tidied_ = tidy_chunk_size(untidy_);
    is_after_last_chunk_ = tidied_ == "0\r\n";
  }
  padding_ += std::ssize(untidy_) - std::ssize(tidied_);
  untidy_.clear();
  return true;
}

Parser::Step Parser::execute(ByteView& input) {
  const char* start = input.empty() ? "" : input.data();
  const llhttp_errno_t outcome = llhttp_execute(&state_, start, input.size());
  const size_t taken = outcome == HPE_PAUSED ? llhttp_get_error_pos(&state_) - start : input.size();
  input.remove_prefix(taken);
  if (side_ != Side::kRequests) {
    padding_ += static_cast<int64_t>(taken);
    if (padding_ > kMostPadding && fault_.status == 0) {
      fault_ = {400, "Too much was sent that is neither head nor body"};
      return Step::kError;
    }
    if (outcome == HPE_PAUSED && reached_ == Step::kMessage && status() >= 200) padding_ = 0;
  }
  if (outcome == HPE_OK && inside_message_) body_.append(std::exchange(body_in_input_, {}));
  return conclude(outcome);
}

Parser::Step Parser::finish() {
  if (side_ != Side::kRequests && !inside_message_) return Step::kNeedsMore;
  reached_ = Step::kNeedsMore;
  const llhttp_errno_t outcome = llhttp_finish(&state_);
  return reached_ == Step::kMessage ? reached_ : conclude(outcome);
}

Parser::Step Parser::conclude(llhttp_errno_t outcome) {
  if (outcome == HPE_OK) return Step::kNeedsMore;
  if (outcome == HPE_PAUSED) {
    llhttp_resume(&state_);
    return reached_;
  }
  if (fault_.status == 0) {
    const char* reason = llhttp_get_error_reason(&state_);
    fault_ = {400, reason ? reason : "Not HTTP"};
    // llhttp has one code for a version that is malformed, and for one that it does not know.
    if (reason && ByteView(reason) == "Invalid HTTP version") fault_.status = 505;
  }
  return Step::kError;
}

ByteView Parser::method() const {
  return llhttp_method_name(static_cast<llhttp_method_t>(state_.method));
}

size_t Parser::expected_size(size_t in_hand) const {
  // llhttp counts the length down.
  const size_t to_come = (state_.flags & F_CHUNKED) ? in_hand : state_.content_length;
  return head_size_ + body().size() + to_come;
}

void Parser::drop_body() {
  body_in_input_ = {};
  if (!body_.empty()) Bytes().swap(body_);
}

Bytes Parser::take_body() {
  body_.append(std::exchange(body_in_input_, {}));
  return std::exchange(body_, {});
}

void Parser::drop_message() {
  if (!head_.empty()) heads.take_back(head_);
  target_size_ = head_size_ = 0;
  drop_body();
}

int Parser::refuse(uint16_t status, ByteView reason) {
  fault_ = {status, reason};
  return -1;
}

void Parser::append_to_head(ByteView bytes) {
  if (head_.empty() && !bytes.empty()) heads.lend(head_);
  head_.append(bytes);
}

int Parser::add_to_target(ByteView bytes) {
  head_size_ += bytes.size();
  if (head_size_ > head_limit_) return refuse(414, "The URL is too long");
  append_to_head(bytes);
  target_size_ = head_.size();
  return 0;
}

int Parser::add_to_headers(ByteView bytes) {
  head_size_ += bytes.size();
  if (head_size_ > head_limit_) return refuse(431, "The headers are too long");
  if (status() >= 200) padding_ -= std::ssize(bytes);
  if (!inside_body_) append_to_head(bytes);
  return 0;
}

int Parser::add_to_body(ByteView bytes) {
  if (body().size() + bytes.size() > body_limit_) return refuse(413, "The body is too long");
  padding_ -= (1 + kFramingPerByte) * std::ssize(bytes);
  if (body().empty()) {
    body_in_input_ = bytes;
  } else {
    reserve_if_long(body_, body_limit_);
    body_.append(std::exchange(body_in_input_, {})).append(bytes);
  }
  return 0;
}

int Parser::end_head() {
  if (state_.http_major != 1) return refuse(505, "Only HTTP/1.1 and HTTP/1.0 are spoken here");
  state_.upgrade = 0;  // An offer to change protocol is ignored.
  const bool is_response = side_ != Side::kRequests;
  if (is_response && status() < 100) return refuse(400, "It has no status");
  // Some servers send the body all the same, and it must not be taken for the next response.
  const bool announces_body = (state_.flags & F_TRANSFER_ENCODING) || state_.content_length > 0;
  const bool has_no_body = is_response && !can_have_body(status());
  if (no_body_ || has_no_body) {
    state_.flags |= F_SKIPBODY;
  } else if (is_response && (state_.flags & F_TRANSFER_ENCODING)) {
    const std::optional<bool> chunked = is_chunked(headers());
    if (!chunked) return refuse(400, "The body has a transfer coding that was not asked for");
    if (*chunked) state_.flags |= F_CHUNKED;
  } else if ((state_.flags & F_CHUNKED) && is_chunked(headers()) != true) {
    return refuse(501, "The only Transfer-Encoding that is understood here is chunked");
  } else if ((state_.flags & F_CONTENT_LENGTH) && state_.content_length > body_limit_) {
    return refuse(413, "The body is too long");
  }
  inside_body_ = true;
  flags_of_head_ = state_.flags;
  keeps_alive_ = llhttp_should_keep_alive(&state_) && !(has_no_body && announces_body && !no_body_);
  reached_ = Step::kHead;
  return HPE_PAUSED;
}

int Parser::end_message() {
  // llhttp heeds a trailer's "Connection: close", and would refuse the next message. Behind a proxy
  // that is another client's.
  state_.flags = flags_of_head_;
  inside_message_ = inside_body_ = false;
  reached_ = Step::kMessage;
  return HPE_PAUSED;
}

}  // namespace tercet::http
