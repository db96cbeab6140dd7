# What operators get beside the nodes, tried with the real Chromium, Prometheus, dpkg and systemd.
# Debian's Python comes first: it is the one that has Debian's modules.
find_program(TERCET_DEBIAN_PYTHON python3 HINTS /usr/bin REQUIRED)

foreach(suite openapi package page prometheus)
  add_test(NAME ops.${suite} COMMAND ${TERCET_DEBIAN_PYTHON} -m unittest --verbose test_${suite}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(ops.${suite} PROPERTIES TIMEOUT 600 LABELS ops ENVIRONMENT
                       "TERCET_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster")
endforeach()

add_test(NAME ops.alerts COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(ops.alerts PROPERTIES LABELS ops)
