// The functions of ../native, which the program itself is not meant to see.
export const native = globalThis.tercetNative;
delete globalThis.tercetNative;

// Each pattern of this runtime passes through it, or a match would overwrite the program's RegExp.$1.
// It returns the pattern. A copy, such as `split` makes, is noted again.
export const { unnoted } = RegExp;
delete RegExp.unnoted;

// Parts of an object that only this runtime's other files reach for.
export const internal = Symbol("internal");

// The bytes of an ArrayBuffer or of a view, copied.
export function copyOf(bytes) {
  if (bytes instanceof ArrayBuffer || bytes instanceof SharedArrayBuffer) return bytes.slice(0);
  return bytes.buffer.slice(bytes.byteOffset, bytes.byteOffset + bytes.byteLength);
}

export const isBytes = (value) => value instanceof ArrayBuffer || ArrayBuffer.isView(value);

const REFUSALS = {
  "-2": "its status is not from 200 to 599, or allows no body",
  "-3": "a header is malformed, or is not for a guest to set",
  "-4": "it has over 16 MiB of body or 16 KiB of headers",
  "-5": "its method or URL is not valid",
  "-6": "too many calls are still unanswered",
  "-8": "the store is full. Delete some keys, or raise --data-mib",
};

export const BAD_HEADERS = -3;

// `code` is a tercet_error.
export function refusal(what, code) {
  return new TypeError(`Tercet refused the ${what}: ${REFUSALS[code] ?? "it is no longer open"}`);
}

// An iterator of the web's is no generator: leaving a loop over it does not end it.
export function giveWebIterators({ name, prototype }) {
  const shared = { __proto__: Iterator.prototype, next: prototype.entries.prototype.next };
  Object.defineProperty(shared, Symbol.toStringTag, { value: `${name} Iterator`, configurable: true });
  prototype.entries.prototype = prototype.keys.prototype = prototype.values.prototype = shared;
}
