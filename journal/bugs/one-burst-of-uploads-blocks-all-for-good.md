# One burst of uploads blocked all for good

Script: `one-burst-of-uploads-blocks-all-for-good`

Found by: a model's outside check of overload.

**How it showed.** No request of over 4 KiB was answered while clients retried.

**Cause.** Turns were booked 10 s ahead, for clients that had gone by then.

**Mend.** A line that stays above 1 s for 10 s is held to 1 s until it empties. Watching for closes was not tried: a close waits behind the unread body.

**Test.** `ALineThatRetriesKeepLongIsCutToASecond`

**Cost.** Recovery takes up to 20 s. Patient clients in a lasting overload get 429 too.
