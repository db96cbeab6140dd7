# libFuzzer targets. README.md says how to run them.
add_custom_target(fuzzers)
if(TERCET_FUZZ)
  add_test(NAME fuzz COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${PROJECT_BINARY_DIR})
  set_tests_properties(fuzz PROPERTIES LABELS fuzz)
endif()

# Where other compilers find libFuzzer's FuzzedDataProvider.h.
execute_process(COMMAND ${TERCET_WASM_CLANG} -print-resource-dir OUTPUT_VARIABLE clang_resources
                OUTPUT_STRIP_TRAILING_WHITESPACE)

# tercet_fuzzer(NAME DEPENDENCY...) makes NAME_fuzzer from NAME_fuzzer.cpp. Other presets than
# `fuzz` only compile it, with the tests, so that it cannot rot.
function(tercet_fuzzer name)
  if(TERCET_FUZZ)
    add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name}_fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
    target_compile_options(${name}_fuzzer PRIVATE -O0 -idirafter ${clang_resources}/include)
    add_dependencies(tests ${name}_fuzzer)
  endif()
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()

add_library(module_mutator STATIC EXCLUDE_FROM_ALL module_mutator.cpp module_seeds.cpp
            random_instruction.cpp second_opinion.cpp)
target_link_libraries(module_mutator PUBLIC wasm_kit tercet::guest::process)

# For tests/cluster/fuzz_admission.py.
add_executable(mutate_modules EXCLUDE_FROM_ALL mutate_modules.cpp)
target_link_libraries(mutate_modules PRIVATE module_mutator)
add_dependencies(tests mutate_modules)

tercet_fuzzer(wasm module_mutator tercet::guest::replica)
tercet_fuzzer(backup tercet::cluster::api tercet::guest::replica)
target_compile_definitions(backup_fuzzer PRIVATE
                           TERCET_PUPPET_WASM="${PROJECT_BINARY_DIR}/tests/unit/guest/replica/puppet.wasm")
add_dependencies(backup_fuzzer puppet_wasm)
tercet_fuzzer(files files_kit)
tercet_fuzzer(crypto tercet::guest::replica wasm_kit)
tercet_fuzzer(json_scan tercet::guest::json nlohmann_json::nlohmann_json)
tercet_fuzzer(store tercet::guest::files)
tercet_fuzzer(sockets tercet::guest::process)
tercet_fuzzer(http tercet::gateway::front)
tercet_fuzzer(http2 tercet::platform::http)
tercet_fuzzer(tls_records tercet::platform::tls)
tercet_fuzzer(response tercet::platform::partners)
tercet_fuzzer(log tercet::host::storage tercet::fakes)
tercet_fuzzer(snapshot tercet::host::storage tercet::fakes)
tercet_fuzzer(frame tercet::protocol::follower)
