file(GLOB sources CONFIGURE_DEPENDS runner/*.cpp)
add_executable(transcripts_test EXCLUDE_FROM_ALL ${sources})
target_include_directories(transcripts_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(transcripts_test PRIVATE -O0)
target_compile_definitions(transcripts_test PRIVATE TRANSCRIPTS="${CMAKE_CURRENT_SOURCE_DIR}")
target_link_libraries(transcripts_test PRIVATE tercet::protocol::sequencer
                                               tercet::protocol::follower GTest::gmock_main)
add_dependencies(tests transcripts_test)
add_test(NAME transcripts COMMAND transcripts_test)
