#include "guest/json/scanner.h"

#include <simdjson.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/base/check.h"

namespace tercet::guest {
namespace {

// Of digits and points in a row. A longer number can take simdjson a thousand times as long.
constexpr size_t kLongestMantissa = 19;

bool is_between_tokens(char letter) {
  return static_cast<uint8_t>(letter) <= ' ' || letter == ',' || letter == ':';
}
bool is_in_mantissa(char letter) { return (letter >= '0' && letter <= '9') || letter == '.'; }

// It does not know where strings are, so it may also find one inside a string, after a space.
bool has_long_number(ByteView text) {
  // Any run that is too long covers one of these places.
  for (size_t at = kLongestMantissa; at < text.size(); at += kLongestMantissa + 1) {
    if (!is_in_mantissa(text[at])) continue;
    size_t first = at;
    while (first > 0 && is_in_mantissa(text[first - 1])) --first;
    while (at < text.size() && is_in_mantissa(text[at])) ++at;
    if (first > 0 && !is_between_tokens(text[first - 1]) && text[first - 1] != '[' &&
        text[first - 1] != '-') {
      continue;
    }
    while (first < at && (text[first] == '0' || text[first] == '.')) ++first;
    if (at - first > kLongestMantissa) return true;
  }
  return false;
}

bool is_unescaped_ascii(ByteView text) {
  uint8_t all = 0;
  for (const char letter : text) all |= letter == '\\' ? 0x80 : static_cast<uint8_t>(letter);
  return all < 0x80;
}

// simdjson's tree does not say where a value stood. This follows it through the text, which it
// need not check again.
class TokenLister {
 public:
  TokenLister(ByteView text, JsonScan& scan) : text_(text), scan_(scan) {}

  // False if it is too deep.
  bool add(simdjson::dom::element element, int depth) {
    using enum simdjson::dom::element_type;
    switch (element.type()) {
      case ARRAY:
        return add_list(JsonToken::kArray, element.get_array().value_unsafe(), depth);
      case OBJECT:
        return add_list(JsonToken::kObject, element.get_object().value_unsafe(), depth);
      case STRING:
        add_string(element.get_string().value_unsafe());
        break;
      case INT64:
        add_integer(element.get_int64().value_unsafe());
        break;
      case BOOL:
        add_word(element.get_bool().value_unsafe() ? JsonToken::kTrue : JsonToken::kFalse, 0);
        break;
      case NULL_VALUE:
        add_word(JsonToken::kNull, 0);
        break;
      default:
        add_number(element.get_double().value_unsafe());
    }
    return true;
  }

 private:
  bool add(const simdjson::dom::key_value_pair& member, int depth) {
    add_string(member.key);
    return add(member.value, depth);
  }

  bool add_list(JsonToken::Kind kind, auto list, int depth) {
    if (depth == kMaxJsonDepth) return false;
    const size_t index = begin_token();
    ++at_;
    uint64_t count = 0;
    for (const auto& item : list) {
      if (!add(item, depth + 1)) return false;
      ++count;
    }
    skip_to_token();
    ++at_;
    end_token(index, kind, count);
    return true;
  }

  void add_string(ByteView decoded) {
    const size_t index = begin_token();
    // An escape is longer than what it stands for, so the first would begin within this part.
    if (is_unescaped_ascii(text_.substr(++at_, decoded.size()))) {
      uint64_t prefix = 0;
      std::memcpy(&prefix, decoded.data(), std::min(decoded.size(), sizeof prefix));
      at_ += decoded.size() + 1;
      return end_token(index, JsonToken::kAscii, prefix);
    }
    while (text_[at_] != '"') at_ += text_[at_] == '\\' ? 2 : 1;
    ++at_;
    end_token(index, JsonToken::kString, scan_.strings.size() | decoded.size() << 32);
    scan_.strings.append(decoded);
  }

  void add_integer(int64_t integer) {
    skip_to_token();
    if (integer == 0 && text_[at_] == '-') return add_number(-0.0);
    add_word(JsonToken::kInteger, integer);
  }

  void add_number(double number) { add_word(JsonToken::kNumber, std::bit_cast<uint64_t>(number)); }

  void add_word(JsonToken::Kind kind, uint64_t value) {
    const size_t index = begin_token();
    while (at_ < text_.size() && !is_between_tokens(text_[at_]) && text_[at_] != ']' &&
           text_[at_] != '}') {
      ++at_;
    }
    end_token(index, kind, value);
  }

  void skip_to_token() {
    while (is_between_tokens(text_[at_])) ++at_;
  }

  size_t begin_token() {
    skip_to_token();
    scan_.tokens.emplace_back().start = at_;
    return scan_.tokens.size() - 1;
  }

  void end_token(size_t index, JsonToken::Kind kind, uint64_t value) {
    JsonToken& token = scan_.tokens[index];
    token.kind = kind;
    token.next = scan_.tokens.size();
    token.size = at_ - token.start;
    token.value = value;
  }

  ByteView text_;
  JsonScan& scan_;
  size_t at_ = 0;
};

}  // namespace

bool scan_json(ByteView text, JsonScan& scan) {
  // Only some releases of simdjson skip a byte order mark.
  if (text.size() > kMaxScannedJson || text.starts_with('\xef') || has_long_number(text)) {
    return false;
  }
  thread_local simdjson::dom::parser parser;
  thread_local Bytes padded;
  padded.assign(text).append(simdjson::SIMDJSON_PADDING, '\0');
  simdjson::dom::element root;
  const simdjson::error_code error =
      parser.parse(padded.data(), text.size(), /*realloc_if_needed=*/false).get(root);
  // A host's lack of memory must not show to a guest.
  TERCET_CHECK(error != simdjson::MEMALLOC);
  scan.tokens.clear();
  scan.strings.clear();
  return error == simdjson::SUCCESS && TokenLister(text, scan).add(root, 0);
}

}  // namespace tercet::guest
