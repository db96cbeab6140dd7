tercet_library(
  tercet::archiver::s3
  tercet::node::core
  tercet::platform::disk
  tercet::platform::sandbox
)
