// Time zones, from the tables of ../icu/zone_tables.mjs.
import { zones } from "tercet:locale-tables";

import { FIRST_ZONED_YEAR } from "./date_options.js";
import { unsupported } from "./options.js";

class Zone {
  /** When each offset began, in seconds. @type {number[]} */
  #starts = [];
  /** @type {number[]} */
  #offsets = [];

  /** @param {string} table */
  constructor(table) {
    const [name, ...numbers] = table.split(" ");
    this.name = name;
    for (let at = 0, start = 0; at < numbers.length; at += 2) {
      this.#starts.push((start += parseInt(numbers[at], 36)));
      this.#offsets.push(parseInt(numbers[at + 1], 36));
    }
  }

  /** In seconds. @param {number} time In milliseconds. */
  offsetAt(time) {
    if (this.name === "UTC") return 0;
    if (time < this.#starts[0] * 1000) unsupported(`A time before ${FIRST_ZONED_YEAR} in ${this.name}`);
    let low = 0;
    for (let high = this.#starts.length; high - low > 1;) {
      const middle = (low + high) >> 1;
      if (this.#starts[middle] * 1000 <= time) low = middle;
      else high = middle;
    }
    return this.#offsets[low];
  }
}

/** @type {Record<string, Zone>} */
const parsedZones = {};

/** @param {string} name @returns {Zone} */
export function zoneNamed(name) {
  const key = name.toLowerCase();
  if (!Object.hasOwn(zones, key)) unsupported(`timeZone: "${name}"`);
  return (parsedZones[key] ??= zones[key].includes(" ") ? new Zone(zones[key]) : zoneNamed(zones[key]));
}
