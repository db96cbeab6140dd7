# `make languages` installs the toolchains that these tests need, and builds their guests.
if(languages IN_LIST optional_suites)
  tercet_python_tests(languages)
  foreach(suite test262 wpt)
    add_test(NAME ${suite} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/javascript_suites.py
                                   ${suite} ${PROJECT_SOURCE_DIR}/../shared/${suite})
    set_tests_properties(${suite} PROPERTIES SKIP_RETURN_CODE 77 RUN_SERIAL ON TIMEOUT 3600
      ENVIRONMENT "TERCET_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster")
  endforeach()
  add_test(NAME JSONTestSuite COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/json_suite.py
                                      ${PROJECT_SOURCE_DIR}/../shared/JSONTestSuite)
  set_tests_properties(JSONTestSuite PROPERTIES SKIP_RETURN_CODE 77
    ENVIRONMENT "TERCET_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster")
endif()
