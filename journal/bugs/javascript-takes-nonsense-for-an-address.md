# JavaScript took nonsense for an address or a date

Script: `javascript-takes-nonsense-for-an-address`

Found by: a tester of JavaScript.

**How it showed.** `URL` took `[deadbeef]`, `[::::]` and `256.1.1.1` for hosts, so Zod's `z.ipv6()` passed nonsense. `new Date("12/32/2027")` was 1 December. "2027-01-07 10:00Z" and a fraction of ten digits were invalid.

**The cause.** `URL` looked only at a host's characters. QuickJS took 32 for a year, and then let 2027 replace it. It allowed no zone just after the minutes, and nine digits of a fraction.

**The mend.** `sdk/js/web/url.js` checks IPv6 and IPv4 addresses as the URL Standard does. For 6,000 generated hosts, half of them valid, it agreed with Node on which are.
The guest's own name is exempt, since it is the host of `request.url`, and may be `shop-1.2`. The dates are mended in `sdk/js/mends.mjs`, where a second year that differs makes a date invalid.

**The tests.** `addresses`, `impossibleDays` and `zonesAndFractions` in `tests/languages/javascript/standard.js`, and `test_a_guest_whose_name_ends_in_a_number_can_parse_its_requests_url`.

**The cost.** One more pattern for each URL that is parsed.

**What still differs from Node** is in [javascript.md](../../docs/languages.md#what-a-program-has). An address stays as it was written. Some odd texts of dates differ, which the standard allows.
The error of `fetch` keeps its reason in its message, because that is what the log shows.
