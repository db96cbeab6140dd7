// Intl.Collator, for Latin letters in the locales that sort them as English does.
import { choice, MATCHERS, NO_OPTIONS, tableOf, unnamed, unsupported } from "./options.js";
import { ACCENTS, CHARACTERS } from "./sort_order.js";

/** @import { Locales, Options } from "./options.js" */

/** Which of letters, accents and cases count. @type {Record<string, number[]>} */
const LEVELS = { base: [0], accent: [0, 1], case: [0, 2], variant: [0, 1, 2] };
const DIGIT = CHARACTERS.indexOf("0");
const WEIGHTS = new Map([...CHARACTERS].flatMap((character, at) =>
  [character, character.toUpperCase()].map((each) => [each, String.fromCharCode(at)])));

/** Three strings that sort as the text does on each level. @type {(text: string, isNumeric: boolean) => string[]} */
function sortKeysOf(text, isNumeric) {
  let [letters, accents, cases] = ["", "", ""];
  const decomposed = text.normalize("NFD");
  for (const unit of isNumeric ? (decomposed.match(/\d+|[^]/gu) ?? []) : decomposed) {
    let weight = WEIGHTS.get(unit);
    if (isNumeric && /\d/.test(unit)) {
      const digits = unit.replace(/^0+/, "");
      weight = String.fromCharCode(DIGIT, digits.length) + digits;
    }
    if (weight === undefined) {
      accents += String.fromCharCode(ACCENTS.indexOf(unit) + 1 || unsupported(`Sorting "${unit}" by locale`));
    } else {
      letters += weight;
      accents += "\0";
      cases += unit >= "A" && unit <= "Z" ? "1" : "0";
    }
  }
  return [letters, accents, cases];
}

// A sort compares each text many times.
const MOST_KEPT = 2000;
/** Without and with `numeric`. @type {Map<string, string[]>[]} */
const keptKeys = [new Map(), new Map()];

/** @type {typeof sortKeysOf} */
function keptKeysOf(text, isNumeric) {
  const kept = keptKeys[+isNumeric];
  let keys = kept.get(text);
  if (!keys) {
    if (kept.size === MOST_KEPT) kept.clear();
    keys = sortKeysOf(text, isNumeric);
    if (text.length < 100) kept.set(text, keys);
  }
  return keys;
}

export class Collator {
  #levels;
  #isNumeric;
  /** @type {((left: string, right: string) => number) | undefined} */
  #compare;

  /** @param {Locales} [locales] @param {Options} options */
  constructor(locales = undefined, options = NO_OPTIONS) {
    if (!tableOf(locales, "sortsAsEnglish")) unsupported(`Sorting for the locale "${locales}"`);
    choice(options, "localeMatcher", MATCHERS);
    choice(options, "usage", ["sort"]);
    choice(options, "collation", ["default"]);
    choice(options, "caseFirst", ["false", "lower"]);
    if (options.ignorePunctuation) unsupported("ignorePunctuation");
    this.#levels = LEVELS[choice(options, "sensitivity", Object.keys(LEVELS)) ?? "variant"];
    this.#isNumeric = Boolean(options.numeric);
  }

  /** @returns {(left: string, right: string) => number} */
  get compare() {
    return (this.#compare ??= unnamed((left, right) => {
      const first = keptKeysOf(`${left}`, this.#isNumeric);
      const second = keptKeysOf(`${right}`, this.#isNumeric);
      const level = first[0] !== second[0] ? 0 : this.#levels.find((each) => first[each] !== second[each]);
      return level === undefined ? 0 : first[level] < second[level] ? -1 : 1;
    }));
  }
}
