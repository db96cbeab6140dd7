# A call with an empty declared key was charged twice

Found by: a model that tested clients and connectors on real processes.

**How it showed.** With `--idempotent-origin ORIGIN=HEADER`, a guest passed on that header though its client had sent none. The bank took the empty key for none, and three of three calls whose answers were lost were charged twice.

**Cause.** The gateway added its key only if the header was missing, and repeated every call to that origin. Replicas guard `Idempotency-Key` against this, but do not know the declared header.

**Fix.** The gateway drops empty lines of the declared header, and so adds its own key. A call with two values there is not repeated.

**Test.** `CallRepeats.HaveExactlyOneKeyInTheDeclaredHeader`
