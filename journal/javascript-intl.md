# Time zones and money in JavaScript

Scripts: `javascript-books-the-wrong-day`, `javascript-differs-from-node`

**The problem.** QuickJS has no `Intl`, and its `toLocale…` methods ignore their arguments. A business day in New York came out as Greenwich's, and an amount lost its currency, with no error.

| option | what was found |
| --- | --- |
| FormatJS's polyfills, 8.2 and 10.2 | Run inside Node 20 beside its own `Intl`, in 16 locales: 80 of 2,800 numbers and 152 of 1,344 dates differed, silently. Among them were Korean's plain date, Indian English's `pm` and the Thai year. They install 253 MB, and 16 locales left 211 MB on V8's heap. They were not tried in a guest. |
| ICU4C, compiled in | It is Node's own. But we found no npm package with its source, and its data would have to be cut down by its own tools. Not tried. |
| **Tables that the build reads from its Node's ICU** | Chosen. ICU picks the patterns and the words. Our code only rounds a decimal, finds an offset and fills a pattern in. Whatever the tables lack throws. |

`tests/languages/javascript/locales.js` generates calls. The first 60,000, in 46 locales, differed 84 times, for four causes:

- ICU puts a space between `CHF` and a digit, but not between it and `NaN`.
- `signDisplay: "never"` turns `accounting` off.
- Greek shows a zone in another style than the one asked for.
- A weekday alone is not joined to a time as other dates are.

The first two are mended. The last two throw, but for a weekday with an hour and a minute. Then 150,000 fresh calls gave no different value. A sixth of their dates threw, for a rare combination or another calendar.
Luxon, Day.js and date-fns-tz gave what they give in Node. Trying those also showed that `TZ` was silently ignored.

**Surprises.** Node 20 aborts, in V8, when asked for the parts of a pattern that has the year of the week, as Swiss German does. The build now detects such a pattern by `format` first. And `format` turns U+202F into a space, while `formatToParts` does not.

**The cost.** About 500 lines of our own, which a library would have spared us. In instructions, the first amount takes 18 million and the first date 30 million, and later ones 0.4 and 0.6 million with a new formatter each time. A program that does not mention `Intl` links none of it.
`localeCompare` now throws for letters beyond accented Latin, where it used to compare code points.

**gzip** is decoded by the gateway, for every language. `fetch` only drops a script's `Accept-Encoding`.
