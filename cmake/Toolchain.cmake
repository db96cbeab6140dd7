set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_C_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

# Most of a source's cost is its headers, so a target's sources are compiled in batches. The private
# names of one target must therefore differ.
option(CMAKE_UNITY_BUILD "Compile each target's sources in batches" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 10)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wcast-qual -Wformat=2
                    -Wimplicit-fallthrough -Wundef -Wvla)
add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:-Wextra-semi;-Wnon-virtual-dtor>"
                    "$<$<COMPILE_LANGUAGE:CXX>:-Woverloaded-virtual;-Wsuggest-override>")
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  add_compile_options(-Wduplicated-branches -Wduplicated-cond -Wlogical-op -Wshadow=local)
  # GCC 12 reports these falsely inside std::string and std::optional.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
else()
  # Clang reports this inside OpenSSL's macros.
  add_compile_options(-Wno-cast-qual)
endif()
if(TERCET_WERROR)
  add_compile_options(-Werror)
endif()

# No object names the checkout's path, so checkouts can share a cache.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

if(TERCET_SANITIZE)
  add_compile_options(-fsanitize=${TERCET_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TERCET_SANITIZE})
endif()
if(TERCET_SANITIZE MATCHES address)
  # An empty optional, or an index past a vector's size but within its capacity, is valid memory.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    # As shared libraries the two runtimes clash, and only one of them obeys its `log_path`.
    add_link_options(-static-libasan -static-libubsan)
    # With -O2 this build takes half as long again. The interpreter needs its tail calls.
    add_compile_options(-O1 -foptimize-sibling-calls)
  endif()
endif()
if(TERCET_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
