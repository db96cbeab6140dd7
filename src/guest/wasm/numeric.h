// The meaning of each numeric instruction, as a function that is defined for all its inputs.
//
// Processors disagree on the bits of a NaN, so every NaN that arithmetic produces is made the
// canonical one. Instructions that only move bits keep them, as the specification demands.
#pragma once

#include <bit>
#include <cmath>
#include <concepts>
#include <cstdint>
#include <limits>
#include <type_traits>

#include "guest/binary/types.h"

namespace tercet::wasm::numeric {

using i32 = int32_t;
using i64 = int64_t;
using u32 = uint32_t;
using u64 = uint64_t;
using f32 = float;
using f64 = double;

// The result of an instruction that can trap.
template <class T>
struct Checked {
  Checked(T value) : value(value) {}
  Checked(Trap trap) : trapped(true), trap(trap) {}

  T value{};
  bool trapped = false;
  Trap trap{};
};

template <class T>
using BitsOf = std::conditional_t<sizeof(T) == 8, u64, u32>;

template <class T>
constexpr BitsOf<T> kShiftMask = sizeof(T) * 8 - 1;

template <class T>
constexpr T kSignBit = T{1} << kShiftMask<T>;

template <class T>
T from_value(Value value) {
  return std::bit_cast<T>(static_cast<BitsOf<T>>(value));
}

template <class T>
Value to_value(T number) {
  return std::bit_cast<BitsOf<T>>(number);
}

template <class T>
T canonical(T number) {
  if constexpr (std::floating_point<T>) {
    if (std::isnan(number)) [[unlikely]]
      return std::numeric_limits<T>::quiet_NaN();
  }
  return number;
}

template <class T>
bool is_subnormal(T number) {
  constexpr auto kSmallestNormal = std::bit_cast<BitsOf<T>>(std::numeric_limits<T>::min());
  const BitsOf<T> magnitude = std::bit_cast<BitsOf<T>>(number) & ~kSignBit<BitsOf<T>>;
  return magnitude - 1 < kSmallestNormal - 1;
}

// clang-format off
template <class T> u32 equal(T a, T b) { return a == b; }
template <class T> u32 unequal(T a, T b) { return a != b; }
template <class T> u32 less(T a, T b) { return a < b; }
template <class T> u32 greater(T a, T b) { return a > b; }
template <class T> u32 at_most(T a, T b) { return a <= b; }
template <class T> u32 at_least(T a, T b) { return a >= b; }

template <class T> T add(T a, T b) { return canonical<T>(a + b); }
template <class T> T subtract(T a, T b) { return canonical<T>(a - b); }
template <class T> T multiply(T a, T b) { return canonical<T>(a * b); }

template <class T> T bit_and(T a, T b) { return a & b; }
template <class T> T bit_or(T a, T b) { return a | b; }
template <class T> T bit_xor(T a, T b) { return a ^ b; }
template <class T> T shift_left(T a, T b) { return a << (b & kShiftMask<T>); }
template <class T> T shift_right(T a, T b) { return a >> (b & kShiftMask<T>); }
template <class T> T rotate_left(T a, T b) { return std::rotl(a, b & kShiftMask<T>); }
template <class T> T rotate_right(T a, T b) { return std::rotr(a, b & kShiftMask<T>); }
template <class T> T leading_zeros(T a) { return std::countl_zero(a); }
template <class T> T trailing_zeros(T a) { return std::countr_zero(a); }
template <class T> T count_ones(T a) { return std::popcount(a); }
template <class To, class From> To extend(To a) { return static_cast<From>(a); }

// These three take a float as its bits.
template <class T> T absolute(T a) { return a & ~kSignBit<T>; }
template <class T> T negate(T a) { return a ^ kSignBit<T>; }
template <class T> T copy_sign(T a, T b) { return absolute(a) | (b & kSignBit<T>); }

template <class T> T float_divide(T a, T b) { return canonical(a / b); }
template <class T> T square_root(T a) { return canonical(std::sqrt(a)); }
template <class T> T round_up(T a) { return canonical(std::ceil(a)); }
template <class T> T round_down(T a) { return canonical(std::floor(a)); }
template <class T> T round_to_zero(T a) { return canonical(std::trunc(a)); }
template <class T> T round_to_even(T a) { return canonical(std::nearbyint(a)); }
template <class To, class From> To convert(From a) { return canonical(static_cast<To>(a)); }
// clang-format on

template <class T>
Checked<T> divide(T a, T b) {
  if (b == 0) return Trap::kDivideByZero;
  if constexpr (std::is_signed_v<T>) {
    if (b == -1 && a == std::numeric_limits<T>::min()) return Trap::kIntegerOverflow;
  }
  return a / b;
}

template <class T>
Checked<T> modulo(T a, T b) {
  if (b == 0) return Trap::kDivideByZero;
  if constexpr (std::is_signed_v<T>) {
    if (b == -1) return 0;
  }
  return a % b;
}

template <class T>
T minimum(T a, T b) {
  if (std::isunordered(a, b)) return std::numeric_limits<T>::quiet_NaN();
  return a < b || (a == b && std::signbit(a)) ? a : b;
}

template <class T>
T maximum(T a, T b) {
  if (std::isunordered(a, b)) return std::numeric_limits<T>::quiet_NaN();
  return a > b || (a == b && !std::signbit(a)) ? a : b;
}

template <class To, class From>
bool fits(From a) {
  // Both bounds are powers of two or zero, so they are exact as floats.
  constexpr From kLowest = std::numeric_limits<To>::min();
  constexpr From kBeyond = From{2} * (To{1} << (std::numeric_limits<To>::digits - 1));
  return a < kBeyond && (a >= kLowest || a > kLowest - 1);
}

template <class To, class From>
Checked<To> truncate(From a) {
  if (std::isnan(a)) return Trap::kInvalidConversion;
  if (!fits<To>(a)) return Trap::kIntegerOverflow;
  return static_cast<To>(a);
}

template <class To, class From>
To saturate(From a) {
  if (std::isnan(a)) return 0;
  if (fits<To>(a)) return static_cast<To>(a);
  return a < 0 ? std::numeric_limits<To>::min() : std::numeric_limits<To>::max();
}

}  // namespace tercet::wasm::numeric
