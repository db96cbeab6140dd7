# A new cluster overwrote the lost site's register

Found by: a model that tested the operator's tools on real processes. No release had this bug.

**How it showed.** The new cluster had run archivers on empty folders, and had had more leaders than the lost one. When the archivers were restarted on their old folders, the leader replaced their register. `tercet restore --site` reported no guests and succeeded, and a withdrawn token worked again.
In a second scene the keepers were lost, and another set joined a few seconds after the new ones. It was never read, and a later leader took a revoked token from it. In a third, both registers had withdrawals for one name, and the lost site's were dropped.

**Cause.** Marks can be compared only between copies with an origin in common, and archivers did not look at origins. The leader merged registers only when it claimed a set, it waited for a grant of the keepers even after it had claimed them, and it merged key by key.

**Fix.** An archiver never replaces its copy by a foreign one, and asserts that. It refuses the leader's change, and the leader claims again. That claim waits for every member that answers, and merges. A foreign register that most of its keepers have not shown may be behind, so its tokens are void. Withdrawals for one name are united.

**What it missed.** See [a later copy of a register](a-later-copy-of-the-register-was-overwritten.md), [folders of the last release](folders-of-the-last-release-were-never-read.md) and [packed withdrawals](merged-registers-hid-packed-withdrawals.md).

**Test.** `new_sites.AnotherRegister.*`, `new_sites.AnotherSet.one_that_has_outlived_the_keepers_is_read_though_it_joins_late` and `RegisterChoice.TwoRegistersKeepTheWithdrawalsOfBothFromOneName`
