// Rounds a number's shortest decimal form, as ICU does. So 1.005 rounds up, though its double is less.
import { unsupported } from "./options.js";

/**
 * Its size is 0.DIGITS times ten to the power `point`. The digits have no zero at either end.
 * @typedef {{isNegative: boolean, digits: string, point: number}} Decimal
 */

export const ROUNDING_MODES = ["ceil", "floor", "expand", "trunc", "halfCeil", "halfFloor", "halfExpand", "halfTrunc", "halfEven"];

/** @type {(isNegative: boolean, padded: string, point: number) => Decimal} */
function trimmed(isNegative, padded, point) {
  let [start, end] = [0, padded.length];
  while (padded[start] === "0") start++;
  while (end > start && padded[end - 1] === "0") end--;
  return { isNegative, digits: padded.slice(start, end), point: start === end ? 1 : point - start };
}

/** A text keeps all of its digits. NaN and the infinities stay numbers. @type {(value: any) => Decimal | number} */
export function toDecimal(value) {
  if (Object(value) === value) value = value[Symbol.toPrimitive]?.("number") ?? value.valueOf();
  if (Object(value) === value) value = `${value}`;
  let text = `${value}`.trim();
  if (typeof value !== "bigint") {
    const number = +value;
    if (Number.isNaN(number) || text.endsWith("Infinity")) return number;
    if (typeof value === "string" && Math.abs(number) >= Number.MAX_VALUE) unsupported(`A number as large as ${text}`);
    if (typeof value !== "string") text = Object.is(number, -0) ? "-0" : `${number}`;
    else if (/^0[box]/i.test(text)) text = `${BigInt(text)}`;
  }
  const [mantissa, exponent = 0] = text.toLowerCase().split("e");
  const [whole, fraction = ""] = mantissa.slice(text[0] === "-" || text[0] === "+" ? 1 : 0).split(".");
  return trimmed(text[0] === "-", whole + fraction, whole.length + +exponent);
}

/** Keeps the first `kept` digits, which may be none or fewer. @type {(decimal: Decimal, kept: number, mode: string) => Decimal} */
export function round(decimal, kept, mode) {
  const { isNegative, digits, point } = decimal;
  if (digits === "" || digits.length <= kept) return decimal;
  const head = digits.slice(0, Math.max(kept, 0));
  const tail = kept < 0 ? "0" : digits.slice(kept);
  const rule = mode.replace("half", "").toLowerCase();
  const goesUp = mode.startsWith("half") && tail !== "5" ? tail > "5"
    : rule === "even" ? +head.slice(-1) % 2 === 1
    : rule === "expand" || rule === (isNegative ? "floor" : "ceil");
  const rounded = goesUp ? `${BigInt(head) + 1n}` : head;
  return trimmed(isNegative, rounded, point - kept + rounded.length);
}
