// The Fetch Standard's Headers, over the lines of native/headers.c.
import { giveWebIterators, internal, native, unnoted } from "./native.js";

const { headerLine, headerValue, linesOfMembers, withoutHeader } = native;
const { iterator } = Symbol;

// The lines for whatever a Headers may be made of.
export function linesOf(init) {
  if (init === undefined) return "";
  if (typeof init !== "object" || init === null) throw new TypeError("Headers must be an object");
  if (!init[iterator]) return linesOfMembers(init);
  if (init[iterator] === Headers.prototype[iterator]) return init[internal];
  let lines = "";
  for (const pair of init) {
    if (typeof pair !== "object" || pair.length !== 2) throw new TypeError("A header is a pair");
    lines += headerLine(pair[0], pair[1]);
  }
  return lines;
}

export function headersOf(lines) {
  const headers = new Headers();
  headers[internal] = lines;
  return headers;
}

function pairsOf(lines) {
  return lines.split("\r\n").slice(0, -1).map((line) => {
    const colon = line.indexOf(":");
    return [line.slice(0, colon).toLowerCase(), line.slice(colon + 1).replace(unnoted(/^[ \t]+/), "")];
  });
}

export class Headers {
  constructor(init) {
    this[internal] = linesOf(init);
  }

  get(name) {
    return headerValue(this[internal], name);
  }

  has(name) {
    return headerValue(this[internal], name) !== null;
  }

  append(name, value) {
    this[internal] += headerLine(name, value);
  }

  set(name, value) {
    this[internal] = withoutHeader(this[internal], name) + headerLine(name, value);
  }

  delete(name) {
    this[internal] = withoutHeader(this[internal], name);
  }

  getSetCookie() {
    return pairsOf(this[internal]).filter(([name]) => name === "set-cookie").map((pair) => pair[1]);
  }

  // In the order of their names, with the values of one name joined, but for cookies to set.
  // It goes by position, and so sees changes.
  *entries() {
    for (let at = 0, lines, entries; ; at++) {
      if (lines !== this[internal]) {
        lines = this[internal];
        entries = [...new Set(pairsOf(lines).map((pair) => pair[0]))].sort().flatMap((name) =>
          (name === "set-cookie" ? this.getSetCookie().map((value) => [name, value]) : [[name, headerValue(lines, name)]]));
      }
      if (at >= entries.length) return;
      yield entries[at];
    }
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
}

giveWebIterators(Headers);
