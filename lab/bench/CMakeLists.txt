tercet_library(
  absl::flat_hash_map
  absl::strings
  tercet::platform::etcd
  tercet::tools::client
  tercet::lab::load
)
