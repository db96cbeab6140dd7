# A race on a narrow link

Script: `racing-suppliers-halve-a-narrow-link`. Found by: a tester, in the mend of [a supplier that never ends](a-supplier-that-never-ends.md). No release had it.

**How it showed.** A newcomer's link carried 200 Mbit/s, and no `--transfer-mib` was set. A guest of 36 MiB paused for 2.5 s, where one supplier alone took 1.9 s.

**The cause.** The first supplier was doubted for its pace, which was the receiver's own. The second then took half of the link to the end.

**The mend.** A race is tried for 0.12 s. If the two together are not 1.3 times as fast as the first was alone, the second is sent away.
The first must then keep to the pace that the link has shown. If it does not, or sends too much, the second is asked again, and that race runs to the end.

**The tests.** `NarrowLink.*`.

**Left as it is.** If a receiver is killed in a race, the file `rival-GUEST` stays until its next race or until the replica is deleted. It is never read.

**The cost.** On such a link the trial takes about a tenth of a second from the first supplier. A liar that is nearly as fast as the honest supplier can now have that one sent away once, and so costs the time of its own false copy.
