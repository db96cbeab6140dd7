# The package did not depend on ca-certificates

Found by: a model's outside check of release 0.3.0.

**How it showed.** It was found by reading. On a minimal Debian, a gateway would trust no partner's certificate.

**Cause.** The dependencies came from the linked libraries, which only recommend that package.

**Fix.** The package depends on it.

**Test.** `ops.package`

**Cost.** None.
