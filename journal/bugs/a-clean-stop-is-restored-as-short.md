# A clean stop is restored as short

Found by a model that tested the register on real processes.

**How it shows.** A guest is stopped without force, and its tenant stops 800 more. A restore from the archive then says that replies may be missing, and waits for consent. Nothing is missing, and 0.3.0 served at once.

**Cause.** Only the register's record says that a guest was archived to its end. That is dropped by count, and the archive by age.

**Still open.** No fix was tried. The archivers would have to keep that fact in their notes of the guest, which changes what they store and answer.

**Test.** `AForgottenStop.OpenBugHasItsRecordForAsLongAsItsArchive` is expected to fail. It shows the cause, and not the restore's verdict, since its stage can replay no guest.
