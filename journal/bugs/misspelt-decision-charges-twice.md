# Misspelt decision charges twice

Script: `misspelt-decision-charges-twice`

Found by: a model's outside check of cases from public bug reports, at 7e8ce1c3.

**How it showed.** `"Status": 200` sent a held capture again.

**Cause.** An unknown member was ignored, and no status means "send".

**Mend.** The command and the API refuse unknown members, and a body with no status. The command says how many calls it sent.

**Test.** `cluster.misspellings`.

**Cost.** None.
