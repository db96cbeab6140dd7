tercet_python_tests(runner)
