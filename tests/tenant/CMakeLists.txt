find_package(Python3 REQUIRED)
tercet_guest(thirds thirds.c)
add_dependencies(tests thirds_wasm)
# tests/languages runs it in the other languages.
add_test(NAME tenant.tutorial
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/tutorial.py ${PROJECT_BINARY_DIR} c)
add_test(NAME tenant.run
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/run.py ${PROJECT_BINARY_DIR})
set_tests_properties(tenant.tutorial tenant.run PROPERTIES TIMEOUT 180)
