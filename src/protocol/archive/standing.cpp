#include <algorithm>

#include "protocol/archive/messages.h"

namespace tercet::archive {

// Whatever was confirmed is on a quorum, so the heads of so many peers that every quorum has one of
// them cover it.
void Standing::take(std::span<const Standing> peers) {
  for (const Standing& peer : peers) {
    generation = std::max(generation, peer.generation);
    promise.merge(peer.promise);
    if (peer.head > head) set_size = peer.set_size;
    head = std::max(head, peer.head);
  }
  const size_t vouching = std::ranges::count_if(peers, &Standing::vouches);
  const size_t size = set_size > 0 ? set_size : kFullSet;  // Format 4 did not store it.
  vouches |= vouching + archive_quorum(size) > size;
}

}  // namespace tercet::archive
