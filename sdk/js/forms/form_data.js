// The XMLHttpRequest Standard's FormData.
import { bytesOfBlob, File, textOf } from "./blob.js";

/** @typedef {[name: string, value: string | File]} Entry */

/** @param {any[]} given @returns {Entry} */
function entryOf(given) {
  const [name, value, fileName] = given;
  if (given.length < 2) throw new TypeError("A field needs a name and a value");
  if (!bytesOfBlob(value)) {
    if (given.length > 2) throw new TypeError("Only a blob can have a file's name");
    return [textOf(name), textOf(value)];
  }
  if (value instanceof File && fileName === undefined) return [textOf(name), value];
  return [textOf(name), new File([value], fileName === undefined ? "blob" : fileName, value)];
}

/** @param {unknown[]} given @returns {(entry: Entry) => boolean} */
function named(given) {
  if (given.length === 0) throw new TypeError("A field needs a name");
  const name = textOf(given[0]);
  return (entry) => entry[0] === name;
}

export class FormData {
  /** @type {Entry[]} */
  #entries = [];

  constructor(form = undefined) {
    if (form !== undefined) throw new TypeError("FormData takes no arguments");
  }

  /** @param {unknown[]} given */
  append(...given) {
    this.#entries.push(entryOf(given));
  }

  /** @param {unknown[]} given */
  set(...given) {
    const entry = entryOf(given);
    const first = this.#entries.findIndex(named(entry));
    this.#entries = this.#entries.filter((other) => other[0] !== entry[0]);
    this.#entries.splice(first < 0 ? Infinity : first, 0, entry);
  }

  /** @param {unknown[]} given */
  delete(...given) {
    const isUnwanted = named(given);
    this.#entries = this.#entries.filter((entry) => !isUnwanted(entry));
  }

  /** @param {unknown[]} given */
  get(...given) {
    return this.#entries.find(named(given))?.[1] ?? null;
  }

  /** @param {unknown[]} given */
  getAll(...given) {
    return this.#entries.filter(named(given)).map((entry) => entry[1]);
  }

  /** @param {unknown[]} given */
  has(...given) {
    return this.#entries.some(named(given));
  }

  /** It goes by position, and so sees changes. @returns {Generator<Entry>} */
  *entries() {
    for (let at = 0; at < this.#entries.length; at++) yield [...this.#entries[at]];
  }

  *keys() {
    for (const [name] of this) yield name;
  }

  *values() {
    for (const [, value] of this) yield value;
  }

  /** @param {Function} callback @param {unknown} [self] */
  forEach(callback, self = undefined) {
    for (const [name, value] of this) callback.call(self, value, name, this);
  }

  [Symbol.iterator]() {
    return this.entries();
  }
}
