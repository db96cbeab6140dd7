tercet_guest(thirds thirds.c)
add_dependencies(tests thirds_wasm)
# tests/languages runs these two in the other languages.
add_test(NAME tenant.tutorial
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/tutorial.py ${PROJECT_BINARY_DIR} c)
add_test(NAME tenant.templates
  COMMAND ${CMAKE_COMMAND} -E env TERCET_BUILD=${PROJECT_BINARY_DIR}
          PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster
          ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/templates.py --verbose)
add_test(NAME tenant.run
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/run.py ${PROJECT_BINARY_DIR})
add_test(NAME tenant.recipes
  COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/recipes.py ${PROJECT_BINARY_DIR})
set_tests_properties(tenant.recipes tenant.tutorial tenant.templates tenant.run PROPERTIES TIMEOUT 900)
