set(TERCET_WYCHEPROOF ${PROJECT_SOURCE_DIR}/../shared/wycheproof CACHE PATH "A checkout of C2SP/wycheproof")

add_executable(wycheproof_test EXCLUDE_FROM_ALL main.cpp)
target_compile_options(wycheproof_test PRIVATE -O0)
target_link_libraries(wycheproof_test PRIVATE tercet::guest::crypto nlohmann_json::nlohmann_json)
add_dependencies(tests wycheproof_test)
add_test(NAME wycheproof COMMAND wycheproof_test ${TERCET_WYCHEPROOF}/testvectors_v1)
set_tests_properties(wycheproof PROPERTIES SKIP_RETURN_CODE 77 LABELS compute)
