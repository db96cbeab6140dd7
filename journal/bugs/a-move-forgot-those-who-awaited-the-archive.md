# A move forgot those who awaited the archive

No script. Found by: a model's reading of the code.

**How it showed.** A client whose 202 waited for the archive got 504 when its guest moved. And a result that the former gateway held was gone after five minutes, though its successor had not been able to ask.

**Cause.** Only clients that awaited a reply were carried over. Records expired by age alone.

**Mend.** Every client with a saved input is carried over, and gets the reply. A record with a result that nobody else has is kept for a day, within the same bounds on bytes and number.

**Test.** `test_a_client_whose_202_awaits_the_archive_is_answered_after_a_move`, `KeepsAnApprovalUntilItsSuccessorHasAsked`

**Cost.** A stopped guest's last results can stay in memory for that day.
