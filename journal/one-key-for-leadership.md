# One etcd key is the leader's heartbeat, its fence and its check

## The problem

The placement rule spans all guests, and must hold through concurrent starts and a controller that wakes up deposed. The
check and the commit have to be one transaction. And a paused guest waits for two commits, so they must be quick.

## Options

Weighed on paper:

1. **A lease and etcd's election.** The shortest lease is 2 s. It also leaves open whether a write that timed out will land
   later, on top of a decision made without it.
2. **A key for each pair of hosts,** created on condition that it does not exist. etcd would then hold the rule itself. But
   that is three more keys for each guest and three for each newcomer, and slots and budgets would need conditions too.
3. **A chain.** Every transaction is conditional on one key's revision, and rewrites that key. So does an election.

## The choice

Option 3, in `controller/commit_chain.h`. The key's revision stands for the whole state that a decision was checked against.
At most one transaction can follow each revision, so one that timed out is simply sent again, and a new leader knows
that its copy of etcd is complete because it held the last pulse. The price is one transaction in flight. The next takes all
that has queued, so a lost host's ten guests cost two commits, not twenty.

Liveness does not go through etcd at all. Each node keeps a link to the leader. A closed link is evidence at once, and
hosts that have nothing to say cost etcd nothing.

## What went wrong

- A gateway that could send but not receive looked healthy, and kept guests that it could not serve. The simulator found it.
  A node that hears no answers now falls silent.
- A leader that hears no gateway resigns, in case the fault is its own. With every gateway really dead, the controllers
  passed the lead round for ever, and a returning gateway had to wait for an election. Now closed links are no reason to
  resign, and a controller resigns at most once in 20 s.
- The grace that nodes get after an election also covered a link that closed, so a gateway killed just then was
  replaced 0.7 s late.
