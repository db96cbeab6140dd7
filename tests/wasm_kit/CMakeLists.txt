add_library(wasm_kit STATIC EXCLUDE_FROM_ALL engines.cpp sandbox.cpp text.cpp)
target_include_directories(wasm_kit PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(wasm_kit PUBLIC tercet::guest::compiler wabt::wabt)
