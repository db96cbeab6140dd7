tercet_library(host tercet::protocol tercet::replica tercet::runtime tercet::storage)
# GCC 12 reports this falsely inside tl::expected.
set_source_files_properties(vault.cpp PROPERTIES COMPILE_OPTIONS -Wno-free-nonheap-object)
