// The algorithms of crypto.subtle, its keys, and how its arguments are read.
// The numbers are those of sdk/tercet_crypto.h.
import { internal } from "./native.js";

/**
 * @typedef {{ name: string, number: number, blockBits: number }} Hash
 * @typedef {{ name: string, usages: string[], kty: string, scheme?: number, jose?: string }} Algorithm
 *
 * @typedef {object} KeyState
 * @property {"secret" | "public" | "private"} type
 * @property {Algorithm} algorithm
 * @property {Hash} [hash]
 * @property {Uint8Array} bytes A secret as it is, and any other key in the host's form.
 * @property {boolean} extractable
 * @property {string[]} usages
 */

export const MISMATCH = -1;
const SIGNING = ["sign", "verify"];

/** @type {<T extends { name: string }>(list: T[]) => Map<string, T>} */
const byName = (list) => new Map(list.flatMap((each) => [[each.name, each], [each.name.toLowerCase(), each]]));

/** @type {Map<string, Hash>} */
const HASHES = byName([
  { name: "SHA-1", number: 1, blockBits: 512 },
  { name: "SHA-256", number: 256, blockBits: 512 },
  { name: "SHA-384", number: 384, blockBits: 1024 },
  { name: "SHA-512", number: 512, blockBits: 1024 },
]);

/** @type {Algorithm[]} */
const ALL = [
  { name: "HMAC", usages: SIGNING, kty: "oct", jose: "HS" },
  { name: "AES-GCM", usages: ["encrypt", "decrypt", "wrapKey", "unwrapKey"], kty: "oct" },
  { name: "RSA-PSS", usages: SIGNING, kty: "RSA", scheme: 2, jose: "PS" },
  { name: "ECDSA", usages: SIGNING, kty: "EC", scheme: 3 },
  { name: "Ed25519", usages: SIGNING, kty: "OKP", scheme: 4 },
  { name: "RSASSA-PKCS1-v1_5", usages: SIGNING, kty: "RSA", scheme: 1, jose: "RS" },
];
export const [HMAC, AES_GCM, RSA_PSS, ECDSA, ED25519] = ALL;
const ALGORITHMS = byName(ALL);

/**
 * @param {string} name
 * @param {string} message
 * @returns {never}
 */
export function refuse(name, message) {
  throw new DOMException(message, name);
}

/** @param {string} what */
export const unsupported = (what) => refuse("NotSupportedError", `${what} is not supported: see docs/partners.md#cryptography`);

/** @type {(parameters: any, name: string) => any} */
export function required(parameters, name) {
  const value = parameters?.[name];
  if (value === undefined || typeof parameters === "string") throw new TypeError(`The algorithm needs a ${name}`);
  return value;
}

/** @type {<T>(table: Map<string, T>, given: any) => T} */
function lookUp(table, given) {
  const name = typeof given === "string" ? given : `${required(given, "name")}`;
  return table.get(name) ?? table.get(name.toLowerCase()) ?? unsupported(name);
}

/** @param {unknown} given */
export const hashOf = (given) => lookUp(HASHES, given);
/** @param {unknown} given */
export const algorithmOf = (given) => lookUp(ALGORITHMS, given);

/** @param {unknown} value */
export function wholeNumber(value) {
  const number = Math.trunc(+(/** @type {number} */ (value)));
  if (!(number >= 0 && number < 2 ** 31)) throw new TypeError(`${value} is out of range`);
  return number;
}

/** A view, and no copy. @type {(data: unknown) => Uint8Array} */
export function bytesOf(data) {
  if (data instanceof Uint8Array) return data;
  if (data instanceof ArrayBuffer) return new Uint8Array(data);
  if (ArrayBuffer.isView(data)) return new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
  throw new TypeError("Bytes must be an ArrayBuffer, a typed array or a DataView");
}

/** @type {Record<number, string>} */
const REASONS = {
  "-1": "The text, its tag, or the key is wrong",
  "-2": "The key is malformed, or its size is not supported",
  "-3": "An IV or a salt of that size is not supported",
  "-4": "An input of that size is not supported",
};

/** @type {(result: ArrayBuffer | number, errorName?: string) => ArrayBuffer} */
export const fromHost = (result, errorName = "OperationError") =>
  typeof result === "number" ? refuse(errorName, REASONS[result]) : result;

/** @type {(key: any) => KeyState & { shown: { algorithm: object, usages: string[] } }} */
export function stateOf(key) {
  if (!(key instanceof CryptoKey && internal in key)) throw new TypeError("A key must be a CryptoKey");
  return /** @type {any} */ (key)[internal];
}

export class CryptoKey {
  get type() { return stateOf(this).type; }
  get extractable() { return stateOf(this).extractable; }
  get algorithm() { return stateOf(this).shown.algorithm; }
  get usages() { return stateOf(this).shown.usages; }
}

/**
 * A program may change what is shown of a key, and that changes nothing else.
 * @type {(state: KeyState, details: object) => CryptoKey}
 */
export function newKey(state, details) {
  const algorithm = { name: state.algorithm.name, ...details, ...(state.hash && { hash: { name: state.hash.name } }) };
  return Object.assign(new CryptoKey(), { [internal]: { ...state, shown: { algorithm, usages: [...state.usages] } } });
}
