# Eight greedy requests drop other clients' accepted work

Script: `greedy-requests-drop-a-waiting-capture`

Found by: a model's check of a record of requests against the promises.

**How it showed.** Five orders were accepted, eight reports ran out of memory, and none of the orders was captured.

**Cause.** The restart of a guest whose memory stays full was decided as a request was undone, and ignored unmarked work.

**Mend.** The restart is now a step of its own, taken once the guest has no work that an upgrade would see. A runtime that must be asked is asked. So that a busy guest gets there, requests wait for up to 5 s in a minute.

**Test.** `FullMemory.RestartsAProgramOnlyOnceItsUnmarkedWorkIsDone`, `FullMemory.RestartsAProgramThatAlwaysHasACallOpen`, and `test_a_go_guest_whose_memory_stays_full_ends_its_unmarked_work_first`.

**Cost.** That wait. A guest whose work never ends, such as an interval that a request began, is not restarted.
