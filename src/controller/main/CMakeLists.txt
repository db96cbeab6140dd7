tercet_library(
  absl::time
  tercet::controller::core
  tercet::guest::replica
  tercet::node::assets
  tercet::node::core
  tercet::platform::sandbox
)
