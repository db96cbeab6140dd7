// The library behind ../web/locales.js. It is linked only if the program mentions it, and loaded on
// first use.
import { Collator } from "./collator.js";
import { DateTimeFormat } from "./date_time_format.js";
import { NumberFormat } from "./number_format.js";

export { Collator, DateTimeFormat, NumberFormat };

/** Intl's classes work without `new` too. @param {new (...parameters: any[]) => object} kind */
const callable = (kind) => new Proxy(kind, { apply: (target, _, [locales, options]) => new target(locales, options) });

export const Intl = {
  Collator: callable(Collator),
  DateTimeFormat: callable(DateTimeFormat),
  NumberFormat: callable(NumberFormat),
  [Symbol.toStringTag]: "Intl",
};
