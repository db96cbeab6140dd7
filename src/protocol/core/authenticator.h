// Lets a gateway tell what a gateway sealed from what a host has changed or made up.
//
// A gateway keeps nothing on disk, so its successor must take the log from a host. Suppose that a
// payment of 100 is saved on hosts A and B, one bit flips in A's copy so that it reads 900, and the
// gateway dies. Both copies have the same index and epoch. If the next gateway took A's, it would
// pass that on to the third seat, and two replicas would agree on 900. An intruder on A could do
// the same on purpose.
//
// So each entry carries a MAC, under a key that only gateways have. What it covers closes the ways
// of reusing true entries:
//
//   the guest                   an entry cannot move to another guest's log,
//   its index and epoch         nor to another place,
//   the previous entry's MAC    nor follow an entry that was once sealed there and never saved.
//
// A checkpoint on which two replicas agreed gets a MAC too. It stays with the snapshot, so any
// gateway can check a snapshot's hash without the entry that announced it.
#pragma once

#include "protocol/core/entry.h"

namespace tercet::protocol {

class LogAuthenticator {
 public:
  // Every gateway of a cluster has the same `secret`, for as long as the cluster lives.
  LogAuthenticator(ByteView secret, GuestId guest);

  // The last step in sealing an entry. `previous` is the MAC of the one before, or zero.
  void sign(Entry& entry, const Digest& previous) const;
  bool is_authentic(const Entry& entry) const;

  void sign(Checkpoint& agreed) const { agreed.mac = mac_of(agreed); }
  bool is_agreed(const Checkpoint& checkpoint) const;

 private:
  Digest mac_of(const Entry& entry) const;
  Digest mac_of(const Checkpoint& checkpoint) const;
  Digest mac_of(ByteView header, ByteView body) const;
  Digest conceal(const Digest& tag, ByteView header) const;

  Bytes key_;
};

// Whether an accident has changed the entry since it was signed. This needs no key, so a host can
// ask it of its own log. It proves nothing against a liar.
bool is_damaged(const Entry& entry);

}  // namespace tercet::protocol
