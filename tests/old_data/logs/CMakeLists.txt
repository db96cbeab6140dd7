add_library(log_player STATIC EXCLUDE_FROM_ALL player.cpp)
target_include_directories(log_player PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(log_player PUBLIC tercet::guest::replica)

add_executable(add_hashes EXCLUDE_FROM_ALL add_hashes.cpp)
target_link_libraries(add_hashes PRIVATE log_player)

set(logs ${CMAKE_CURRENT_BINARY_DIR}/unpacked)
add_custom_command(OUTPUT ${logs}/stamp DEPENDS logs.tar.xz
                   COMMAND rm -rf ${logs} && mkdir ${logs}
                   COMMAND ${CMAKE_COMMAND} -E chdir ${logs} ${CMAKE_COMMAND} -E tar xf ${CMAKE_CURRENT_SOURCE_DIR}/logs.tar.xz
                   COMMAND touch ${logs}/stamp)
add_executable(recorded_logs_test EXCLUDE_FROM_ALL recorded_logs_test.cpp ${logs}/stamp)
target_compile_definitions(recorded_logs_test PRIVATE RECORDED_LOGS="${logs}")
target_link_libraries(recorded_logs_test PRIVATE log_player wasm_kit GTest::gtest_main)
# The logs come from unit tests that run under the sanitizers themselves.
if(NOT TERCET_SANITIZE)
  add_dependencies(tests recorded_logs_test)
  tercet_shards(old_data.logs recorded_logs_test 3 compute)
endif()
