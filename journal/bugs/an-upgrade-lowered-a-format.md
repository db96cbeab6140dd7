# An upgrade lowered the format of a guest's settings

Script: `upgrade-in-a-rebuild-lowers-the-format`

Found by: a tester.

**How it showed.** An upgrade that came in the tick after a rebuild took its guest from format 3 to format 1, which undid the mends that follow the settings.

**The cause.** The new format was the higher of the cluster's and the guest's last report. An empty etcd has format 1 for a moment, and the guest had not reported.

**The mend.** It is also no lower than the settings' own.

**The test.** `Upgrading.NeverLowersTheFormatOfAGuestsSettings`.

**The cost.** None.
