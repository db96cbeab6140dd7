# A silent fourth seat stalled a move

Script: `silent-fourth-seat-stalls-a-move`

Found by: a model's outside check of the promises about time.

**How it showed.** A guest was moved while one of its four seats was down. Its replies stalled for a second.

**Cause.** A handover was clean only if every seat voted. After any other, the new gateway waits for a seat that is slow to answer, which may hold more.

**Mend.** Three voting seats are enough, since the last gateway has said where the log ends. It reports a seat that is down as past the bound on lag. So the next gateway, of any release, presumes no seat to vote, and waits until it has admitted three.

**Test.** `sim.four-seats-move-without-one`

**Cost.** None.
