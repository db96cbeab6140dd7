// Values with every field set, made from a type's own list of fields. So a new field, or a new
// alternative of a variant, is in the golden files without anybody remembering to put it there.
#pragma once

#include <utility>

#include "common/base/codec.h"
#include "common/base/time.h"

namespace tercet::golden {

template <class T, template <class...> class Template>
constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept IsSince = requires {
  T::kFormat;
};

// `place` is the value's position in its struct. Neighbours so differ, and a field that is added at
// the end changes no other.
template <class T>
T sample(int place = 1) {
  T value{};
  if constexpr (std::same_as<T, bool>) {
    value = true;
  } else if constexpr (std::same_as<T, Format>) {
    value = Format{known_formats().newest};
  } else if constexpr (IsSince<T>) {
    value.value = sample<decltype(value.value)>(place);
  } else if constexpr (Enumeration<T>) {
    value = static_cast<T>(1);
  } else if constexpr (std::integral<T>) {
    value = static_cast<T>(std::is_signed_v<T> ? -place : 200 + place);
  } else if constexpr (std::same_as<T, Duration>) {
    value = place * 1ms;
  } else if constexpr (kIs<T, std::chrono::time_point>) {
    value = T(place * 1s);
  } else if constexpr (std::same_as<T, SharedBytes>) {
    value = SharedBytes(sample<Bytes>(place));
  } else if constexpr (std::same_as<T, Bytes> || std::same_as<T, ByteView>) {
    value = ByteView("abcdefghijklmnopqrstuvwxyz").substr(place % 24, 3);
  } else if constexpr (kIs<T, std::vector> || kIs<T, std::optional>) {
    value = T{sample<typename T::value_type>(place)};
  } else if constexpr (kIs<T, std::variant>) {
    value = sample<std::variant_alternative_t<1, T>>(place);
  } else if constexpr (std::tuple_size_v<decltype(value.fields())> == 1) {
    auto& only = std::get<0>(value.fields());
    only = sample<std::remove_reference_t<decltype(only)>>(place);
  } else {
    std::apply([next = 0]<class... Fields>(
                   Fields&... field) mutable { ((field = sample<Fields>(++next)), ...); },
               value.fields());
  }
  return value;
}

template <class Variant>
std::vector<Variant> sample_of_each() {
  return []<size_t... Place>(std::index_sequence<Place...>) {
    return std::vector<Variant>{sample<std::variant_alternative_t<Place, Variant>>()...};
  }
  (std::make_index_sequence<std::variant_size_v<Variant>>());
}

}  // namespace tercet::golden
