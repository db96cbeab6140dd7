# A password in UTF-16 locked a backup

Script: `utf16-password-locks-a-backup`

Found by: a model's outside check of cases from public bug reports.

**How it showed.** The same password, typed again, did not open the file.

**Cause.** `first_line_of` knew only UTF-8.

**Mend.** It converts UTF-16, for proxies' and certificates' passwords too. An older backup is also tried under the bytes as they are.

**Test.** `cluster.true_words.Commands`

**Cost.** A wrong password takes twice as long to refuse.
