# Dead merchants' names failed the bank's calls

Script: `dead-merchants-names-fail-the-banks-calls`

Found by: a model's outside check of clients and connectors.

**How it showed.** Twelve silent name servers made every payment at a healthy bank time out.

**Cause.** A tenant's look-ups share four places, and nothing was remembered.

**Mend.** In part: while the places are taken, a name gets its answer of the last ten minutes again, and is next to be asked anew. A tenant has 96 places, and all have 480. Beyond those a name that is new still waits, since `getaddrinfo` cannot be cancelled.

**Test.** `ANameThatHasAnsweredDoesNotWaitBehindSilentOnes`, `ThatAreNewDoNotWaitBehindDozensOfSilentOnes`

**Cost.** In such a jam a call may go to an address of ten minutes ago. Each place in use is a sleeping thread.
