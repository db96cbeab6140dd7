# One upload got payments refused

Script: `one-upload-gets-payments-refused`

Found by: a model's outside check of clients and connectors.

**How it showed.** Requests that came by a hop got 429 after a large upload.

**Cause.** They cannot wait, but were judged by the line of those that can.

**Mend.** They have an allowance of their own, and large ones another.

**Test.** `ALargeOneGetsNoSmallOneRefused`

**Cost.** They overtake direct uploads.
