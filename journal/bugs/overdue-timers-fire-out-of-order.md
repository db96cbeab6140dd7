# Overdue timers fired in the order of their names

Script: `overdue-timers-fire-out-of-order`. Found by a model's outside check.

**How it showed.** Timers that were set 3, 2 and 1 s in the past fired in reverse.

**Cause.** Every past time was stored as now, so that a timer which keeps setting itself in the past would starve no other.

**Mend.** Past times are kept, across commits too. Only a handler's count as now, in their order, and only if they hardly advance on its own timer's. Breaking ties within one commit would not have ordered an import of several. Go's stand-in for `go test` fires the earliest.

**Test.** `OverdueTimers.*` in `last_room_test.cpp`, and `test_books.py`.

**Cost.** Timers of one past time now fire by name, and not in the order of their commits. It needs settings of format 5.
