# One burst of uploads blocked all for good

Script: `one-burst-of-uploads-blocks-all-for-good`

Found by: a model's outside check of overload.

**How it showed.** A minute after a burst, none of 100 requests a second was answered.

**Cause.** Retries kept the line 10 s long, so every turn went to a client that had gone. Its close lies behind its unread body, so that shows only after its turn.

**Mend.** A connection reports a turn whose client left unanswered. Once half of 10 s' allowance has gone so, the line is held to 1 s, and then to 250 ms, until it has emptied. HAProxy passes a close on only with `option abortonclose`, which haproxy.cfg now has (`burst-of-uploads-blocks-all-behind-haproxy`). The first mend did that to any line that stayed long, and so refused patient clients too.

**Test.** `ALineThatRetriesKeepLongIsCutToASecond`, `ClientsThatWaitAreNotRefusedHoweverLongTheyKeepALine`

**Cost.** While most clients give up, a patient one may get 429 too.
