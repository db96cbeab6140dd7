// Reads the two arguments that all of Intl takes. What is not supported throws, and never falls back.
import { locales } from "tercet:locale-tables";

/** @typedef {string | string[] | undefined} Locales */
/** @typedef {Record<string, any>} Options */

/** @type {Options} */
export const NO_OPTIONS = Object.create(null);
export const MATCHERS = ["lookup", "best fit"];

/** @type {(what: string) => never} */
export function unsupported(what) {
  throw new RangeError(`${what} is invalid, or not supported: see docs/languages.md`);
}

const parsedTables = new Map();

/** @type {(wanted: Locales, name: "numbers" | "dates" | "zoneNames" | "sortsAsEnglish") => any} */
export function tableOf(wanted, name) {
  const tags = Array.isArray(wanted) ? wanted : wanted === undefined ? [] : [wanted];
  if (!tags.every((tag) => typeof tag === "string")) throw new TypeError("A locale must be a string");
  if (!tags.every((tag) => /^[a-z]{2,8}(-[a-z\d]{1,8})*$/i.test(tag))) throw new RangeError(`Invalid locale: ${tags}`);
  // "default" is no locale, and programs name it to get the default.
  const tag = (tags.find((each) => each !== "default") ?? "en-US").toLowerCase();
  if (!Object.hasOwn(locales, tag)) {
    throw new RangeError(`The locale "${tags[0]}" is not in this build. Add it to "tercet": { "locales": [] } in package.json`);
  }
  const key = `${name} ${tag}`;
  if (!parsedTables.has(key)) parsedTables.set(key, JSON.parse(locales[tag][name]));
  return parsedTables.get(key);
}

/** @type {(options: Options, name: string, supported: string[]) => string | undefined} */
export function choice(options, name, supported) {
  const given = options[name];
  if (given === undefined) return undefined;
  const text = `${given}`;
  return supported.includes(text) ? text : unsupported(`${name}: "${text}"`);
}

/** @type {(options: Options, name: string, least: number, most: number) => number | undefined} */
export function count(options, name, least, most) {
  const given = options[name];
  if (given === undefined) return undefined;
  const number = +given;
  return number >= least && number <= most ? Math.floor(number) : unsupported(`${name}: ${number}`);
}

/** Keeps a function from taking the name of the field that holds it. @type {<T>(callback: T) => T} */
export const unnamed = (callback) => callback;
