# SQLite is no part of the project. `make sqlite-source` fetches it.
set(TERCET_SQLITE ${PROJECT_SOURCE_DIR}/../shared/sqlite CACHE PATH
    "A folder with SQLite's amalgamation: sqlite3.c and sqlite3.h")
if(NOT EXISTS ${TERCET_SQLITE}/sqlite3.c)
  set(TERCET_SQLITE ${PROJECT_BINARY_DIR}/languages)
endif()

if(EXISTS ${TERCET_SQLITE}/sqlite3.c)
  set(compile ${TERCET_WASM_CLANG} --target=wasm32-wasi -Xclang -O2 -mbulk-memory -msign-ext
              -ftls-model=local-exec)
  add_custom_command(
    OUTPUT sqlite3.o
    COMMAND ${compile} -DSQLITE_THREADSAFE=0 -DSQLITE_OMIT_LOAD_EXTENSION -c
            ${TERCET_SQLITE}/sqlite3.c -o sqlite3.o
    DEPENDS ${TERCET_SQLITE}/sqlite3.c
    VERBATIM)
  add_custom_command(
    OUTPUT sql.wasm
    COMMAND ${compile} -Wall -Wextra -isystem ${TERCET_SQLITE} -I${PROJECT_SOURCE_DIR}/sdk
            ${CMAKE_CURRENT_SOURCE_DIR}/sql.c sqlite3.o -Wl,--strip-debug -o sql.wasm
    DEPENDS sql.c sqlite3.o ${PROJECT_SOURCE_DIR}/sdk/tercet.h
    VERBATIM)
  add_custom_target(sql_wasm DEPENDS sql.wasm)
  add_dependencies(tests sql_wasm)
endif()

add_test(NAME sqlite COMMAND Python3::Interpreter -m unittest --verbose test_sqlite
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(
  sqlite PROPERTIES TIMEOUT 900 LABELS cluster SKIP_REGULAR_EXPRESSION "skipped=" ENVIRONMENT
  "TERCET_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster")
