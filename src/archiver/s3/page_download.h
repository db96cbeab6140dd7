// Makes an archiver's files of cold pages again from S3. See page_objects.h.

#pragma once

#include "archiver/s3/page_objects.h"
#include "common/runtime/disk.h"

namespace tercet::archive {

// Blocks. It gives each snapshot in `catalog` its root in the new file. A missing or damaged object
// costs only the snapshots that need it, which then say so. A failure is one of S3 or of the disk.
Result<> download_cold_pages(const S3Location& location, const std::set<std::string>& objects,
                             const Secret& key, Disk& disk, Catalog& catalog);

}  // namespace tercet::archive
