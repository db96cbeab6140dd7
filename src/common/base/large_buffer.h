// Frees hundreds of megabytes without stopping the process's other threads.
//
// The kernel takes about a third of a second to unmap a gigabyte, and meanwhile no other thread can
// map memory, as malloc() may have to. A host whose loop stops for that long loses its seats. So
// the pages are first given back a few at a time. That is no quicker, and is not for a loop either.
#pragma once

#include <memory>
#include <span>

#include "common/base/bytes.h"

namespace tercet {

// For memory that is about to be freed. What it held is lost.
void give_back_pages(std::span<char> memory);

// The last owner frees the bytes in that way.
std::shared_ptr<Bytes> share_large(Bytes bytes);

// For a buffer that a loop fills bit by bit. In a virtual machine the first touch of a huge page
// can stop that loop for 9 ms.
void reserve_in_small_pages(Bytes& buffer, size_t size);

// For a buffer that grows to `limit` at most. Once it has passed 1 MiB it gets room for 17, of
// which only the written pages take memory. To copy it at each doubling would stop a loop for 5 to
// 10 ms.
void reserve_if_long(Bytes& buffer, size_t limit);

}  // namespace tercet
