# A feed into a real PostgreSQL, whose driver is Debian's.
tercet_python_tests(feed PYTHON ${TERCET_DEBIAN_PYTHON})
add_dependencies(tests fed_ledger_wasm)
