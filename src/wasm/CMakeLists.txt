tercet_library(wasm tercet::state)
target_link_libraries(tercet_wasm PRIVATE wabt::wabt)
