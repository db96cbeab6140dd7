// How the program sets up its own code and heap before it becomes a node. A node wakes once a tick
// and finds the caches and the TLB cold, and in a virtual machine each miss of the TLB is slow.
// Neither step is needed for correctness, so each is skipped where the system cannot do it.
#pragma once

namespace tercet::cli {

// Asks for the code that requests go through to be mapped in huge pages. They are the file's own,
// so all the nodes of a machine share them.
void map_code_in_huge_pages();

// Starts the program again in this process, with mimalloc on huge pages as its allocator, which
// makes a gateway about a tenth cheaper. It is not linked in, because it would make every host
// larger and gain them little. Returns if LD_PRELOAD names an allocator already.
void restart_with_mimalloc(char** argv);

}  // namespace tercet::cli
