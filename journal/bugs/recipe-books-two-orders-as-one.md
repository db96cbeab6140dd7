# Recipe books two orders as one

Script: `recipe-books-two-orders-as-one`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** Two orders were booked under one cut name.

**Cause.** The recipe checked no length.

**Mend.** It checks them, records an order before it charges, and tells a decline from an unknown outcome.

**Test.** `test_long_names_that_begin_alike_are_two_orders`

**Cost.** The recipe is longer.
