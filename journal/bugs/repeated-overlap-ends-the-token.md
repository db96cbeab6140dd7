# Repeating a failed overlap ended the token that was in use

Script: `repeated-overlap-ends-the-token`. Found by: a tester of the operator's tools.

**How it showed.** `tercet token ann --overlap` failed after the controller had acted, and was repeated. The token that the tenant was using then got 401.

**Cause.** Only two tokens were kept, and each try draws a new one. So a token that nobody had received pushed out the real one.

**Mended.** A tenant's tokens all work until the overlap is ended. Beyond 16, a further overlap is refused. To replace the newest instead would have cut off a tenant who had already changed over.
Callers' tokens are chosen by the tenant, so a repeat never pushed one out.

**Test.** `test_an_overlap_that_is_begun_again_ends_no_token` in `cluster.history`.

**Cost.** A second `--overlap` no longer ends the first token: `--end-overlap` does. An older controller knows only the newest two.
