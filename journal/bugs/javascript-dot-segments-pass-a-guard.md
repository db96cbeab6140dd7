# Dot segments passed a JavaScript guard

Script: `javascript-dot-segments-pass-a-guard`

Found by: a tester.

**How it showed.** `/x/../admin/cards` passed Hono's check of a token on `/admin/*`, and a handler that parsed the URL gave out the guarded document.

**The cause.** `request.url` held the client's target as it came. The router matched that text, and `URL` resolved the dots.

**The mend.** A target that parsing could change is parsed first, as by the Fetch Standard.

**The test.** `test_a_requests_url_has_no_dot_segments`.

**The cost.** One match of a pattern for each request.
