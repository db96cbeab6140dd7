# The templates booked a pending payment as approved

Found by: a model that tested the projects of `tercet new` as their users would, before 0.4.0 was released.

**How it showed.** A shop paid through an acquirer, both of them unchanged projects. The acquirer's bank declined after 11 s. In all four languages the shop had by then booked the payment as approved.

**Cause.** The templates took any 2xx for an approval. But they answer 202 themselves when an outcome is late, as many banks do.

**Fix.** A 202 is booked as unknown, in the templates and in the recipe. The larger examples already took only 200.

**Test.** `test_a_payment_that_its_bank_calls_pending_is_not_approved`, in each language.

**Cost.** None. A project that has been made already needs the same change by hand.
