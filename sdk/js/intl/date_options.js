// What date_time_format.js and the build's ../icu/date_tables.mjs must agree on.

/** @typedef {Record<string, string | undefined>} DateOptions */

export const FIRST_YEAR = 1900;
export const LAST_YEAR = 2099;
// Zones other than UTC are known from the first of these, and their names from the second.
export const FIRST_ZONED_YEAR = 1970;
export const FIRST_NAMED_YEAR = 2020;

const WIDTHS = ["narrow", "short", "long"];
const DIGITS = ["numeric", "2-digit"];
const STYLES = ["short", "medium", "long", "full"];

/** The values that are supported. @type {Record<string, string[]>} */
export const DATE_OPTIONS = { weekday: WIDTHS, era: ["short"], year: DIGITS, month: [...DIGITS, ...WIDTHS], day: DIGITS, dateStyle: STYLES };
/** @type {Record<string, string[]>} */
export const TIME_OPTIONS = {
  hour: DIGITS, minute: DIGITS, second: DIGITS, fractionalSecondDigits: ["3"], timeStyle: STYLES,
  timeZoneName: ["short", "long", "shortOffset", "longOffset"],
  hour12: ["true", "false"], hourCycle: ["h11", "h12", "h23", "h24"],
};

/**
 * A number for each choice of these options, which is 0 if none is given.
 * @type {(supported: Record<string, string[]>, options: DateOptions) => number}
 */
export const keyOf = (supported, options) => Object.entries(supported)
  .reduce((key, [name, values]) => key * (values.length + 1) + values.indexOf(options[name] ?? "") + 1, 0);

/**
 * Where a date finds its text, in the list of all that a field can show.
 * @type {Record<string, (date: Date) => number>}
 */
export const FIELD_INDEXES = {
  era: () => 0,
  year: (date) => date.getUTCFullYear() - FIRST_YEAR,
  month: (date) => date.getUTCMonth(),
  day: (date) => date.getUTCDate() - 1,
  weekday: (date) => date.getUTCDay(),
  dayPeriod: (date) => date.getUTCHours(),
  hour: (date) => date.getUTCHours(),
  minute: (date) => date.getUTCMinutes(),
  second: (date) => date.getUTCSeconds(),
  fractionalSecond: (date) => date.getUTCMilliseconds(),
};
