# An archiver's slow clock made `restore --until` give a later state

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** With one archiver two days slow, `restore --until T --replace` said "as it was at T", and the guest had 146 later payments. That archiver also fetched snapshots without end.

**Cause.** A snapshot was dated by the archiver's own clock, and that date was compared with the log's voted calendar. So a late snapshot passed for one from before T.

**Fix.** A snapshot's date is never earlier than the end of the log that confirms it. A fast clock can only date it too late, which makes a restore start from an earlier one.

**Test.** `test_a_slow_archiver_does_not_make_a_restore_go_back_too_little`
