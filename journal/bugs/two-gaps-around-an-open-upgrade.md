# Two gaps around upgrades

Found by: a reading of the controller. They have no script.

**An upgrade that could not end kept a token from being revoked.** A paused guest's upgrade waits until three seats vote, and its order cannot be taken back, since the log may already have it.
No callers' token could be changed while an order was open, so a leaked one went on saving inputs for as long as the pause lasted.
A change of token now applies to the order too, so the upgrade's end does not undo it. The order itself still cannot be cancelled, and nothing promises that.

**An undone upgrade hid that etcd was old.** An upgrade that names no module is held back while the guest runs a later revision than etcd knows, or it would bring back old code.
The leader judged that by the last upgrade, and took one that had been undone for proof that nothing had changed. An earlier one may have taken over. It now counts the upgrades that etcd has not heard of.

**Tests.** `Upgrading.ThatDoesNotEndKeepsNoCallersToken*` and `.WithNoModuleIsRefusedIfOneThatEtcdDoesNotKnow*` in `unit.controller`.

**Cost.** If an old etcd has missed two upgrades that were both undone, the next must name its module.
