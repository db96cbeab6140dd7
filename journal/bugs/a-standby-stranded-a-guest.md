# A standby stranded a guest

Script: `standby-strands-a-guest`. Found by: the audit of commit 9f02c04a.

**How it showed.** A guest lost a host, which the operator forgot and brought back empty. Another guest's standby got there first, and the first guest stayed paused for good.

**Cause.** A standby makes way when a search for a learner's host succeeds without it. That search leaves out a forgotten seat's own host, which is not given a learner but has its seat back.

**Mend.** When such a host is up and no other will do, the standbys that keep the seat from it make way too. That holds also while the guest is recovering.

The script waits to see the other guest's standby in `tercet status`, and now gives up there: that standby is made and given up in the same tick. With that wait taken out, the guest serves at once.
For the script to see it, the standby would have to stay for some tenths of a second while the other guest is paused, so that was not done.

**Tests.** `Standbys.MakeWayForAForgottenSeatWhoseHostHasComeBack`, and on real processes `test_a_standby_makes_way_for_a_forgotten_seat*` in `test_standbys.py`.
That one sets the script's scene, but waits only until the large guest has begun a replica on the host that came back. It fails on commit 9f02c04a.

**Cost.** The other guest is without a standby until a host has room.
