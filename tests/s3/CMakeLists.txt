# `make s3` installs the store that these tests need.
if(s3 IN_LIST optional_suites)
  tercet_python_tests(s3)
endif()
