// Reads from Node's ICU how one locale writes dates, for ../intl/date_time_format.js.
//
// There are too many choices of options to list each. So dates and times have their patterns apart,
// and each date has the "joint" that puts a time beside it. Whatever does not fit that is left
// out, and the guest throws for it.
import { DATE_OPTIONS, FIELD_INDEXES, FIRST_NAMED_YEAR, FIRST_YEAR, keyOf, LAST_YEAR, TIME_OPTIONS } from "../intl/date_options.js";
import { Pool } from "./pool.mjs";
import { offsetIn } from "./zone_tables.mjs";

/** @import { DateOptions } from "../intl/date_options.js" */
/** @typedef {NonNullable<ReturnType<typeof readDateTables>>} DateTables */

// Each field takes each of its values.
const SAMPLES = Array.from({ length: 1000 }, (_, n) =>
  new Date(Date.UTC(FIRST_YEAR + (n + 105) % (LAST_YEAR + 1 - FIRST_YEAR), n % 12, 1 + n % 31, n * 7 % 24, n % 60, n % 60, n)));
// Two fields that agree on these agree on all. They have each month and weekday, noon and midnight.
const PROBES = SAMPLES.slice(0, 16);

/** Each way to give or omit these. @type {(options: Record<string, string[]>) => DateOptions[]} */
const choicesOf = (options) => Object.entries(options).reduce(
  (choices, [name, values]) => choices.flatMap((choice) => [choice, ...values.map((value) => ({ ...choice, [name]: value }))]),
  /** @type {DateOptions[]} */ ([{}]));

const { dateStyle, ...dateFields } = DATE_OPTIONS;
const { timeStyle, hour12, hourCycle, ...timeFields } = TIME_OPTIONS;
const CLOCKS = [...choicesOf({ hour12 }), ...choicesOf({ hourCycle }).slice(1)];
const DATES = choicesOf(dateFields).slice(1).filter(({ era, year, month, day }) => !era || (year && month && day));
const TIMES = choicesOf(timeFields)
  .filter((time) => (time.hour || time.minute || time.second) && (!time.fractionalSecondDigits || time.second))
  .filter((time) => !time.hour || !time.second || time.minute)
  .flatMap((time) => (time.hour ? CLOCKS.map((clock) => ({ ...time, ...clock })) : [time]));
// These have a pattern each, since no joint would give it.
const WHOLES = [
  ...DATES, ...TIMES, ...choicesOf({ dateStyle }).slice(1),
  ...choicesOf({ dateStyle, timeStyle }).filter((style) => style.timeStyle).flatMap((style) => CLOCKS.map((clock) => ({ ...style, ...clock }))),
  ...TIMES.filter((time) => time.hour && time.minute && !time.second && !time.timeZoneName)
    .flatMap((time) => dateFields.weekday.map((weekday) => ({ weekday, ...time }))),
  ...timeFields.timeZoneName.map((timeZoneName) => ({ year: "numeric", month: "numeric", day: "numeric", timeZoneName })),
];
const JOINED_TIMES = [{ hour: "numeric" }, { hour: "numeric", minute: "numeric", hour12: "true" },
  { hour: "2-digit", minute: "2-digit", second: "2-digit", hour12: "false" }];

/** @type {(locale: string, options: DateOptions) => Intl.DateTimeFormat} */
const formatOf = (locale, options) =>
  new Intl.DateTimeFormat(locale, { timeZone: "UTC", ...options, hour12: options.hour12 ? options.hour12 === "true" : undefined });

/** @type {(format: Intl.DateTimeFormat, time: number) => string | undefined} */
const zoneNameAt = (format, time) => format.formatToParts(time).find(({ type }) => type === "timeZoneName")?.value;

/**
 * The zone's names in each style, by its offset in seconds. An offset that has
 * had several names has null.
 * @type {(locale: string, timeZone: string) => Record<string, (string | undefined)[] | null>}
 */
export function readZoneNames(locale, timeZone) {
  const offsets = formatOf("en", { timeZone, timeZoneName: "longOffset" });
  const formats = timeFields.timeZoneName.map((timeZoneName) => formatOf(locale, { timeZone, timeZoneName }));
  /** @type {ReturnType<typeof readZoneNames>} */
  const found = {};
  for (let month = 0; month < 20 * 12; month++) {
    const time = Date.UTC(FIRST_NAMED_YEAR, month);
    const [offset, names] = [offsetIn(offsets.format(time)), formats.map((format) => zoneNameAt(format, time))];
    found[offset] = offset in found && `${found[offset]}` !== `${names}` ? null : names;
  }
  return found;
}

/** Null if its calendar has other months than the Gregorian. @param {string} locale */
export function readDateTables(locale) {
  const resolved = formatOf(locale, {}).resolvedOptions();
  if (!["gregory", "buddhist"].includes(resolved.calendar)) return null;
  /** @type {Pool<string>} */
  const lists = new Pool();
  /** @type {Pool<string>} */
  const patterns = new Pool();
  /** @type {Map<string, number>} */
  const listsByProbes = new Map();

  const seventy = (70).toLocaleString(locale);
  const namesOfUtc = readZoneNames(locale, "UTC")[0] ?? [];

  /** Like "{month:3}/{day:4}", where each number is that of a list. It may be empty. @param {DateOptions} options */
  function readPattern(options) {
    const format = formatOf(locale, options);
    // A few patterns show the year of the week, by mistake, and Node aborts if asked for their parts.
    if (format.format(Date.UTC(2069, 11, 31)).includes(seventy)) return "";
    // And a few show the zone in another style than was asked for.
    const zoneStyle = timeFields.timeZoneName.indexOf(options.timeZoneName ?? (options.timeStyle === "full" ? "long" : "short"));
    if (![undefined, namesOfUtc[zoneStyle]].includes(zoneNameAt(format, 0))) return "";
    const probed = PROBES.map((date) => format.formatToParts(date));
    return probed[0].map(({ type, value }, at) => {
      if (type === "literal") return value;
      if (type === "timeZoneName") return `{${type}:${zoneStyle}}`;
      const key = [type, ...probed.map((parts) => parts[at].value)].join("|");
      if (!listsByProbes.has(key)) {
        /** @type {string[]} */
        const texts = [];
        for (const date of SAMPLES) texts[FIELD_INDEXES[type](date)] ??= format.formatToParts(date)[at].value;
        listsByProbes.set(key, lists.add(texts.join("|")));
      }
      return `{${type}:${listsByProbes.get(key)}}`;
    }).join("");
  }

  /** By the date's key, and then the time's. @type {Record<number, Record<number, number>>} */
  const wholes = {};
  for (const options of WHOLES) {
    (wholes[keyOf(DATE_OPTIONS, options)] ??= {})[keyOf(TIME_OPTIONS, options)] = patterns.add(readPattern(options));
  }
  /** Each is a date's pattern with "{time}" in it. @type {Record<number, number>} */
  const joints = {};
  const times = JOINED_TIMES.map(readPattern);
  for (const date of DATES.filter(({ year, month, day }) => year || month || day)) {
    const [joint, ...others] = JOINED_TIMES.map((time, at) => readPattern({ ...date, ...time }).replace(times[at], "{time}"));
    if (others.every((other) => other === joint)) joints[keyOf(DATE_OPTIONS, date)] = patterns.add(joint);
  }
  return { resolved, wholes, joints, patterns: patterns.items, lists: lists.items };
}
