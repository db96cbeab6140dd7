# The promises, checked from outside. README.md has the long run, which asserts times as well.
add_library(promises_calendar MODULE EXCLUDE_FROM_ALL calendar.c)
tercet_guest(diary diary.c)
tercet_guest(diary_server server.c)
tercet_guest(shop commerce/shop.c)
add_dependencies(promises_calendar diary_wasm diary_server_wasm shop_wasm)
add_dependencies(tests promises_calendar)

# check_promises(NAME SEED FLAG...) runs the check with a fixed seed, so that a change is not refused
# for a bug that only a new seed finds. When a fresh seed fails, fix the bug and add that seed here.
function(check_promises name seed)
  add_test(NAME ${name}
           COMMAND ${TERCET_DEBIAN_PYTHON} -B run.py --build ${PROJECT_BINARY_DIR} --seed ${seed} ${ARGN}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 LABELS cluster PROCESSORS 2)
endfunction()

check_promises(promises 1)
check_promises(promises.commerce 1 --commerce)
if(last-release IN_LIST optional_suites)
  check_promises(promises.roll 1 --roll-from ${TERCET_LAST_RELEASE})
endif()
