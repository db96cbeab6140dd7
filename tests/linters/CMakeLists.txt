if(linters IN_LIST optional_suites)
  tercet_python_tests(linters)
endif()
