# `make clients` runs this folder's test. It is no part of CTest, since it needs packages from npm.
tercet_guest(charges charges.c)
add_dependencies(tests charges_wasm)
