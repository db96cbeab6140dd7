# Seats in one zone confirmed inputs

K15

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A guest was placed in one zone, and the cluster then got its third. The guest went on confirming payments that only that zone had.

**Cause.** Three seats cannot all be zone mates: they would be no quorum, and so could never agree to a move.

**Mend.** The assignment says `is_in_one_zone`. Its gateway then seals no request, as in a planned move, and one seat is moved as if it were drained. An earlier argument was that refusing saves nothing that was confirmed before. That is so, but it saves all that would be confirmed afterwards, and without room in another zone that had no end.

**Test.** `test_seats_in_one_zone_of_three_confirm_nothing_until_one_has_moved`

**Cost.** Such a guest waits for one copy, or for room. It needs format 5. A cluster of two zones is not promised this.
