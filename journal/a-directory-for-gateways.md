# A directory for gateways

Tests: `directory_test.cpp`, and every test of a rolling upgrade.

## The problem

Every gateway followed every guest's record. A repair rewrites that record twice, and only the guest's own gateway has any use for it.
120 guests on six gateways lost the hosts of a zone, once with no other gateway and once with 42 idle ones. These are CPU-seconds beyond idling, in one run each on three cores of a shared machine:

| | 6 gateways: etcd, gateways | 48 gateways | ratio |
| --- | --- | --- | --- |
| Before | 0.4, 0.6 | 1.0, 2.4 | 3.5 |
| With the directory | 0.3, 0.3 | 0.2, 0.3 | 0.9 |

A gateway still needs every guest's spec, to check a request before it passes it on, and the guest's owner.

## The options

Only the last was built.

1. **The leader sends each gateway its records, and no watch does.** That adds no write. But a leader that dies between a commit and its news would leave a paused guest waiting for the election.
2. **Move the record itself under its gateway's prefix.** That adds no write either, but needs a migration, and changes how a damaged record is found and repaired.
3. **Let the old key go stale, and keep the present record under the gateway's prefix.** Gateways would need no switch at a rise of the format. But if the newer key were lost, the stale seats would look sound, and a recovery from them would lose inputs.
4. **Watch the present keys, but for the records.** They do not lie in one range. With a watch for each prefix, the mark that all guests are listed could overtake a guest, whose clients would get 404.
5. **Copies.** The record stays where it is. The same transaction copies it under its gateway's prefix, and puts the spec and a small entry in a directory. A repair then makes 11 writes and not 9.

Nothing is read back from a copy, so the leader can always write it again. The same code fills the directory when the format rises.

## What needed care

- **Two watches have no order.** A stop counts on a gateway's heartbeat to prove that it has let the guest go. So the directory decides, the heartbeat speaks of it alone, and a gateway's own record counts only while the directory describes it.
- **So the leader cannot see a stalled watch of own records.** It sends each record itself too. If a report is still 2 s behind, it writes the directory's entry again, and a gateway that misses that loses its guests as before.
- **A gateway that is cut from etcd now keeps its guests through a repair**, since the leader's news is all that it needs.
- **The switch from format 5** lists the directory anew after leaving the old watch. Otherwise an epoch could go back, and be let go for good.

## Left

Archivers and standby controllers still follow every record. Each idle gateway still costs etcd 0.007 cores, probably for its five questions a second about whether its directory is fresh.
