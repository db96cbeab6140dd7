# Why a rebuild is safe

[The manual](../docs/backups.md#rebuilding-without-etcd) has the rule by which `tercet rebuild` accepts a guest. This is the argument for it. `src/controller/policy/evidence.h` is the code.

A guest's epoch, version and lineage each leap by 2^20 beyond the highest on any disk. The epoch is also at least the calendar's milliseconds, so that it passes an earlier rebuild's that no disk heard of.
A former seat may have been started under an old copy of etcd, and have the highest epoch. It is left out, unless it has logged something in that epoch.

## Which disks are enough

The difficulty is that a host may have missed what etcd last said. A seat that was replaced while it was down has a whole, stale ledger, and looks just like a current one.
Three such seats agree with each other. So the gateway leaves a trace that does not depend on etcd:

> A gateway asks for a swap only when its notice, which names the seats, the leaver and the learner, is on the disks of two of the old seats and two of the new.
> If fewer than two old seats vote, the one that does is enough.

Take the newest replica config or notice on any disk that answers, by epoch and then version. Call the hosts that it names the *members*: three, or four if it is a notice. The rule is:

1. Every member has answered and holds a replica, or the operator has declared it lost.
2. At most one member is lost, or has a replica that is not whole.
3. The guest had started, all its disks belong to one lineage, and no later guest has its name.

**The members include the current seats.** Suppose that etcd recorded a swap which leads outside the members. Two members had its notice on disk, and that notice is newer than the
newest that was found. A disk gives up a notice only for a newer one, or by deleting the replica. One of the two may be lost, or an old copy. The other has then either shown something newer, which
is absurd, or has answered without a replica, which rule 1 refuses.

**The seats that are written hold every acknowledged input.** Such an input is on two current seats, so on at least one sound member. With three members, all are seated, and the recovery reads all of them.
With four, the swap may or may not have been recorded. The two staying seats are seated, and of the leaver and the learner the one whose log is further on. By the rule by which any recovery
chooses a log, it has all that was saved with the other's help.

**A stopped guest stays stopped.** A host that heard of the stop has deleted its replica, so it answers without one, and rule 1 refuses. The disks cannot tell that from a wiped disk, which is why
only the operator may say `--lost`.

**Gateways that survived are fenced.** A host answers only for replicas that it no longer serves, and it serves them next under the new epoch. By then all members but one have answered,
so an old gateway can save nothing. Its epoch is lower than the new one even if no host ever heard of it, unless etcd gave out a million epochs of that guest unheard.

**A forced recovery that no seat heard of has not taken place.** A controller may remember one. If all seats have answered, the guest's record keeps the lineage that their disks had, and such a memory then suspends nothing.
