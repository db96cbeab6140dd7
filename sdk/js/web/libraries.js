// The parts of the runtime that are loaded on first use, so that a program that does not use one
// pays nothing for it. ../libraries.mjs makes them.
import { LIBRARY_NAMES } from "./library_names.mjs";
import { native } from "./native.js";

/** @typedef {typeof LIBRARY_NAMES[number]} LibraryName */

/** @type {Record<string, any>} */
const loaded = Object.create(null);

/** Undefined if it was not linked, or is being loaded. @param {LibraryName} name */
export function loadLibrary(name) {
  if (name in loaded) return loaded[name];
  // The package of encodings begins by trying which of them TextDecoder has.
  loaded[name] = undefined;
  try {
    return (loaded[name] = native.loadLibrary(1 + LIBRARY_NAMES.indexOf(name)));
  } catch (error) {
    delete loaded[name];
    throw error;
  }
}

/** @param {LibraryName} name @param {string} mention */
export function requireLibrary(name, mention) {
  const library = loadLibrary(name);
  if (!library) throw new RangeError(`The library "${name}" was not linked, since the program's source does not mention ${mention}`);
  return library;
}

export const streamLibrary = () => loadLibrary("streams");
export const urlLibrary = () => loadLibrary("urls");

/** @param {unknown} value */
export const isStream = (value) => loaded.streams !== undefined && value instanceof loaded.streams.ReadableStream;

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
