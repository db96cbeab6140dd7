tercet_library(
  tercet::archiver::core
  tercet::node::core
  tercet::platform::disk
  tercet::platform::sandbox
)
