# What real builds of earlier releases have stored. See README.md.
add_subdirectory(logs)
tercet_python_tests(old_data)
