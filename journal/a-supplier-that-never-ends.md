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

## Still open

A liar can send false pages at that pace until the room is used up, which is four minutes with the default limits, and a guest that has lost a seat waits meanwhile. The receiver does not know the true size.
Knowing it would shorten that, but not to 2 s. It would take asking two suppliers at once, or a tree of hashes that is sent first. `sim.open-bug.false-pages` shows it.

## The tests

`EndlessSupplier.*`.

## The cost

Such a true snapshot is sent more than once, and so is the start of one whose suppliers are all slow.
