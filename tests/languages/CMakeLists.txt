# `make languages` installs the toolchains that these tests need, and builds their guests.
if(languages IN_LIST optional_suites)
  tercet_python_tests(languages)
endif()
