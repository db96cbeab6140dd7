// Intl.DateTimeFormat. The build has read the locale's patterns from ICU, with every text that each
// of their fields can show, so this only finds a pattern and fills it in.
import { DATE_OPTIONS, FIELD_INDEXES, FIRST_NAMED_YEAR, FIRST_YEAR, keyOf, LAST_YEAR, TIME_OPTIONS } from "./date_options.js";
import { choice, MATCHERS, NO_OPTIONS, tableOf, unnamed, unsupported } from "./options.js";
import { zoneNamed } from "./zones.js";

/** @import { DateTables } from "../icu/date_tables.mjs" */
/** @import { DateOptions } from "./date_options.js" */
/** @import { Locales, Options } from "./options.js" */
/** What is shown by default: as by toLocaleDateString, toLocaleTimeString or toLocaleString. @typedef {"date" | "time" | "both"} Method */

const ALL_OPTIONS = { ...DATE_OPTIONS, ...TIME_OPTIONS };
const RESOLVED_FIELDS = ["hourCycle", "hour12", "weekday", "era", "year", "month", "day", "hour", "minute", "second",
  "fractionalSecondDigits", "timeZoneName", "dateStyle", "timeStyle"];

/** @type {(given: Options, method?: Method) => DateOptions} */
function readOptions(given, method) {
  /** @type {DateOptions} */
  const options = Object.create(null);
  for (const name in ALL_OPTIONS) options[name] = choice(given, name, ALL_OPTIONS[name]);
  choice(given, "dayPeriod", []);
  const hasDate = options.weekday || options.year || options.month || options.day;
  const hasTime = options.hour || options.minute || options.second || options.fractionalSecondDigits;
  if (options.dateStyle || options.timeStyle) {
    if (hasDate || hasTime || options.era || options.timeZoneName) throw new TypeError("A style cannot be combined with single fields");
    if (method === "date" ? options.timeStyle : method === "time" && options.dateStyle) throw new TypeError(`That is no style of a ${method}`);
  } else {
    const hasNeither = !hasDate && !hasTime;
    if (method === "date" ? !hasDate : method !== "time" && hasNeither) options.year = options.month = options.day = "numeric";
    if (method === "time" ? !hasTime : method === "both" && hasNeither) options.hour = options.minute = options.second = "numeric";
  }
  if (options.hour12) options.hourCycle = undefined;
  if (!options.hour && !options.timeStyle) options.hour12 = options.hourCycle = undefined;
  return options;
}

/** @type {(tables: DateTables, options: DateOptions) => string} */
function patternFor({ wholes, joints, patterns }, options) {
  const [date, time] = [keyOf(DATE_OPTIONS, options), keyOf(TIME_OPTIONS, options)];
  const [joint, clock] = [patterns[joints[date]], patterns[wholes[0][time]]];
  const joined = joint && clock && options.hour && joint.replace("{time}", clock);
  return patterns[wholes[date]?.[time]] || joined || unsupported(`The format ${JSON.stringify(options)}`);
}

/** @type {Map<string, string[]>} */
const splitLists = new Map();

/** @param {string} list */
function textsOf(list) {
  const texts = splitLists.get(list) ?? list.split("|");
  splitLists.set(list, texts);
  return texts;
}

export class DateTimeFormat {
  #locales;
  /** @type {DateTables} */
  #tables;
  #zone;
  #options;
  /** A literal, and then in turn a field's type, the number of its list, and another literal. */
  #pieces;
  /** @type {((date?: Date | number) => string) | undefined} */
  #format;

  /** @param {Locales} [locales] @param {Options} options @param {Method} [method] */
  constructor(locales = undefined, options = NO_OPTIONS, method = undefined) {
    this.#locales = locales;
    this.#tables = tableOf(locales, "dates") ?? unsupported(`The calendar of "${locales}"`);
    choice(options, "localeMatcher", MATCHERS);
    choice(options, "formatMatcher", ["best fit"]);
    choice(options, "calendar", [this.#tables.resolved.calendar]);
    choice(options, "numberingSystem", [this.#tables.resolved.numberingSystem]);
    const { timeZone = "UTC" } = options;
    this.#zone = zoneNamed(`${timeZone}`);
    this.#options = readOptions(options, method);
    this.#pieces = patternFor(this.#tables, this.#options).split(/\{(\w+):(\d+)\}/);
  }

  // Only the pattern knows which widths it has given its fields, so asking for those throws.
  resolvedOptions() {
    const { locale, calendar, numberingSystem } = this.#tables.resolved;
    const timeZone = this.#zone.name;
    if (keyOf(ALL_OPTIONS, this.#options) === keyOf(ALL_OPTIONS, readOptions({}))) return { ...this.#tables.resolved, timeZone };
    const resolved = { locale, calendar, numberingSystem, timeZone };
    for (const name of RESOLVED_FIELDS) {
      Object.defineProperty(resolved, name, { enumerable: true, get: () => unsupported(`resolvedOptions().${name}`) });
    }
    return resolved;
  }

  /** Node shows a narrow space as a plain one, but not in parts. @returns {(date?: Date | number) => string} */
  get format() {
    return (this.#format ??= unnamed((date) =>
      this.formatToParts(date).reduce((text, part) => text + part.value, "").replaceAll("\u202f", " ")));
  }

  /** @param {Date | number} [date] */
  formatToParts(date) {
    const time = date === undefined ? Date.now() : new Date(+date).getTime();
    if (Number.isNaN(time)) throw new RangeError("Invalid time value");
    const offset = this.#zone.offsetAt(time);
    const local = new Date(time + offset * 1000);
    const year = local.getUTCFullYear();
    if (!(year >= FIRST_YEAR && year <= LAST_YEAR)) unsupported(`The year ${year}`);

    const pieces = this.#pieces;
    const parts = [];
    for (let at = 0; at < pieces.length; at += 3) {
      if (pieces[at]) parts.push({ type: "literal", value: pieces[at] });
      const type = pieces[at + 1];
      const list = +pieces[at + 2];
      if (type === "timeZoneName") parts.push({ type, value: this.#zoneNames(year, offset)[list] });
      else if (type) parts.push({ type, value: textsOf(this.#tables.lists[list])[FIELD_INDEXES[type](local)] });
    }
    return parts;
  }

  /** @param {number} year @param {number} offset @returns {string[]} */
  #zoneNames(year, offset) {
    const { name } = this.#zone;
    const names = year >= FIRST_NAMED_YEAR || name === "UTC" ? tableOf(this.#locales, "zoneNames")[name]?.[offset] : null;
    return names ?? unsupported(`Showing the name of ${name} in ${year}`);
  }
}
