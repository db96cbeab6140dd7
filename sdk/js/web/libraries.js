// The parts of the runtime that are loaded on first use, so that a program that does not use one
// pays nothing for it. ../libraries.mjs makes them, in this order.
import { native } from "./native.js";

const [STREAMS, URLS, INTL] = [1, 2, 3];

/** @type {any[]} */
const loaded = [];
/** @param {number} number */
const load = (number) => (loaded[number] ??= native.loadLibrary(number));

export const streamLibrary = () => load(STREAMS);
export const urlLibrary = () => load(URLS);
/** Undefined if it was not linked. */
export const intlLibrary = () => load(INTL);

/** @param {unknown} value */
export const isStream = (value) => STREAMS in loaded && value instanceof loaded[STREAMS].ReadableStream;

/** Each global becomes an ordinary one once it is read or set. @type {(library: () => any, names: string[]) => void} */
export function defineLazyGlobals(library, names) {
  for (const name of names) {
    /** @param {unknown} value */
    const set = (value) => {
      Object.defineProperty(globalThis, name, { value, writable: true, configurable: true });
      return value;
    };
    Object.defineProperty(globalThis, name, { get: () => set(library()?.[name]), set, configurable: true });
  }
}
