tercet_library(bench tercet::client tercet::etcd tercet::load absl::flat_hash_map absl::strings)
