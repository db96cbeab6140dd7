# A stopped guest confirmed payments beside its successor

Script: `stopped-guest-confirms-payments`. Found by: a tester of the operator's tools.

**How it showed.** A guest's gateway and hosts were cut off from the rest, and served on, as they should. The operator saw it `recovering`, stopped it, and restored its backup under the same name.
Five more payments at the first gateway got 200, and were deleted when the cut healed. The name had two ledgers meanwhile.

**Cause.** `stop` frees the name as soon as etcd has it. No host need have heard.

**Mended.** The record of a stopped guest's name lists its seats, until two of them have been heard from well after the stop, or are forgotten. While two are silent, and some gateway too, a deployment or restore under that name is refused, and says what would settle it.

**What cannot be mended.** The stopped guest itself serves on until it hears, and what it confirms meanwhile is deleted with it. Only a lease could prevent that, and then no guest could serve without etcd, which is promised too.
`test_a_guest_that_is_cut_off_with_its_gateway_*` in `test_open_control.py` shows it, and is expected to fail.
A successor that is deployed within 0.75 s of the cut, before a heartbeat is overdue, is not refused.

**Tests.** `AStoppedGuest.*` in `unit.controller`.

**Cost.** If two of a guest's hosts and a gateway are gone for good, its name can be used again only after `tercet forget`. Each stop costs etcd one more write. An older controller ignores the list.
