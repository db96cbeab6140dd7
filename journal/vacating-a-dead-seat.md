# A dead seat is cut off, not deleted, when the rule leaves no other way

## The problem

A guest that is being repaired is on four hosts, and the rule counts all four, the dead one too: it may come back. So a
newcomer must share no guest with the dead host. Put ten guests on one host of 21, and every other host shares a guest
with it. When it dies, all ten stay paused for good, beside twenty healthy hosts. With 22 hosts they are rebuilt one after
the other, in ten rounds. We saw this on paper, while writing the search for newcomers.

## Options

1. **Stay paused.** Simple and safe. This was the first version, with `tercet forget` as the operator's way out. But the brief
   allows a pause of 2 s.
2. **Do not count a dead host.** If it returns during the rebuild, two guests really do run on the same two hosts.
3. **Take the replica off the dead host first,** by deleting its tenancy. The rule holds. But an input may be saved on that
   seat and one other, and a host deletes what it has no tenancy for. If the host had only restarted, we would have wiped
   one of the input's two copies ourselves. That the other two seats vote proves nothing: with one seat down, the slower
   of them sets the pace, so it is never seen to lag.
4. **Cut it off.** The transaction that adds the newcomer also empties the dead seat's address. The gateway learns both
   at once, and can send that host nothing more. The tenancy and the disk stay until the swap.

## The choice

Option 4, and only when no host qualifies otherwise, and only for a seat that is down. It needed no change to the protocol.
The seat's pairs with the two staying seats remain reserved, so it can always be restored by giving the newcomer up. That
is done when a recovery has not finished in 400 ms, since it may need all three seats.

The ten guests of 21 hosts are now rebuilt in one round. In 6,000 seeds of the simulator, 207 vacated a seat, and none broke
a promise.

## What it costs

A host that comes back in those moments holds an idle, stale replica, as it would after any swap that it missed. A slow
host in such a cluster is not helped, since cutting off a voting seat would pause its guest.
