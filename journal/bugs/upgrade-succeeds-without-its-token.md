# An upgrade succeeded without its token

Script: `upgrade-succeeds-without-its-token`, which was lost. The first test below stands for it. Found by: a tester.

**How it showed.** An upgrade was to set a callers' token, and etcd was restored while it was under way. The command said that it had succeeded, and anybody could still call the guest.
If etcd was lost instead, the waiting command said that there was no such guest, although the upgrade went on after the rebuild.

**Cause.** So that [no revoked token comes back](settings-that-came-back-too-freely.md), the leader wrote etcd's token over the order's. The command's answer did not look at the token.

**Mend.** The order keeps its token if etcd has the one that the order was given under, since nothing has then been revoked. Otherwise etcd's stands, as a change during any upgrade does.
An upgrade whose token is not in force at its end is answered with 422 and says so. A command that may have placed its order, and then finds the guest or its own token unknown, says that the upgrade may go on.

**Tests.** `WithAnUpgradeUnderWay` in `test_old_etcd.py`, `AnOpenOrder.*Token` and `Upgrading.IsNoSuccessIfTheToken*`.

**Cost.** The repeat of such an upgrade gets that 422 too, if the tenant itself has replaced the token since.
