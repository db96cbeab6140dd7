find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_test(NAME skips COMMAND Python3::Interpreter -B -m unittest --verbose test_skips
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
