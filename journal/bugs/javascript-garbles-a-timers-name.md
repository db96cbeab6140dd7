# JavaScript garbled a timer's name

Script: `javascript-garbles-a-timers-name`. Found by a model's outside check.

**How it showed.** Twenty holds with binary names were never released.

**Cause.** The name was always decoded as UTF-8.

**Mend.** It comes as bytes if it is no text, as the payload does. Rust's names are strings, so it leaves such a timer waiting and logs that.

**Test.** `test_a_timer_keeps_a_name_that_is_no_text` in `test_books.py`. Rust's part has none.

**Cost.** The program must be built again.
