# Guests are built for another machine than the rest, so they get commands of their own.
find_program(TERCET_WASM_CLANG NAMES clang-14 clang REQUIRED)

# tercet_guest(NAME [ALL] SOURCE...) builds NAME.wasm in the current build folder, from C or C++,
# as the target NAME_wasm.
function(tercet_guest name)
  cmake_parse_arguments(guest "ALL" "" "FLAGS" ${ARGN})
  set(sources ${guest_UNPARSED_ARGUMENTS})
  file(GLOB_RECURSE headers ${PROJECT_SOURCE_DIR}/sdk/*.h ${PROJECT_SOURCE_DIR}/guests/*.h)
  if(sources MATCHES "\\.cpp")
    set(language --driver-mode=g++ -std=c++20 -fno-exceptions)
  endif()
  set(module ${CMAKE_CURRENT_BINARY_DIR}/${name}.wasm)
  # With a plain -O2, clang would also run wasm-opt wherever that happens to be installed.
  add_custom_command(
    OUTPUT ${module}
    COMMAND ${TERCET_WASM_CLANG} ${language} --target=wasm32-wasi -Xclang -O2 -flto
            -Wall -Wextra $<IF:$<BOOL:${TERCET_WERROR}>,-Werror,-Wno-error>
            -mbulk-memory -msign-ext -ftls-model=local-exec -funsigned-char -Wl,--strip-debug
            -I${PROJECT_SOURCE_DIR}/sdk -I${PROJECT_SOURCE_DIR}/guests ${guest_FLAGS} ${sources}
            -o ${module}
    DEPENDS ${sources} ${headers}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    COMMENT "Building guest ${name}.wasm"
    VERBATIM)
  add_custom_target(${name}_wasm DEPENDS ${module})
  if(guest_ALL)
    add_dependencies(guests ${name}_wasm)
  endif()
endfunction()

add_custom_target(guests ALL)
tercet_guest(payments ALL payments/main.c payments/ledger.c common/json_reader.c)
tercet_guest(probe ALL probe/main.c)
tercet_guest(spinner ALL spinner/main.c)
tercet_guest(spy ALL spy/main.c)
tercet_guest(checkout ALL checkout/main.c common/json_reader.c)

# The rest are examples, which only the tests need.
if(NOT BUILD_TESTING)
  return()
endif()
tercet_guest(hello examples/hello.c)
tercet_guest(fed_ledger examples/feed/ledger.c)
tercet_guest(mailbox examples/mailbox.cpp)

# Debian's rustc comes first: it is the one that libstd-rust-dev-wasm32 goes with.
find_program(TERCET_RUSTC rustc HINTS /usr/bin)
add_custom_command(
  OUTPUT rates.wasm
  COMMAND ${TERCET_RUSTC} --edition=2021 --target=wasm32-wasi -O -Cstrip=symbols
          ${CMAKE_CURRENT_SOURCE_DIR}/examples/rates.rs -o rates.wasm
  DEPENDS examples/rates.rs ${PROJECT_SOURCE_DIR}/sdk/tercet.rs
  COMMENT "Building guest rates.wasm"
  VERBATIM)
add_custom_target(example_guests DEPENDS rates.wasm)
add_dependencies(example_guests hello_wasm mailbox_wasm)
