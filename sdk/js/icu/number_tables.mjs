// Reads from Node's ICU how one locale writes numbers, for ../intl/number_format.js.
import { Pool } from "./pool.mjs";

/**
 * All that a format adds to a number's digits.
 * @typedef {object} Layout
 * @property {string[][][]} parts With no sign, a minus and a plus, and the same for what has no digits.
 *   Each is a type and its text, or just "number" or "currency".
 * @property {string} group
 * @property {string} decimal
 * @property {number[]} groupSizes The last group's, and that of the others.
 * @property {number} leastGrouped The fewest digits that are grouped by default.
 */
/** @typedef {ReturnType<typeof readNumberTables>} NumberTables */

const DIGIT_PARTS = ["integer", "group", "decimal"];

/** @type {(parts: Intl.NumberFormatPart[], type: string) => string[]} */
const valuesOf = (parts, type) => parts.filter((part) => part.type === type).map((part) => part.value);

/** @type {(locale: string, options: Intl.NumberFormatOptions) => {layout: Layout, symbol: string}} */
function readLayout(locale, options) {
  const plain = new Intl.NumberFormat(locale, { ...options, minimumFractionDigits: 1 });
  const signed = new Intl.NumberFormat(locale, { ...options, minimumFractionDigits: 1, signDisplay: "always" });
  const sample = plain.formatToParts(1e9);
  const thousand = plain.formatToParts(options.style === "percent" ? 10 : 1000);
  const parts = [1e9, Infinity].flatMap((size) => [plain.formatToParts(size), plain.formatToParts(-size), signed.formatToParts(size)]).map((all) =>
    all.flatMap(({ type, value }) => {
      if (type === "fraction" || type === "infinity") return [["number"]];
      if (DIGIT_PARTS.includes(type)) return [];
      return [type === "currency" ? [type] : [type, value]];
    }));
  const isTenThousandGrouped = valuesOf(plain.formatToParts(options.style === "percent" ? 100 : 1e4), "group").length > 0;
  const layout = {
    parts,
    group: valuesOf(sample, "group")[0],
    decimal: valuesOf(sample, "decimal")[0],
    groupSizes: valuesOf(sample, "integer").slice(-2).reverse().map((digits) => [...digits].length),
    leastGrouped: valuesOf(thousand, "group").length > 0 ? 4 : isTenThousandGrouped ? 5 : 6,
  };
  return { layout, symbol: valuesOf(sample, "currency")[0] };
}

/** @param {string} locale */
export function readNumberTables(locale) {
  /** @type {Pool<Layout>} */
  const layouts = new Pool();
  /** @type {(options: Intl.NumberFormatOptions) => [symbol: string, standard: number, accounting: number]} */
  const readDisplay = (options) => {
    const { layout, symbol } = readLayout(locale, options);
    return [symbol, layouts.add(layout), layouts.add(readLayout(locale, { ...options, currencySign: "accounting" }).layout)];
  };
  // A guest parses only those that it uses.
  const currencies = Object.fromEntries(Intl.supportedValuesOf("currency").map((currency) => [currency, JSON.stringify([
    new Intl.NumberFormat(locale, { style: "currency", currency }).resolvedOptions().maximumFractionDigits,
    readDisplay({ style: "currency", currency, currencyDisplay: "symbol" }),
    readDisplay({ style: "currency", currency, currencyDisplay: "narrowSymbol" }),
    readDisplay({ style: "currency", currency, currencyDisplay: "code" }),
  ])]));
  const format = new Intl.NumberFormat(locale);
  return {
    locale: format.resolvedOptions().locale,
    numberingSystem: format.resolvedOptions().numberingSystem,
    digits: Array.from({ length: 10 }, (_, digit) => format.format(digit)),
    nan: valuesOf(format.formatToParts(NaN), "nan")[0],
    infinity: valuesOf(format.formatToParts(Infinity), "infinity")[0],
    decimal: layouts.add(readLayout(locale, {}).layout),
    percent: layouts.add(readLayout(locale, { style: "percent" }).layout),
    currencies,
    layouts: layouts.items,
  };
}
