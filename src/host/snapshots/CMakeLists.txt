tercet_library(tercet::guest::replica tercet::host::cold tercet::protocol::core)
# Under the thread sanitizer, GCC 12 takes an error's inline text for the pointer that shares its union.
target_compile_options(tercet_host_snapshots PRIVATE -Wno-free-nonheap-object)
