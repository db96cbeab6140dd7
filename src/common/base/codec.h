// The one binary encoding, for the wire and the disk.
//
// Integers are LEB128 (signed ones zigzagged). Bytes and vectors follow their length, a variant
// follows the number of its alternative, an optional follows a flag, and a struct is its
// TERCET_FIELDS in order, less those that its Format lacks. Decoding never trusts its input and
// never copies into a ByteView.
#pragma once

#include <array>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <type_traits>
#include <variant>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/fields.h"
#include "common/base/format.h"

namespace tercet {

template <class T>
concept HasFields = requires(T value) {
  value.fields();
};

// For a struct that has gained fields, and has no Format before it to say which it has.
template <class T>
concept HasOwnEncoding = HasFields<T> && T::kHasOwnEncoding;

template <class T>
concept Enumeration = std::is_enum_v<T>;

// For a struct whose Format is within its first field, and applies to its other fields too.
template <class T>
void adopt_format(const T& record, std::optional<Format>& format) {
  if constexpr (requires { record.format_of_fields(); }) format = record.format_of_fields();
}

// Appending to a string costs more than encoding a number, so short fields are gathered here first.
// `out` is complete only after flush().
class Encoder {
 public:
  explicit Encoder(Bytes& out) : out_(out) {}

  void flush() { out_.append(gathered_.data(), std::exchange(used_, 0)); }

  template <std::unsigned_integral T>
  void put(T number) {
    put_varint(number);
  }
  template <std::signed_integral T>
  void put(T number) {
    put((static_cast<uint64_t>(number) << 1) ^ static_cast<uint64_t>(int64_t{number} >> 63));
  }
  template <Enumeration T>
  void put(T value) {
    put(static_cast<std::underlying_type_t<T>>(value));
  }
  void put(std::chrono::nanoseconds duration) { put(duration.count()); }
  template <class Clock>
  void put(std::chrono::time_point<Clock, std::chrono::nanoseconds> time) {
    put(time.time_since_epoch());
  }

  void put(ByteView bytes) {
    put_varint(bytes.size());
    if (bytes.size() <= gathered_.size() - used_) {
      used_ += bytes.copy(gathered_.data() + used_, bytes.size());
    } else {
      flush();
      out_.append(bytes);
    }
  }
  void put(const SharedBytes& bytes) { put(bytes.view()); }

  template <class T>
  void put(const std::vector<T>& items) {
    put(items.size());
    for (const T& item : items) put(item);
  }
  template <class T>
  void put(const std::deque<T>& items) {
    put(items.size());
    for (const T& item : items) put(item);
  }
  // The same bytes, without a call for each. A savepoint has thousands of numbers.
  template <std::unsigned_integral T>
  [[gnu::flatten]] void put(const std::vector<T>& numbers) {
    put_varint(numbers.size());
    for (const T number : numbers) put_varint(number);
  }
  template <class T>
  void put(const std::optional<T>& maybe) {
    put(maybe.has_value());
    if (maybe) put(*maybe);
  }
  template <class... Ts>
  void put(const std::variant<Ts...>& choice) {
    put(choice.index());
    std::visit([this](const auto& chosen) { this->put(chosen); }, choice);
  }
  template <HasFields T>
  void put(const T& record) {
    const std::optional<Format> outer = format_;
    std::apply([&](const auto&... field) { ((adopt_format(record, format_), put(field)), ...); },
               record.fields());
    format_ = outer;
  }

  template <HasOwnEncoding T>
  void put(const T& record) {
    record.put_into(*this);
  }

  void put(Format format) {
    format_ = format;
    put(number_of(format));
  }
  template <Format First, class T>
  void put(const Since<First, T>& field) {
    TERCET_CHECK(format_);
    if (format_ >= First) put(field.value);
  }

 private:
  static constexpr size_t kLongestVarint = 10;

  void put_varint(uint64_t number) {
    if (used_ > gathered_.size() - kLongestVarint) [[unlikely]]
      flush();
    size_t end = used_;
    for (; number >= 0x80; number >>= 7) gathered_[end++] = static_cast<char>(number | 0x80);
    gathered_[end] = static_cast<char>(number);
    used_ = end + 1;
  }

  Bytes& out_;
  std::optional<Format> format_;
  size_t used_ = 0;
  std::array<char, 512> gathered_;
};

// After the first error, ok() stays false and whatever is read is meaningless but harmless.
class Decoder {
 public:
  explicit Decoder(ByteView in) : in_(in) {}
  // SharedBytes fields become slices of `in`, not copies. `in` must outlive the decoder.
  explicit Decoder(const SharedBytes& in) : in_(in.view()), owner_(&in) {}

  // For what a host may have sent. An item of a few bytes can take hundreds in memory, so one
  // message could otherwise take gigabytes. Stored data has no such bound, since it must open
  // whole.
  static Decoder for_message(const SharedBytes& in) {
    Decoder decoder(in);
    decoder.room_for_items_ = (64 << 20) + 8 * in.size();
    return decoder;
  }

  bool ok() const { return ok_; }
  bool at_end() const { return in_.empty(); }
  ByteView rest() const { return in_; }

