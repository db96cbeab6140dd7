tercet_library(PkgConfig::seccomp tercet::platform::os)
