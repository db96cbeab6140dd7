# A gateway that stayed shut out guests without calls

Script: `staying-gateway-shuts-out-guests-without-calls`

Found by: a model's check of the mends. That of K99 caused it.

**How it showed.** A gateway with no successor stayed 20 s for one guest's call, and served no other meanwhile.

**Cause.** It had closed its port first, and resumed only guests with calls.

**Mend.** It resumes all, and closes the port afterwards.

**Test.** `test_*_stays_for_a_slow_call*`

**Cost.** They still wait the 3 s for which a successor is awaited.
