// Randomness, from the guest's secret seed.
import { toHex } from "./encoding.js";
import { native } from "./native.js";
import { subtle } from "./subtle.js";

export const crypto = {
  subtle,

  getRandomValues(array) {
    if (!ArrayBuffer.isView(array) || !array[Symbol.toStringTag].toLowerCase().includes("int")) {
      throw new DOMException("Only an array of integers can be filled", "TypeMismatchError");
    }
    if (array.byteLength > 65536) throw new DOMException("Over 65,536 bytes", "QuotaExceededError");
    const bytes = new Uint8Array(array.byteLength);
    native.fillRandomly(bytes.buffer);
    new Uint8Array(array.buffer, array.byteOffset).set(bytes);
    return array;
  },

  randomUUID() {
    const bytes = crypto.getRandomValues(new Uint8Array(16));
    bytes[6] = (bytes[6] & 0x0f) | 0x40;
    bytes[8] = (bytes[8] & 0x3f) | 0x80;
    const hex = Array.from(bytes, toHex).join("");
    return [[0, 8], [8, 12], [12, 16], [16, 20], [20]].map((ends) => hex.slice(...ends)).join("-");
  },
};
