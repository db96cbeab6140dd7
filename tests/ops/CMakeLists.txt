# What operators get beside the nodes, tried with the real Chromium, Prometheus, dpkg and systemd.
tercet_python_tests(ops PYTHON ${TERCET_DEBIAN_PYTHON})

add_test(NAME ops.alerts COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(ops.alerts PROPERTIES LABELS compute)
