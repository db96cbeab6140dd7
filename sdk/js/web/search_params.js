// The URL Standard's URLSearchParams.
import { percentDecode, percentEncode } from "./encoding.js";
import { giveWebIterators, internal, unnoted } from "./native.js";

const textOf = (value) => `${value}`.toWellFormed();
const decode = (text) => percentDecode(text.replaceAll("+", " "));
const encode = (text) => percentEncode(text, unnoted(/[^\w*.\- ]+/g)).replaceAll(" ", "+");

export function parseQuery(query) {
  return query.split("&").filter(Boolean).map((field) => {
    const [name, ...value] = field.split("=");
    return [decode(name), decode(value.join("="))];
  });
}

function pairsOf(init) {
  if (Object(init) !== init) return parseQuery(textOf(init).replace(unnoted(/^\?/), ""));
  return Array.from(init[Symbol.iterator] ? init : new Map(Object.entries(init).map(([name, value]) => [textOf(name), value])), (pair) => {
    if (typeof pair !== "object" || (pair = [...pair]).length !== 2) throw new TypeError("A parameter is a pair");
    return pair.map(textOf);
  });
}

const matching = (name, value) => (pair) =>
  pair[0] === textOf(name) && (value === undefined || pair[1] === textOf(value));

export class URLSearchParams {
  constructor(init = "") {
    // A URL sets `onChange`, and replaces the pairs when its query is set.
    this[internal] = { pairs: pairsOf(init), onChange: null };
  }

  get size() {
    return this[internal].pairs.length;
  }

  get(name) {
    return this[internal].pairs.find(matching(name))?.[1] ?? null;
  }

  getAll(name) {
    return this[internal].pairs.filter(matching(name)).map((pair) => pair[1]);
  }

  has(name, value) {
    return this[internal].pairs.some(matching(name, value));
  }

  append(name, value) {
    this[internal].pairs.push([textOf(name), textOf(value)]);
    this[internal].onChange?.();
  }

  set(name, value) {
    const first = this[internal].pairs.find(matching(name));
    if (!first) return this.append(name, value);
    first[1] = textOf(value);
    this.#remove((pair) => pair !== first && pair[0] === first[0]);
  }

  delete(name, value) {
    this.#remove(matching(name, value));
  }

  sort() {
    this[internal].pairs.sort(([a], [b]) => (a > b) - (a < b));
    this[internal].onChange?.();
  }

  *entries() {
    for (let i = 0; i < this.size; i++) yield [...this[internal].pairs[i]];
  }

  *keys() {
    for (const [name] of this) yield name;
  }

  *values() {
    for (const [, value] of this) yield value;
  }

  forEach(callback, self) {
    for (const [name, value] of this) callback.call(self, value, name, this);
  }

  [Symbol.iterator]() {
    return this.entries();
  }

  toString() {
    return this[internal].pairs.map(([name, value]) => `${encode(name)}=${encode(value)}`).join("&");
  }

  #remove(isUnwanted) {
    this[internal].pairs = this[internal].pairs.filter((pair) => !isUnwanted(pair));
    this[internal].onChange?.();
  }
}

giveWebIterators(URLSearchParams);
