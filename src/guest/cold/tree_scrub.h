// Rereads a version of a guest's cold pages from the disk, a little at a time.
#pragma once

#include "guest/cold/page_file.h"

namespace tercet::cold {

struct ScrubbedPages {
  uint32_t next_page = kMaxPages;  // That, at the end.
  uint64_t bytes = 0;
  bool are_sound = false;
};

// Blocks. Checks up to `most` pages in [first_page, end_page), and the nodes above them. What it
// finds is in the file's damage(). Each step may be given a later version.
ScrubbedPages scrub_pages(const TreeVersion& version, uint32_t first_page, size_t most,
                          uint32_t end_page = kMaxPages);

// Blocks. Fails at the first that is damaged.
Result<> read_all_pages(const SharedVersion& version);

// Blocks. Puts back whatever is damaged in its file that `sound` has a copy of. That must be
// durable. The file's health() keeps any failure.
void mend_from(const SharedVersion& sound);

}  // namespace tercet::cold
