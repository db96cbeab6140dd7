find_package(Python3 REQUIRED)
add_test(NAME tenant.tutorial
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/tutorial.py
          ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR})
add_test(NAME tenant.run
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/run.py ${PROJECT_BINARY_DIR})
set_tests_properties(tenant.tutorial tenant.run PROPERTIES TIMEOUT 180)
