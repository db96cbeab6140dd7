// The library behind ../web/locales.js. It is linked only if the program mentions it, and loaded on
// first use.
import { Collator } from "./collator.js";
import { DateTimeFormat } from "./date_time_format.js";
import { NumberFormat } from "./number_format.js";

export { Collator, DateTimeFormat, NumberFormat };

export const Intl = Object.defineProperty({}, Symbol.toStringTag, { value: "Intl", configurable: true });

for (const [name, kind] of Object.entries({ Collator, DateTimeFormat, NumberFormat })) {
  // They work without `new` too.
  const value = new Proxy(kind, { apply: (target, _, [locales, options]) => new target(locales, options) });
  Object.defineProperty(Intl, name, { value, writable: true, configurable: true });
  Object.defineProperties(kind.prototype, { constructor: { value }, [Symbol.toStringTag]: { value: `Intl.${name}`, configurable: true } });
}
