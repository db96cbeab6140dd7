# Two more gaps in the mend of held guests

Script: `restored-held-guest-never-answers`, `held-guest-disowns-a-saved-request`

Found by: a tester of the later fixes.

Both came with [that mend](held-guest-drops-saved-inputs.md).

| how it showed | the cause | the mend |
| --- | --- | --- |
| A restored guest halted with an inherited call open. New requests got 504 and not 503, and were carried out on revival. | They were held back for the inherited work, so their dismissals found nothing. | A halted guest holds no request back. |
| After the check of the callers' token was turned on, the repeat of a kept request got 503 and not 409. | Kept requests were looked up by the present form of the credentials alone. | The former ones are tried too. |

**The tests.** `Held.ARestoredGuestThatHaltsWithAnInheritedCallOpenRefusesAtOnce` and `Held.ARepeatGets409ThoughTheCheckOfItsTokenHasBeenTurnedOn`.

**The cost.** None.
