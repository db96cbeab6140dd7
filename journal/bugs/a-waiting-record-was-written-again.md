# A record that waited to be committed was written again

Test: `Directories.ARecordThatWaitsToBeCommittedIsNotWrittenAgain`.

**Who found it.** The author of [the larger transactions](../larger-transactions.md), while timing each commit after a lost zone on 74 machines.

**How it showed.** The repair slowed down as it went on, from 250 seats a second to 90. The window held the repairs under way at 400, and yet the steps that waited to be committed grew from 750 to 2,000. The last seat was replaced after 21 s.

**The cause.** If a gateway's report is 2 s behind its guest's record, the leader takes it that the gateway has missed the record, and writes the guest's three entries in the directory again. It counted the 2 s from its decision, and not from the commit. So once commits were 2 s behind, every guest under repair added three writes every 2 s, and put them further behind.

**The fix.** The 2 s are counted on the chain's own clock, which stands at the oldest step that is not yet committed.
