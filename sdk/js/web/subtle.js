// crypto.subtle, on the host's cryptography. docs/partners.md lists what it has.
import {
  AES_GCM, algorithmOf, bytesOf, ECDSA, fromHost, hashOf, HMAC, MISMATCH, refuse, required, RSA_PSS, stateOf, unsupported, wholeNumber,
} from "./crypto_algorithms.js";
import { exportKey, generateKey, importKey, randomBytes } from "./crypto_keys.js";
import { native } from "./native.js";

export { CryptoKey } from "./crypto_algorithms.js";

/** @typedef {import("./crypto_algorithms.js").KeyState} KeyState */

const NOTHING = new Uint8Array();
const TAG_BITS = [128, 120, 112, 104, 96, 64, 32];

/** @type {(parameters: unknown, key: unknown, usage: string) => KeyState} */
function use(parameters, key, usage) {
  const algorithm = algorithmOf(parameters), state = stateOf(key);
  if (state.algorithm === algorithm && state.usages.includes(usage)) return state;
  if (!algorithm.usages.includes(usage)) unsupported(`To ${usage} with ${algorithm.name}`);
  return refuse("InvalidAccessError", `This key cannot ${usage} with ${algorithm.name}`);
}

/** The host would hash a key that is longer than a block too, but only up to a limit. @param {KeyState} state */
const hmacKey = ({ bytes, hash }) => (bytes.length > 128 ? new Uint8Array(native.digest(hash?.number, bytes)) : bytes);

/** What the host needs to sign or verify. @param {unknown} parameters @param {KeyState} state @param {unknown} data */
function prepare(parameters, state, data) {
  const hash = state.algorithm === ECDSA ? hashOf(required(parameters, "hash")) : state.hash;
  const saltSize = state.algorithm === RSA_PSS ? wholeNumber(required(parameters, "saltLength")) : 0;
  const input = hash ? new Uint8Array(native.digest(hash.number, bytesOf(data))) : bytesOf(data);
  return { hash: hash?.number ?? 0, saltSize, input };
}

/** @type {(usage: string, parameters: any, key: unknown, data: unknown) => ArrayBuffer} */
function cipher(usage, parameters, key, data) {
  const { bytes } = use(parameters, key, usage);
  const nonce = bytesOf(required(parameters, "iv"));
  const { additionalData = NOTHING, tagLength = 128 } = parameters;
  const bits = wholeNumber(tagLength);
  if (!TAG_BITS.includes(bits)) refuse("OperationError", `${AES_GCM.name} has no tag of ${bits} bits`);
  const seals = usage === "encrypt" || usage === "wrapKey";
  return fromHost(native.aesGcm(seals, bits / 8, bytes, nonce, bytesOf(additionalData), bytesOf(data)));
}

/** @type {Record<string, (...parameters: any[]) => Promise<unknown>>} */
export const subtle = {
  digest: async (hash, data) => native.digest(hashOf(hash).number, bytesOf(data)),

  async sign(parameters, key, data) {
    const state = use(parameters, key, "sign");
    if (state.algorithm === HMAC) return native.hmac(state.hash?.number, hmacKey(state), bytesOf(data));
    const { hash, saltSize, input } = prepare(parameters, state, data);
    return fromHost(native.sign(state.algorithm.scheme, hash, state.bytes, input, saltSize ? randomBytes(saltSize) : NOTHING));
  },

  async verify(parameters, key, signature, data) {
    const state = use(parameters, key, "verify");
    if (state.algorithm === HMAC) return native.verifyHmac(state.hash?.number, hmacKey(state), bytesOf(data), bytesOf(signature));
    const { hash, saltSize, input } = prepare(parameters, state, data);
    const result = native.verify(state.algorithm.scheme, hash, saltSize, state.bytes, input, bytesOf(signature));
    return result >= MISMATCH ? result === 0 : fromHost(result);
  },

  encrypt: async (parameters, key, data) => cipher("encrypt", parameters, key, data),
  decrypt: async (parameters, key, data) => cipher("decrypt", parameters, key, data),

  importKey: async (format, data, parameters, extractable, usages) => importKey(format, data, parameters, extractable, usages),
  generateKey: async (parameters, extractable, usages) => generateKey(parameters, extractable, usages),
  exportKey: async (format, key) => exportKey(format, key),

  async wrapKey(format, key, wrappingKey, wrapping) {
    const exported = exportKey(format, key);
    return cipher("wrapKey", wrapping, wrappingKey, format === "jwk" ? native.encode(JSON.stringify(exported)) : exported);
  },

  async unwrapKey(format, wrapped, wrappingKey, wrapping, parameters, extractable, usages) {
    const exported = cipher("unwrapKey", wrapping, wrappingKey, wrapped);
    return importKey(format, format === "jwk" ? JSON.parse(native.decode(exported)) : exported, parameters, extractable, usages);
  },

  deriveBits: async () => unsupported("Deriving bits"),
  deriveKey: async () => unsupported("Deriving a key"),
};
