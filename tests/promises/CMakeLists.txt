# The promises, checked from outside. README.md has the long run, which asserts times as well.
add_library(promises_calendar MODULE EXCLUDE_FROM_ALL calendar.c)
tercet_guest(diary diary.c)
tercet_guest(diary_server server.c)
tercet_guest(shop commerce/shop.c)
add_dependencies(promises_calendar diary_wasm diary_server_wasm shop_wasm)
add_dependencies(tests promises_calendar)

add_test(NAME promises COMMAND ${TERCET_DEBIAN_PYTHON} -B run.py --build ${PROJECT_BINARY_DIR}
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME promises.commerce
         COMMAND ${TERCET_DEBIAN_PYTHON} -B run.py --commerce --build ${PROJECT_BINARY_DIR}
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(promises promises.commerce PROPERTIES TIMEOUT 900 LABELS cluster PROCESSORS 2)

if(last-release IN_LIST optional_suites)
  add_test(NAME promises.roll
           COMMAND ${TERCET_DEBIAN_PYTHON} -B run.py --build ${PROJECT_BINARY_DIR}
                   --roll-from ${PROJECT_SOURCE_DIR}/build-last-release
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  add_test(NAME promises.roll.from-format-4
           COMMAND ${TERCET_DEBIAN_PYTHON} -B run.py --build ${PROJECT_BINARY_DIR}
                   --roll-from ${PROJECT_SOURCE_DIR}/build-format4-release
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(promises.roll promises.roll.from-format-4
                       PROPERTIES TIMEOUT 900 LABELS cluster PROCESSORS 2)
endif()
