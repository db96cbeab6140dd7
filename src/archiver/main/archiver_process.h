// An archiver as a process, with real sockets, clocks and threads.

#pragma once

#include "common/base/result.h"
#include "common/base/time.h"
#include "node/core/options.h"

namespace tercet::archive {

struct ArchiverProcessOptions : node::NodeOptions {
  std::string data_dir;
  std::string set = "main";
  uint32_t set_size = 3;
  std::string tenant;
  Duration keep_stopped = 24h;
  // With this the archive outlives all of its archivers. It is off because it needs a bucket. Turn
  // it on in production. See journal/the-archive-in-s3.md.
  std::string s3_url;
  Duration close_every = 1min;
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_archiver(const ArchiverProcessOptions& options);

}  // namespace tercet::archive
