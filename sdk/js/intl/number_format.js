// Intl.NumberFormat, for plain numbers, percentages and money. The build has read the locale's
// layouts from ICU, so this only rounds a number and fills one in.
import { choice, count, MATCHERS, NO_OPTIONS, tableOf, unnamed, unsupported } from "./options.js";
import { round, ROUNDING_MODES, toDecimal } from "./rounding.js";

/** @import { Locales, Options } from "./options.js" */
/** @import { Decimal } from "./rounding.js" */
/** @typedef {{type: string, value: string}} Part */

const DISPLAYS = ["symbol", "narrowSymbol", "code"];

/** @type {(options: Options, usualLeast: number, usualMost: number) => Options} */
function readPrecision(options, usualLeast, usualMost) {
  const least = count(options, "minimumFractionDigits", 0, 20);
  const most = count(options, "maximumFractionDigits", least ?? 0, 20) ?? Math.max(usualMost, least ?? 0);
  const leastSignificant = count(options, "minimumSignificantDigits", 1, 21);
  const mostSignificant = count(options, "maximumSignificantDigits", leastSignificant ?? 1, 21);
  if (leastSignificant || mostSignificant) {
    return { minimumSignificantDigits: leastSignificant ?? 1, maximumSignificantDigits: mostSignificant ?? 21 };
  }
  return { minimumFractionDigits: least ?? Math.min(usualLeast, most), maximumFractionDigits: most };
}

/** @param {Options} options */
function readGrouping({ useGrouping = "auto" }) {
  if (!useGrouping) return false;
  return useGrouping === true ? "always" : choice({ useGrouping }, "useGrouping", ["auto", "always", "min2"]);
}

/** @param {Options} options @param {boolean} isRequired */
function readCurrency(options, isRequired) {
  const given = options.currency;
  const currency = `${given}`;
  if (given === undefined && isRequired) throw new TypeError("Currency code is required with currency style");
  if (given !== undefined && !/^[a-z]{3}$/i.test(currency)) unsupported(`currency: "${currency}"`);
  return {
    currency: currency.toUpperCase(),
    currencyDisplay: choice(options, "currencyDisplay", isRequired ? DISPLAYS : [...DISPLAYS, "name"]) ?? "symbol",
    currencySign: choice(options, "currencySign", ["standard", "accounting"]) ?? "standard",
  };
}

export class NumberFormat {
  /** @type {import("../icu/number_tables.mjs").NumberTables} */
  #tables;
  /** @type {Options} */
  #resolved;
  #layout;
  /** @type {string} */
  #symbol;
  /** @type {((value: unknown) => string) | undefined} */
  #format;

  /** @param {Locales} [locales] @param {Options} options */
  constructor(locales = undefined, options = NO_OPTIONS) {
    const tables = (this.#tables = tableOf(locales, "numbers"));
    choice(options, "localeMatcher", MATCHERS);
    choice(options, "numberingSystem", [tables.numberingSystem]);
    const style = choice(options, "style", ["decimal", "percent", "currency"]) ?? "decimal";
    const isMoney = style === "currency";
    const { currency, currencyDisplay, currencySign } = readCurrency(options, isMoney);
    choice(options, "unit", []);
    choice(options, "unitDisplay", ["short", "narrow", "long"]);
    const [digits, ...displays] = isMoney ? JSON.parse(tables.currencies[currency] ?? unsupported(`currency: "${currency}"`)) : [0];
    // Options are read in the standard's order, which is not that of resolvedOptions().
    const notation = choice(options, "notation", ["standard"]) ?? "standard";
    const minimumIntegerDigits = count(options, "minimumIntegerDigits", 1, 21) ?? 1;
    const precision = readPrecision(options, digits, style === "decimal" ? 3 : digits);
    const roundingIncrement = count(options, "roundingIncrement", 1, 1) ?? 1;
    const roundingMode = choice(options, "roundingMode", ROUNDING_MODES) ?? "halfExpand";
    const roundingPriority = choice(options, "roundingPriority", ["auto"]) ?? "auto";
    const trailingZeroDisplay = choice(options, "trailingZeroDisplay", ["auto", "stripIfInteger"]) ?? "auto";
    choice(options, "compactDisplay", ["short", "long"]);
    const useGrouping = readGrouping(options);
    const signDisplay = choice(options, "signDisplay", ["auto", "always", "never", "exceptZero", "negative"]) ?? "auto";

    const [symbol, standard, accounting] = isMoney ? displays[DISPLAYS.indexOf(currencyDisplay)] : ["", tables[style], tables[style]];
    this.#symbol = symbol;
    this.#layout = this.#tables.layouts[currencySign === "accounting" && signDisplay !== "never" ? accounting : standard];
    this.#resolved = {
      locale: tables.locale, numberingSystem: tables.numberingSystem, style, ...(isMoney && { currency, currencyDisplay, currencySign }),
      minimumIntegerDigits, ...precision, useGrouping, notation, signDisplay, roundingMode, roundingIncrement, trailingZeroDisplay, roundingPriority,
    };
  }

