# The real key attack met the wait for long work

Found by: a model's reading of the mends.

**How it showed.** The simulated receiver went deaf when [that wait](few-reports-slow-a-guest-for-an-hour.md) came, and was given rests. The receiver of `tercet leak --senders key` was not.

**Cause.** It computes with `/slow/N`, which had no rests.

**Mend.** Both routes rest, and both rigs take the setting from `rests_for()`.

**Test.** `LongWork.IsNotWhatTheKeyAttacksReceiverDoes`

**Not shown.** Each build had one real trial of two minutes, on four cores of a busy machine. Three hosts had a core each, and all else shared the fourth.
0.2.0 got 5 bits, and the mended build 16. But both that and the unmended build chose recipes whose digits came with no slip, probably through the fourth core. So these trials do not compare the attack's sharpness.
