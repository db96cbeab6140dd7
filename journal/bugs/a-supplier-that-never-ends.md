# A supplier that never ends

Script: none. The audit suspected it, and a unit test showed it.

Found by: the audit of commit 9f02c04a

## How it showed

A broken host that was asked for a snapshot could send the same pages, or new ones, for as long as it liked. The receiver wrote each to a new slot, and a host whose disk is full exits, with all its guests.
A piece that never ended filled its memory instead.

## The cause

A snapshot's hash can be checked only at its end, and nothing bounded what came before.

## The mend

The receiver goes on to the next supplier when a page or the core comes twice or out of order, when more parts are under way than it has acknowledged, or when more has come than the guest's limits allow.

A true snapshot can be beyond those limits, if an upgrade has just lowered them. So when one was too large and no supplier gave another, the next try has twice the room. A liar gains from that only while every honest supplier fails.

A liar could also dole its pages out, and so keep a seat from ever being rebuilt. A supplier that sends under 4 MB/s is now given up if there is another, with twice the patience after each round that comes to nothing.

## False pages

That still let a liar send false pages at 4 MB/s until the room was used up. With the default limits a guest that had lost a seat waited for four minutes.

| option | why not, or why |
| --- | --- |
| Send a tree of hashes first, and check each part | The liar then sends true pages slowly, and a false one at the end. And only the gateway can tell a true root. |
| Give a slow supplier up sooner | An honest one on a busy machine is as slow, and all that it has sent is lost. |
| **Ask the next supplier as well, and take the first sound snapshot** | Chosen. It takes nothing from an honest supplier but some bandwidth. |

The race begins when the first supplier has sent a quarter more than two seats say that their snapshots have, which the gateway passes on from format 3.
It also begins when the guest waits and the supplier is 0.2 s behind 66 MB/s, not counting the receiver's own disk and budget.

[A race that gains nothing](a-race-on-a-narrow-link.md) is ended.

A liar can win any race with a small state of its own, which only the gateway refuses. So after each snapshot that came to nothing the first supplier is left alone for longer: 1 s, 3 s, 7 s and so on.

## The tests

`EndlessSupplier.*` and `Race.*`, and the simulator's `false-pages`, `flood-of-false-pages`, `false-core` and `quick-forger`.

## The cost

A true snapshot that is beyond the limits is sent more than once, and so is the start of one whose suppliers are all very slow. While two suppliers race, the receiver holds both their states, in memory and on its disk, and a second host is busy. One message more, in format 3.
