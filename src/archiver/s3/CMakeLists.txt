tercet_library(absl::cleanup PkgConfig::pugixml tercet::archiver::core)
