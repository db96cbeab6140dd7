// A file of whole pages that is never on a disk, for a replica that is only tried out.
#pragma once

#include "guest/cold/page_file.h"

namespace tercet::cold {

// With no pages. One thread at a time may use its file.
SharedVersion make_version_in_memory(CacheLimits limits = {});

}  // namespace tercet::cold
