# Misspelt member opens a guest

Script: `misspelt-member-opens-a-guest`

Found by: a model's outside check of the guards between users, at 7e8ce1c3.

**How it showed.** A deployment with `caller-token` got 200, and had no token.

**Cause.** The API used the lenient reader of records.

**Mend.** `json::read_strictly` compares what was given with what was understood. Verbs that change anything refuse unknown parameters too.

**Test.** `cluster.misspellings` goes through the table of verbs.

**Cost.** A newer command that sends a member which this leader lacks is refused. Admission copies a module's text once more.
