tercet_library(absl::node_hash_map tercet::platform::os)
