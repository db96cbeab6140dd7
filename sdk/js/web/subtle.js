// The part of crypto.subtle that checks tokens and signs webhooks: digests, and HMAC with raw keys.
import { copyOf, internal, native } from "./native.js";

const BLOCK_SIZE = 64;
const HASHES = new Map([["SHA-1", native.sha1], ["SHA-256", native.sha256]]);

const nameOf = (algorithm) => (typeof algorithm === "string" ? algorithm : algorithm.name).toUpperCase();

function unsupported(what) {
  throw new DOMException(`${what} is not supported: see docs/javascript.md`, "NotSupportedError");
}

const hashOf = (algorithm) => HASHES.get(nameOf(algorithm)) ?? unsupported(nameOf(algorithm));

function joined(pad, buffer) {
  const bytes = new Uint8Array(BLOCK_SIZE + buffer.byteLength);
  bytes.set(pad);
  bytes.set(new Uint8Array(buffer), BLOCK_SIZE);
  return bytes.buffer;
}

function authenticate(algorithm, key, data, usage) {
  if (nameOf(algorithm) !== "HMAC" || !key.usages.includes(usage)) {
    throw new DOMException(`This key cannot ${usage} with ${nameOf(algorithm)}`, "InvalidAccessError");
  }
  const { hash, inner, outer } = key[internal];
  return hash(joined(outer, hash(joined(inner, copyOf(data)))));
}

export class CryptoKey {
  type = "secret";
  extractable = false;
}

export const subtle = {
  digest: async (algorithm, data) => hashOf(algorithm)(copyOf(data)),

  async importKey(format, secret, algorithm, extractable, usages) {
    if (format !== "raw" || nameOf(algorithm) !== "HMAC") unsupported(`A ${format} ${nameOf(algorithm)} key`);
    if (secret.byteLength === 0) throw new DOMException("A key cannot be empty", "DataError");
    const hash = hashOf(algorithm.hash);
    const length = 8 * secret.byteLength;
    if ((algorithm.length ?? length) !== length) throw new DOMException("The key does not have that length", "DataError");
    const block = new Uint8Array(BLOCK_SIZE);
    block.set(new Uint8Array(secret.byteLength > BLOCK_SIZE ? hash(copyOf(secret)) : copyOf(secret)));
    return Object.assign(new CryptoKey(), {
      algorithm: { name: "HMAC", hash: { name: nameOf(algorithm.hash) }, length },
      extractable: Boolean(extractable),
      usages: [...usages],
      [internal]: { hash, inner: block.map((byte) => byte ^ 0x36), outer: block.map((byte) => byte ^ 0x5c) },
    });
  },

  sign: async (algorithm, key, data) => authenticate(algorithm, key, data, "sign"),

  // It runs the same instructions wherever the two differ.
  async verify(algorithm, key, signature, data) {
    const right = new Uint8Array(authenticate(algorithm, key, data, "verify"));
    const given = new Uint8Array(copyOf(signature));
    return given.length === right.length && right.reduce((bits, byte, at) => bits | (byte ^ given[at]), 0) === 0;
  },
};
