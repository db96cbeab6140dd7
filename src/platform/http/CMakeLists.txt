# Debian ships llhttp as C sources, in node-llhttp.
find_path(LLHTTP_SOURCES llhttp.c PATHS /usr/share/llhttp REQUIRED)
find_path(LLHTTP_HEADERS llhttp.h PATHS /usr/share/include/llhttp REQUIRED)
add_library(llhttp STATIC ${LLHTTP_SOURCES}/api.c ${LLHTTP_SOURCES}/http.c ${LLHTTP_SOURCES}/llhttp.c)
target_include_directories(llhttp SYSTEM PUBLIC ${LLHTTP_HEADERS})
target_compile_options(llhttp PRIVATE -w)
set_target_properties(llhttp PROPERTIES UNITY_BUILD OFF)
# Otherwise it lets control characters into URLs, and any two bytes end a chunk.
target_compile_definitions(llhttp PUBLIC LLHTTP_STRICT_MODE=1)

tercet_library(
  absl::strings
  llhttp
  PkgConfig::nghttp2
  tercet::common::exchange
  tercet::platform::net
)
