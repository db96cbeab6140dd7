tercet_guest(charges charges.c)
add_dependencies(tests charges_wasm)

# `make clients` installs the clients and proxies that these tests need.
if(clients IN_LIST optional_suites)
  tercet_python_tests(clients)
endif()
