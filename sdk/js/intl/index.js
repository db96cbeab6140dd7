// The library behind ../web/locales.js. It is linked only if the program mentions it, and loaded on
// first use.
import { Collator } from "./collator.js";
import { DateTimeFormat } from "./date_time_format.js";
import { NumberFormat } from "./number_format.js";

export { Collator, DateTimeFormat, NumberFormat };

export const Intl = Object.defineProperty({}, Symbol.toStringTag, { value: "Intl", configurable: true });

const FALLBACK = Symbol("IntlLegacyConstructedSymbol");

/** A subclass that is written without `class` passes its own object. @type {(Kind: any, self: object, given: unknown[]) => object} */
function callWithoutNew(Kind, self, [locales, options]) {
  const value = new Kind(locales, options);
  const isOfKind = Object.prototype.isPrototypeOf.call(Kind.prototype, self);
  return Kind !== Collator && isOfKind ? Object.defineProperty(self, FALLBACK, { value }) : value;
}

for (const [name, kind] of Object.entries({ Collator, DateTimeFormat, NumberFormat })) {
  const value = new Proxy(kind, { apply: callWithoutNew });
  Object.defineProperty(Intl, name, { value, writable: true, configurable: true });
  Object.defineProperties(kind.prototype, { constructor: { value }, [Symbol.toStringTag]: { value: `Intl.${name}`, configurable: true } });
}
