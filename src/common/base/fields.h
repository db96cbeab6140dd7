#pragma once

#include <string_view>
#include <tuple>

// Lists a struct's members once, in wire order, for every codec to use.
#define TERCET_FIELDS(...)                                                       \
  [[maybe_unused]] static constexpr std::string_view kFieldNames = #__VA_ARGS__; \
  auto fields() { return std::tie(__VA_ARGS__); }                                \
  auto fields() const { return std::tie(__VA_ARGS__); }
