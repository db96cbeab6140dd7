// structuredClone, for the types that this runtime has.
import { cloneIfBlob } from "./forms.js";
import { isStream } from "./libraries.js";
import { CryptoKey } from "./subtle.js";

const ERRORS = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];
const BOXES = [BigInt, Boolean, Number, String];
const OPAQUE = [FinalizationRegistry, Iterator, Promise, SharedArrayBuffer, Symbol, WeakMap, WeakRef, WeakSet];

function refuse(what) {
  throw new DOMException(`${what} could not be cloned`, "DataCloneError");
}

function define(owner, name, value, enumerable) {
  Object.defineProperty(owner, name, { value, enumerable, writable: true, configurable: true });
}

// For an object through which no cycle can lead. Otherwise it gives undefined.
function copyWhole(value, clone) {
  if (value instanceof Date) return new Date(value.getTime());
  if (value instanceof RegExp) return new RegExp(value.source, value.flags);
  if (value instanceof ArrayBuffer) return value.resizable || value.detached ? refuse("A resizable or detached buffer") : value.slice(0);
  if (ArrayBuffer.isView(value)) {
    const View = globalThis[value[Symbol.toStringTag]];
    return new View(clone(value.buffer), value.byteOffset, value.length ?? value.byteLength);
  }
  if (value instanceof CryptoKey) return Object.assign(new CryptoKey(), value);
  if (value instanceof DOMException) return new DOMException(value.message, value.name);
  if (BOXES.some((Box) => value instanceof Box)) return Object(value.valueOf());
  if (isStream(value) || OPAQUE.some((Type) => value instanceof Type)) refuse(`A ${value[Symbol.toStringTag]}`);
  return cloneIfBlob(value);
}

export function structuredClone(original, options) {
  const transferred = [...(options?.transfer ?? [])];
  const isTransferable = (buffer, at) => buffer instanceof ArrayBuffer && !buffer.detached && transferred.indexOf(buffer) === at;
  if (!transferred.every(isTransferable)) refuse("What is to be transferred");
  const copies = new Map();

  function clone(value) {
    if (typeof value === "function" || typeof value === "symbol") refuse(`A ${typeof value}`);
    if (typeof value !== "object" || value === null) return value;
    if (copies.has(value)) return copies.get(value);
    // A copy is remembered before it is filled, since what it holds may lead back to it.
    const remember = (copy) => (copies.set(value, copy), copy);

    let copy = copyWhole(value, clone);
    if (copy) return remember(copy);
    if (value instanceof Map) {
      copy = remember(new Map());
      for (const [key, item] of [...value]) copy.set(clone(key), clone(item));
    } else if (value instanceof Set) {
      copy = remember(new Set());
      for (const item of [...value]) copy.add(clone(item));
    } else if (value instanceof Error) {
      copy = remember(new (ERRORS.find(({ name }) => name === value.name) ?? Error)());
      for (const name of ["message", "stack", "cause"]) {
        if (Object.hasOwn(value, name)) define(copy, name, clone(value[name]), false);
      }
    } else {
      copy = remember(Array.isArray(value) ? new Array(value.length) : {});
      for (const name of Object.keys(value)) define(copy, name, clone(value[name]), true);
    }
    return copy;
  }
  const result = clone(original);
  for (const buffer of transferred) buffer.transfer(0);
  return result;
}
