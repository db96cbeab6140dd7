# A move amid an upgrade let the former token in

Script: `moved-token-upgrade-lets-the-former-token-in`

Found by: a model's check of [a mend for inherited upgrades](inherited-token-upgrade-shuts-callers-out.md).

**How it showed.** An upgrade with a new callers' token awaited a call, and the guest changed gateway. For about 0.7 s the new program served the former token, 19 times, and the new token got 401.

**Cause.** By reading: the new gateway went by its log, which lacks an order that is behind a snapshot.

**Mend.** That mend is undone. A gateway doubts the token of an inherited upgrade until it has ended.

**Test.** None but the script.

**Cost.** The bug that was mended is open again. It gives 503s, after two faults.