  resolvedOptions() {
    return { ...this.#resolved };
  }

  /** @returns {(value: unknown) => string} */
  get format() {
    return (this.#format ??= unnamed((value) => this.formatToParts(value).reduce((text, part) => text + part.value, "")));
  }

  /** @param {unknown} value @returns {Part[]} */
  formatToParts(value) {
    const { style, maximumSignificantDigits, maximumFractionDigits, roundingMode } = this.#resolved;
    const exact = toDecimal(value);
    if (typeof exact === "number") {
      const type = Number.isNaN(exact) ? "nan" : "infinity";
      return this.#withSign([{ type, value: this.#tables[type] }], exact < 0, type === "nan");
    }
    if (style === "percent" && exact.digits) exact.point += 2;
    const rounded = round(exact, maximumSignificantDigits ?? exact.point + maximumFractionDigits, roundingMode);
    return this.#withSign(this.#digitsOf(rounded), rounded.isNegative, rounded.digits === "");
  }

  /** @param {Part[]} number @param {boolean} isNegative @param {boolean} isZero */
  #withSign(number, isNegative, isZero) {
    const { signDisplay } = this.#resolved;
    const hasNone = signDisplay === "never" || (isZero && (signDisplay === "exceptZero" || signDisplay === "negative"));
    const form = hasNone ? 0 : isNegative ? 1 : signDisplay === "always" || signDisplay === "exceptZero" ? 2 : 0;
    return this.#layout.parts[number[0].type === "integer" ? form : form + 3].flatMap((part) => (part[0] === "number" ? number : { type: part[0], value: part[1] ?? this.#symbol }));
  }

  /** @param {Decimal} decimal */
  #digitsOf({ digits, point }) {
    const { minimumIntegerDigits, minimumFractionDigits, minimumSignificantDigits, useGrouping, trailingZeroDisplay } = this.#resolved;
    const { group, decimal, groupSizes, leastGrouped } = this.#layout;
    const whole = (point > 0 ? digits.slice(0, point).padEnd(point, "0") : "").padStart(minimumIntegerDigits, "0");
    let fraction = point > 0 ? digits.slice(point) : "0".repeat(-point) + digits;
    if (fraction || trailingZeroDisplay === "auto") {
      fraction = fraction.padEnd(minimumFractionDigits ?? minimumSignificantDigits - point, "0");
    }

    const parts = fraction ? [{ type: "decimal", value: decimal }, this.#part("fraction", fraction)] : [];
    let end = whole.length;
    if (useGrouping && !group) unsupported("Grouping in this locale");
    if (useGrouping && end >= (useGrouping === "auto" ? leastGrouped : useGrouping === "min2" ? groupSizes[0] + 2 : 0)) {
      for (let size = groupSizes[0]; end > size; end -= size, size = groupSizes[1]) {
        parts.unshift({ type: "group", value: group }, this.#part("integer", whole.slice(end - size, end)));
      }
    }
    parts.unshift(this.#part("integer", whole.slice(0, end)));
    return parts;
  }

  /** @param {string} type @param {string} text */
  #part(type, text) {
    const { digits } = this.#tables;
    return { type, value: digits[0] === "0" ? text : Array.from(text, (digit) => digits[+digit]).join("") };
  }
}
