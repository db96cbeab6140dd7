// Chooses the locales of a program, and gives what Node's ICU says of them as the source of the
// module "tercet:locale-tables". journal/javascript-intl.md says why no polyfill is used.
import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";

import { CACHE } from "../engine.mjs";
import { ACCENTS, CHARACTERS } from "../intl/sort_order.js";
import { readDateTables, readZoneNames } from "./date_tables.mjs";
import { readNumberTables } from "./number_tables.mjs";
import { readZones } from "./zone_tables.mjs";

const here = path.dirname(fileURLToPath(import.meta.url));

/** The folder is named by all that its files are made of. */
function cacheFolder() {
  const hash = createHash("sha256").update(JSON.stringify(process.versions));
  for (const name of [...fs.readdirSync(here).sort(), "../intl/date_options.js", "../intl/sort_order.js"]) {
    hash.update(fs.readFileSync(path.join(here, name)));
  }
  return path.join(CACHE, `icu-${hash.digest("hex").slice(0, 16)}`);
}

/** Gives JSON. @type {(name: string, read: () => unknown) => string} */
function cached(name, read) {
  const file = path.join(cacheFolder(), `${name}.json`);
  if (!fs.existsSync(file)) {
    fs.mkdirSync(path.dirname(file), { recursive: true });
    fs.writeFileSync(`${file}.${process.pid}`, JSON.stringify(read()));
    fs.renameSync(`${file}.${process.pid}`, file);
  }
  return fs.readFileSync(file, "utf8");
}

/** Whether it sorts Latin letters as English does, alone and in pairs. @param {string} locale */
function sortsAsEnglish(locale) {
  const letters = [...CHARACTERS, ...CHARACTERS.toUpperCase()];
  const texts = letters.flatMap((first) => ["", "z", "\u0301e", "e\u0301", ...letters, ...ACCENTS].map((rest) => first + rest));
  const [english, { compare }] = [new Intl.Collator("en").compare, new Intl.Collator(locale)];
  return texts.sort(english).every((text, at) => at === 0 || compare(texts[at - 1], text) === english(texts[at - 1], text));
}

/** @param {string} tag */
function isLocale(tag) {
  try {
    return Intl.DateTimeFormat.supportedLocalesOf(tag).length > 0;
  } catch {
    return false;
  }
}

/** @type {(text: string, pattern: RegExp) => string[]} */
const firstGroups = (text, pattern) => Array.from(text.matchAll(pattern), (match) => match[1].toLowerCase());

/** A tag with no region, like "de", might be any word, so it counts only where a locale belongs. @param {string} source */
const localesIn = (source) => [
  ...firstGroups(source, /["'`]([a-z]{2,3}(?:-[A-Z][a-z]{3}|-[A-Z]{2}|-\d{3})+(?:-u-[a-z\d-]+)?)["'`]/g),
  ...firstGroups(source, /(?:toLocale\w*String\(|Intl\.\w+\(|localeCompare\([^,()]*,)[\s[]*["'`]([\w-]+)["'`]/g),
].filter(isLocale);

/** @param {string} bundle */
export const needsLocales = (bundle) => /\bIntl\b|toLocale(Date|Time)?String|localeCompare/.test(bundle);

/**
 * @param {string} source The program without its packages.
 * @param {string[]} listed The locales of its package.json.
 */
export function localeTablesFor(source, listed) {
  if (!Array.isArray(listed) || !listed.every(isLocale)) {
    throw new Error(`"tercet.locales" in package.json must be a list of locales that Node knows, like ["de-DE"]. It is ${JSON.stringify(listed)}.`);
  }
  const zones = cached("zones", readZones);
  const zonesByName = JSON.parse(zones);
  const namedZones = ["utc", ...firstGroups(source, /["'`]([A-Z]\w+\/[\w/+-]+)["'`]/g)]
    .flatMap((name) => (zonesByName[zonesByName[name]] ?? zonesByName[name])?.split(" ", 1) ?? []);
  const locales = [...new Set(["en-us", ...listed.map((tag) => tag.toLowerCase()), ...localesIn(source)])].map((tag) => [tag, {
    numbers: cached(`${tag}-numbers`, () => readNumberTables(tag)),
    dates: cached(`${tag}-dates`, () => readDateTables(tag)),
    sortsAsEnglish: cached(`${tag}-order`, () => sortsAsEnglish(tag)),
    zoneNames: JSON.stringify(Object.fromEntries([...new Set(namedZones)].map((zone) => [zone, readZoneNames(tag, zone)]))),
  }]);
  return `export const zones = ${zones}; export const locales = ${JSON.stringify(Object.fromEntries(locales))};`;
}
