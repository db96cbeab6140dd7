tercet_library(tercet::cluster::archive tercet::host::snapshots tercet::protocol::follower)
# GCC 12 reports this falsely inside tl::expected.
set_source_files_properties(snapshot_store.cpp PROPERTIES COMPILE_OPTIONS -Wno-free-nonheap-object)
