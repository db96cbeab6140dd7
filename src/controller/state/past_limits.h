// How much the register keeps of past guests, and in what pieces. See controller/past/past.h. Only
// tests change these, so that a few stops reach what otherwise takes days.
#pragma once

#include <cstddef>

namespace tercet::controller {

struct PastLimits {
  // Of each kind, so many records of the whole cluster stay keys of their own.
  size_t recent = 300;
  // So many more are then packed together, to share a transaction and the archivers' sync.
  size_t batch = 32;
  // A tenant's last page is rewritten for each new entry, until it has this size. It then joins the
  // page before it, up to the second size.
  size_t open_page_bytes = 512;
  size_t page_bytes = 4096;
  // Of the whole register. Only pages of settings and of files are dropped for this.
  size_t most_bytes = size_t{256} << 20;
  // No new guest is taken while its other records have more. Running guests may add to those, since
  // no stop or revocation may be refused.
  size_t most_undroppable_bytes = size_t{128} << 20;
};

}  // namespace tercet::controller
