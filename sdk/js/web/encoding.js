// Text as bytes: UTF-8, and the percent signs of URLs. Other encodings are @exodus/bytes's.
import { requireLibrary } from "./libraries.js";
import { copyOf, native, unnoted } from "./native.js";

export class TextEncoder {
  encoding = "utf-8";

  encode(text = "") {
    return new Uint8Array(native.encode(String(text)));
  }

  // Only whole characters. One of four bytes is two units of the text.
  encodeInto(text, destination) {
    if (!(destination instanceof Uint8Array)) throw new TypeError("The destination must be a Uint8Array");
    const fitting = this.encode(String(text).slice(0, destination.length)).subarray(0, destination.length);
    const bytes = fitting.subarray(0, fitting.length - unfinished(fitting));
    destination.set(bytes);
    const read = bytes.reduce((sum, byte) => sum + (byte >= 0xf0 ? 2 : byte >> 6 === 2 ? 0 : 1), 0);
    return { read, written: bytes.length };
  }
}

// How many bytes at the end begin a character that they do not finish.
function unfinished(bytes) {
  for (let count = 1; count <= Math.min(3, bytes.length); count++) {
    const byte = bytes[bytes.length - count];
    if (byte < 0x80) break;
    if (byte < 0xc0) continue;
    const isShort = byte >= 0xc2 && byte <= 0xf4 && count < (byte < 0xe0 ? 2 : byte < 0xf0 ? 3 : 4);
    // Bytes that no character begins with are several errors.
    return isShort && native.decode(bytes.slice(-count).buffer).length === 1 ? count : 0;
  }
  return 0;
}

export class TextDecoder {
  encoding = "utf-8";
  #held = [];
  #hasBegun = false;
  #other; // The decoder of any other encoding.

  constructor(label = "utf-8", { fatal = false, ignoreBOM = false } = {}) {
    if (!unnoted(/^[\t\n\f\r ]*(utf-?8|unicode-1-1-utf-8|unicode11utf8|(x-)?unicode20utf8)[\t\n\f\r ]*$/i).test(label)) {
      this.#other = new (requireLibrary("encodings", "TextDecoder with another encoding").TextDecoder)(label, { fatal, ignoreBOM });
      this.encoding = this.#other.encoding;
    }
    Object.assign(this, { fatal: Boolean(fatal), ignoreBOM: Boolean(ignoreBOM) });
  }

  decode(input = new ArrayBuffer(0), { stream = false } = {}) {
    if (this.#other) return this.#other.decode(input, { stream });
    if (!stream && !this.#hasBegun && this.#held.length === 0) return native.decode(copyOf(input), this.fatal, this.ignoreBOM);
    const bytes = new Uint8Array(this.#held.length + input.byteLength);
    bytes.set(this.#held);
    bytes.set(new Uint8Array(copyOf(input)), this.#held.length);
    const end = bytes.length - (stream ? unfinished(bytes) : 0);
    const keepsMark = this.ignoreBOM || this.#hasBegun;
    this.#held = [];
    this.#hasBegun = stream && (this.#hasBegun || end > 0);
    const text = native.decode(bytes.buffer.slice(0, end), this.fatal, keepsMark);
    this.#held = bytes.slice(end);
    return text;
  }
}

export const toHex = (byte) => byte.toString(16).padStart(2, "0");

// `unsafe` is a global pattern that matches runs of characters.
export function percentEncode(text, unsafe) {
  return text.replace(unsafe, (run) =>
    Array.from(new Uint8Array(native.encode(run)), (byte) => `%${toHex(byte).toUpperCase()}`).join(""),
  );
}

export function percentDecode(text) {
  if (!text.includes("%")) return text;
  return text.replace(unnoted(/(%[0-9a-f]{2})+/gi), (run) => {
    const bytes = Uint8Array.from(run.split("%").slice(1), (digits) => parseInt(digits, 16));
    return native.decode(bytes.buffer, false, true);
  });
}
