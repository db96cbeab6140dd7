// The steps of iteration that ECMAScript's built-in functions share.

/** An iterator, with its `next` as that was when it was opened. @typedef {{ iterator: any, next: any }} Source */

export const { apply } = Reflect;

/** @param {unknown} value @returns {any} */
export function checkedObject(value) {
  if (typeof value === "object" ? value === null : typeof value !== "function") throw new TypeError("not an object");
  return value;
}

/** @param {unknown} value @returns {Function} */
export function checkedFunction(value) {
  if (typeof value !== "function") throw new TypeError("not a function");
  return value;
}

/** @type {(owner: any, name: PropertyKey) => Function | undefined} */
export function optionalMethod(owner, name) {
  const method = owner[name];
  return method === undefined || method === null ? undefined : checkedFunction(method);
}

/** @type {(iterator: unknown) => Source} */
export const sourceOf = (iterator) => ({ iterator, next: checkedObject(iterator).next });

/** Takes an iterable or an iterator. @param {unknown} value */
export function sourceOfEither(value) {
  const method = optionalMethod(value, Symbol.iterator);
  return sourceOf(method ? apply(method, value, []) : value);
}

/** @type {(source: Source) => IteratorResult<any>} */
export const step = ({ iterator, next }) => checkedObject(apply(next, iterator, []));

/** @param {unknown} iterator */
export function close(iterator) {
  const method = optionalMethod(iterator, "return");
  return method ? checkedObject(apply(method, iterator, [])) : {};
}

// A loop takes items from these several times as fast if nothing stands in between.
const BUILT_IN_NEXTS = [[].values(), new Map().values(), new Set().values(), (function* () {})()].map(({ next }) => next);

/** For `for...of`, which closes the source just when the standard says. @type {(source: Source) => Iterable<any>} */
export const itemsOf = ({ iterator, next }) => ({
  [Symbol.iterator]: () => (BUILT_IN_NEXTS.includes(next) ? iterator : { next: () => apply(next, iterator, []), return: () => close(iterator) }),
});
