# A relay frame could abort a gateway

Script: `held-requests-kill-the-gateway`, `joined-replies-kill-the-gateway`

Found by: the audit of commit 9f02c04a

**How it showed.** A gateway held 12,000 requests while its link to their owner was silent for 3 s, and aborted when the link came back. So did an owner whose guests answered many retried requests in one step.

**The cause.** All that one turn of the loop had for a link went into one frame. The link had room while under 64 MiB waited, so the last message took the frame over what a link carries, which was a broken invariant.

**The mend.** A frame leaves as soon as it has 1 MiB. On any link, a message that is too long now closes that link, with an error in the log, and no longer stops the node. Refusals are sent even when a link is full, so a link with 128 MiB unsent is given up.

**The tests.** `RelayTest.MoreHeldRequestsThanAFrameCanCarryArePassedOnOrRefused`, `RelayTest.MoreRepliesAtOnceThanAFrameCanCarryAllEndInAnAnswer` and `EitherLinkTest.AMessageThatIsTooLongCostsItsLinkAndNoMore`.

**The cost.** None.
