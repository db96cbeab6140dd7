// Reads from Node's ICU when each time zone changes its offset, for ../intl/zones.js.
import { FIRST_ZONED_YEAR, LAST_YEAR } from "../intl/date_options.js";
import { OTHER_NAMES } from "./zone_names.mjs";

// In seconds. No zone has changed and changed back within six days.
const STEP = 6 * 86400;

/** In seconds, from a text that ends like "GMT-05:00". @param {string} text */
export function offsetIn(text) {
  const [, sign, hours = 0, minutes = 0, seconds = 0] = /GMT(.)(\d+):(\d+)(?::(\d+))?$/.exec(text) ?? [];
  const size = +hours * 3600 + +minutes * 60 + +seconds;
  return sign === "+" ? size : 0 - size;
}

/**
 * Its canonical name, and then for each change the seconds since the last one and the new offset.
 * The numbers are in base 36.
 * @param {string} timeZone
 */
function readZone(timeZone) {
  const format = new Intl.DateTimeFormat("en", { timeZone, year: "numeric", timeZoneName: "longOffset" });
  /** @param {number} second */
  const offsetAt = (second) => offsetIn(format.format(second * 1000));
  let time = Date.UTC(FIRST_ZONED_YEAR) / 1000;
  let [changedAt, offset] = [time, offsetAt(time)];
  const numbers = [changedAt, offset];
  for (const end = Date.UTC(LAST_YEAR + 1, 1) / 1000; time < end;) {
    let next = time + STEP;
    if (offsetAt(next) !== offset) {
      while (next - time > 1) {
        const middle = Math.floor((time + next) / 2);
        if (offsetAt(middle) === offset) time = middle;
        else next = middle;
      }
      numbers.push(next - changedAt, (offset = offsetAt(next)));
      changedAt = next;
    }
    time = next;
  }
  return [format.resolvedOptions().timeZone, ...numbers.map((number) => number.toString(36))].join(" ");
}

/** Null if this Node does not take that name. @param {string} timeZone */
function canonicalNameOf(timeZone) {
  try {
    return new Intl.DateTimeFormat("en", { timeZone }).resolvedOptions().timeZone;
  } catch {
    return null;
  }
}

/** By their names in lower case. Another name of a zone has that zone's key in place of a table. */
export function readZones() {
  /** @type {Record<string, string>} */
  const zones = {};
  for (const name of [...Intl.supportedValuesOf("timeZone"), ...OTHER_NAMES]) {
    const key = canonicalNameOf(name)?.toLowerCase();
    if (!key) continue;
    zones[key] ??= readZone(name);
    zones[name.toLowerCase()] ??= key;
  }
  return zones;
}
