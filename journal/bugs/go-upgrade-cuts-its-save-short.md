# An upgrade cut a Go guest's save short

Script: `go-upgrade-cuts-its-save-short`

Found by: a tester

**How it showed.** A Go guest kept payments in memory, and sent a heartbeat to a partner. `tercet upgrade` succeeded, and 118 of 300 payments were left, or none of 100.

**The cause.** While a call is open, the SDK [looks for results](go-sleepers-hang-the-guest.md) every 100 ms. A server counts as idle after a sleep that no input could end, or after 64 of the polls that Go makes as it collects garbage.
The replica took any call of `wait` by an idle server to mean that it had saved, even one that did not block.

**The mend.** The SDK asks for no event once it has the word to save. And from format 3, a server [that may have threads](a-saved-server-paid-twice.md) has saved only when `wait` blocks, or after 256 looks, which is more than an older SDK makes in the 10 s that a save may take. Either is enough.
The SDKs for Rust and JavaScript do not ask for events while a guest saves, and in C only the guest's own code does.

**Tests.** `Listening.ALookForEventsInPassingDoesNotEndASave`, and `test_an_open_call_does_not_cut_a_save_short`.

**The cost.** A replica's state has one more field in format 3.