  template <std::unsigned_integral T>
  void get(T& number) {
    const uint64_t wide = varint();
    if (wide > std::numeric_limits<T>::max()) reject();
    number = static_cast<T>(wide);
  }
  template <std::signed_integral T>
  void get(T& number) {
    std::make_unsigned_t<T> zigzag;
    get(zigzag);
    number = static_cast<T>((zigzag >> 1) ^ -(zigzag & 1));
  }
  template <Enumeration T>
  void get(T& value) {
    value = static_cast<T>(take<std::underlying_type_t<T>>());
  }
  void get(std::chrono::nanoseconds& duration) {
    duration = std::chrono::nanoseconds(take<int64_t>());
  }
  template <class Clock>
  void get(std::chrono::time_point<Clock, std::chrono::nanoseconds>& time) {
    time = std::remove_reference_t<decltype(time)>(take<std::chrono::nanoseconds>());
  }

  void get(ByteView& bytes) {
    const size_t size = length();
    bytes = {in_.data(), size};
    in_.remove_prefix(size);
  }
  void get(Bytes& bytes) { bytes = take<ByteView>(); }
  void get(SharedBytes& bytes) {
    const auto part = take<ByteView>();
    if (part.empty()) {
      bytes = {};
    } else {
      bytes = owner_ ? owner_->slice(part) : SharedBytes(Bytes(part));
    }
  }

  template <class T>
  void get(std::vector<T>& items) {
    get_items(items);
  }
  template <class T>
  void get(std::deque<T>& items) {
    get_items(items);
  }
  template <class T>
  void get(std::optional<T>& maybe) {
    maybe.reset();
    if (take<bool>()) maybe = take<T>();
  }
  template <class... Ts>
  void get(std::variant<Ts...>& choice) {
    const uint64_t wanted = varint();
    uint64_t at = 0;
    if (!((at++ == wanted && (get(choice.template emplace<Ts>()), true)) || ...)) reject();
  }
  template <HasFields T>
  void get(T& record) {
    const std::optional<Format> outer = format_;
    std::apply([&](auto&... field) { ((adopt_format(record, format_), get(field)), ...); },
               record.fields());
    format_ = outer;
  }

  template <HasOwnEncoding T>
  void get(T& record) {
    record.get_from(*this);
  }

  void get(Format& format) {
    const auto number = take<uint8_t>();
    if (!is_readable_format(number)) reject();
    format_ = format = Format{number};
  }
  template <Format First, class T>
  void get(Since<First, T>& field) {
    field.value = format_ >= First ? take<T>() : T{};
  }

  template <class T>
  T take() {
    T value{};
    get(value);
    return value;
  }

 private:
  void get_items(auto& items) {
    items.clear();
    size_t left = length();
    const size_t weight = left * sizeof items.front();
    if (weight > room_for_items_) return static_cast<void>(reject());
    room_for_items_ -= weight;
    for (; left > 0 && ok_; --left) get(items.emplace_back());
  }
  // Most numbers are lengths and flags, of one byte.
  [[gnu::always_inline]] uint64_t varint() {
    if (in_.empty() || static_cast<uint8_t>(in_.front()) >= 0x80) return long_varint();
    const auto byte = static_cast<uint8_t>(in_.front());
    in_.remove_prefix(1);
    return byte;
  }
  [[gnu::noinline]] uint64_t long_varint() {
    const ByteView in = in_;
    uint64_t number = 0;
    for (size_t at = 0; at < in.size() && 7 * at < 64; ++at) {
      const auto byte = static_cast<uint8_t>(in[at]);
      number |= uint64_t{byte & 0x7fu} << 7 * at;
      if (byte >= 0x80) continue;
      in_.remove_prefix(at + 1);
      return number;
    }
    return reject();
  }
  size_t length() {
    const uint64_t count = varint();
    return count <= in_.size() ? count : reject();
  }
  uint64_t reject() {
    ok_ = false;
    in_ = {};
    return 0;
  }

  ByteView in_;
  size_t room_for_items_ = SIZE_MAX;
  const SharedBytes* owner_ = nullptr;
  std::optional<Format> format_;
  bool ok_ = true;
};

template <class... Ts>
void encode_to(Bytes& out, const Ts&... values) {
  Encoder encoder(out);
  (encoder.put(values), ...);
  encoder.flush();
}

template <class... Ts>
Bytes encode(const Ts&... values) {
  Bytes out;
  encode_to(out, values...);
  return out;
}

// Empty unless what is left is exactly one T.
template <class T>
std::optional<T> decode_rest(Decoder decoder) {
  T value = decoder.take<T>();
  if (!decoder.ok() || !decoder.at_end()) return std::nullopt;
  return value;
}

// `in` is a ByteView, Bytes or SharedBytes.
template <class T, class Source>
std::optional<T> decode(const Source& in) {
  return decode_rest<T>(Decoder(in));
}

template <class T>
std::optional<T> decode_message(const SharedBytes& in) {
  return decode_rest<T>(Decoder::for_message(in));
}

}  // namespace tercet
