// Failures that a caller can meet in ordinary use are returned, with a message for a person.
#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace tercet {

struct Error {
  std::string message;
};

template <class T = void>
using Result = tl::expected<T, Error>;

template <class... Arguments>
[[nodiscard]] tl::unexpected<Error> fail(fmt::format_string<Arguments...> format,
                                         Arguments&&... arguments) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace tercet

// Returns from the enclosing function if `result` holds an error.
#define TERCET_TRY(result)                                \
  do {                                                    \
    if (auto&& tercet_tried = (result); !tercet_tried)    \
      return ::tl::make_unexpected(tercet_tried.error()); \
  } while (false)
