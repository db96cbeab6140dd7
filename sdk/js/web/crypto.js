// Randomness, from the guest's secret seed.
import { randomBytes } from "./crypto_keys.js";
import { native } from "./native.js";
import { subtle } from "./subtle.js";

// QuickJS's own generator is in memory, so it would repeat itself after a restore.
const words = new Uint32Array(2), { buffer } = words;
Math.random = {
  random() {
    native.fillRandomly(buffer);
    return ((words[0] >>> 11) * 2 ** 32 + words[1]) / 2 ** 53;
  },
}.random;

export const crypto = {
  subtle,

  getRandomValues(array) {
    if (!ArrayBuffer.isView(array) || !array[Symbol.toStringTag].toLowerCase().includes("int")) {
      throw new DOMException("Only an array of integers can be filled", "TypeMismatchError");
    }
    if (array.byteLength > 65536) throw new DOMException("Over 65,536 bytes", "QuotaExceededError");
    new Uint8Array(array.buffer, array.byteOffset).set(randomBytes(array.byteLength));
    return array;
  },

  randomUUID() {
    const bytes = randomBytes(16);
    bytes[6] = (bytes[6] & 0x0f) | 0x40;
    bytes[8] = (bytes[8] & 0x3f) | 0x80;
    const hex = bytes.toHex();
    return `${hex.slice(0, 8)}-${hex.slice(8, 12)}-${hex.slice(12, 16)}-${hex.slice(16, 20)}-${hex.slice(20)}`;
  },
};
