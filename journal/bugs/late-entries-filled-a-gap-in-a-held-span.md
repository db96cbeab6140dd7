# Late entries filled a gap in a held span

Found by: a model that traced a failure of the story `same-slips`, seed 92, after an unrelated change had moved its seeds.

**How it showed.** Two runs had the same slips, but a guest with an open call read its clock 65 ms apart in them. So it could learn something of its hosts' pace that the leak meter had not charged.

**Cause.** A wait for long work grows in many small pieces, which `HeldSpans` keeps until an entry takes them. Beyond 16 pieces it counted the oldest gap as held too. When entries are sealed depends on the hosts, and so did that gap.

**Fix.** Pieces that touch are joined first, so only 16 separate spans fill a gap.

**Still possible, by reading.** A wait of 128 ms that lasts over 2 s has more than 16 separate spans. Which of their gaps are filled may then depend on the hosts. No seed has shown that.

**Test.** `HeldSpans.KeepTheGapsOfAWaitThatGrowsTickByTickHoweverLateTheNextEntry`
