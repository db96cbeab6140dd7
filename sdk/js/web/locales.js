// The language's methods that take a locale. QuickJS's own ignore their arguments, even a time zone.
import { requireLibrary } from "./libraries.js";

/** @typedef {[locales?: string | string[], options?: object]} Arguments */

const intl = () => requireLibrary("intl", "Intl");

/** @type {(prototype: object, methods: object) => void} */
function replaceMethods(prototype, methods) {
  for (const [name, value] of Object.entries(methods)) {
    Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
  }
}

for (const { prototype } of [Number, BigInt]) {
  /** @type {() => unknown} */
  const valueOf = prototype.valueOf;
  replaceMethods(prototype, {
    /** @param {Arguments} given */
    toLocaleString(...given) {
      const value = valueOf.call(this);
      return new (intl().NumberFormat)(given[0], given[1]).format(value);
    },
  });
}

for (const [name, method] of [["toLocaleString", "both"], ["toLocaleDateString", "date"], ["toLocaleTimeString", "time"]]) {
  replaceMethods(Date.prototype, {
    /** @param {Arguments} given */
    [name](...given) {
      const time = Date.prototype.getTime.call(this);
      return Number.isNaN(time) ? "Invalid Date" : new (intl().DateTimeFormat)(given[0], given[1], method).format(time);
    },
  });
}

for (const prototype of [Array.prototype, Object.getPrototypeOf(Int8Array.prototype)]) {
  const typedLength = Object.getOwnPropertyDescriptor(prototype, "length")?.get;
  replaceMethods(prototype, {
    /** @this {any[]} @param {Arguments} given */
    toLocaleString(...given) {
      prototype.keys.call(this); // It throws unless this is of the right kind.
      const length = typedLength ? typedLength.call(this) : this.length;
      return Array.from({ length }, (_, at) => `${(this[at] ?? "").toLocaleString(given[0], given[1])}`).join(",");
    },
  });
}

/** @param {unknown} value */
function thisText(value) {
  if (value === undefined || value === null) throw new TypeError("A method of strings was called on null or undefined");
  return `${value}`;
}

/** Some languages have their own rules of case. @type {(text: unknown, locales: Arguments[0]) => string} */
function withUsualCase(text, locales = []) {
  const [tag = "en"] = [locales].flat();
  if (["az", "el", "hy", "lt", "tr"].includes(tag.toLowerCase().split("-")[0])) {
    throw new RangeError(`Changing case for the locale "${tag}" is not supported`);
  }
  return thisText(text);
}

/** @type {(left: string, right: unknown) => number} */
let usualCompare;

replaceMethods(String.prototype, {
  /** @param {unknown} other @param {Arguments} given */
  localeCompare(other, ...given) {
    const compare = given.length ? new (intl().Collator)(given[0], given[1]).compare : (usualCompare ??= new (intl().Collator)().compare);
    return compare(thisText(this), other);
  },
  /** @param {Arguments} given */
  toLocaleLowerCase(...given) {
    return withUsualCase(this, given[0]).toLowerCase();
  },
  /** @param {Arguments} given */
  toLocaleUpperCase(...given) {
    return withUsualCase(this, given[0]).toUpperCase();
  },
});
