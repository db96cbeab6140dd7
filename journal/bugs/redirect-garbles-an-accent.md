# A redirect to unescaped UTF-8 was garbled

Script: `redirect-garbles-an-accent`. Found by a model's outside check.

**How it showed.** For `Location: /reçus/17`, `fetch` asked for `/re%C3%83%C2%A7us/17`.

**Cause.** The header's bytes were taken for characters, and encoded again.

**Mend.** They are decoded as UTF-8 first, as Node does. Go's transport escapes such bytes in a query, where the call used to be refused.

**Test.** `test_a_redirect_to_unescaped_text_is_followed` and `test_a_query_may_have_an_accent`.

**Cost.** The program must be built again.
