// Array.fromAsync. QuickJS's own closes an iterator that has ended, and does not wait for one to close.
import { apply, checkedFunction, optionalMethod } from "./iteration.js";

// A program may replace any of these.
const { Array, Proxy } = globalThis;
/** @type {typeof Symbol.iterator} */
const iterator = Symbol.iterator;
/** @type {typeof Symbol.asyncIterator} */
const asyncIterator = Symbol.asyncIterator;
const { defineProperty } = Object;

/** It neither calls the value nor reads from it. @param {any} value */
function isConstructor(value) {
  try {
    return Boolean(new (new Proxy(value, { construct: () => ({}) }))());
  } catch {
    return false;
  }
}

/** @param {any} Kind @param {any} items @param {Function} [callback] @param {unknown} [self] */
async function collect(Kind, items, callback, self) {
  if (callback !== undefined) checkedFunction(callback);
  const asyncMethod = optionalMethod(items, asyncIterator);
  const method = asyncMethod ?? optionalMethod(items, iterator);
  const length = method ? 0 : Math.min(Math.max(Math.trunc(+items.length) || 0, 0), Number.MAX_SAFE_INTEGER);
  const result = method ? new Kind() : new Kind(length);
  let index = 0;
  /** @param {unknown} value */
  const add = (value) => defineProperty(result, index++, { value, writable: true, enumerable: true, configurable: true });
  /** @param {unknown} item */
  const convert = (item) => callback && apply(callback, self, [item, index]);

  if (asyncMethod) {
    for await (const item of { [asyncIterator]: () => apply(asyncMethod, items, []) }) add(callback ? await convert(item) : item);
  } else if (method) {
    for (const item of { [iterator]: () => apply(method, items, []) }) add(await (callback ? convert(await item) : item));
  } else {
    while (index < length) add(await (callback ? convert(await items[index]) : items[index]));
  }
  result.length = index;
  return result;
}

Object.assign(Array, {
  /** @param {unknown} items @param {Function} [callback] @param {unknown} [self] */
  fromAsync(items, callback = undefined, self = undefined) {
    return collect(isConstructor(this) ? this : Array, items, callback, self);
  },
});
