// Uses of crypto.subtle whose results must be the same in a guest and in Node. Each takes the keys of samples.js.
const { subtle } = crypto;
const text = (string) => new TextEncoder().encode(string);
const hex = (buffer) => Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");
const bytes = (digits) => Uint8Array.from(digits.match(/../g), (pair) => parseInt(pair, 16));

function shown(value) {
  if (value instanceof ArrayBuffer) return hex(value);
  if (value instanceof CryptoKey) return [value.type, value.extractable, value.algorithm, value.usages, JSON.stringify(value)];
  return value.publicKey ? [value.publicKey, value.privateKey].map(shown) : value;
}
// Node 20 misspells one name.
const nameOf = (error) => error.name.replace("InvalidAccessException", "InvalidAccessError");
const outcomes = (promises) => Promise.all(promises.map((promise) => promise.then(shown, nameOf)));

const ALGORITHMS = {
  RS256: { name: "rsassa-pkcs1-v1_5", hash: "SHA-256" },
  PS256: { name: "RSA-PSS", hash: { name: "sha-256" }, saltLength: 32 },
  ES256: { name: "ECDSA", hash: "SHA-256", namedCurve: "P-256" },
  EdDSA: "Ed25519",
};

async function signatures(alg, keys) {
  const algorithm = ALGORITHMS[alg], sample = keys[alg], message = text("pay");
  const signer = await subtle.importKey("pkcs8", bytes(sample.pkcs8), algorithm, true, ["sign"]);
  const verifier = await subtle.importKey("spki", bytes(sample.spki), algorithm, true, ["verify"]);
  const [secret, open] = [await subtle.exportKey("jwk", signer), await subtle.exportKey("jwk", verifier)];
  // Releases of Node differ in whether they name it.
  if (alg === "EdDSA") for (const jwk of [secret, open]) delete jwk.alg;
  const imported = (changes, usages = ["verify"]) => subtle.importKey("jwk", { ...open, ...changes }, algorithm, true, usages);
  return [secret, open, shown(signer), await outcomes([
    subtle.verify(algorithm, structuredClone(verifier), bytes(sample.signature), message),
    subtle.verify(algorithm, verifier, bytes(sample.signature), text("pax")),
    subtle.verify(algorithm, verifier, new Uint8Array(), message),
    subtle.verify(algorithm, verifier, await subtle.sign(algorithm, signer, message), message),
    ...(alg === "ES256" ? [] : [subtle.sign(alg === "PS256" ? { ...algorithm, saltLength: 0 } : algorithm, signer, message)]),
    subtle.exportKey("pkcs8", await imported(secret, ["sign"])),
    subtle.exportKey("spki", await imported()),
    subtle.exportKey("raw", verifier).then((raw) => subtle.importKey("raw", raw, algorithm, true, [])).then((key) => subtle.exportKey("spki", key)),
    subtle.exportKey("spki", signer),
    subtle.sign(algorithm, verifier, message),
    subtle.sign("HMAC", signer, message),
    subtle.sign(algorithm, signer, "pay"),
    subtle.sign(algorithm, {}, message),
    subtle.importKey("spki", bytes(sample.spki).subarray(1), algorithm, true, ["verify"]),
    subtle.importKey("spki", bytes(keys[alg === "ES256" ? "RS256" : "ES256"].spki), algorithm, true, ["verify"]),
    subtle.importKey("pkcs8", bytes(sample.pkcs8), algorithm, true, []),
    imported({ key_ops: undefined }, ["sign"]), imported({}, ["fly"]), imported({ kty: "oct" }), imported({ use: "enc" }), imported({ ext: false }),
    imported({ key_ops: ["sign"] }),
    ...(alg[0] === "E" ? [subtle.generateKey(algorithm, false, ["sign", "verify"]), subtle.generateKey(algorithm, false, ["verify"])] : []),
  ])];
}

export const cases = {
  ...Object.fromEntries(Object.keys(ALGORITHMS).map((alg) => [alg, (keys) => signatures(alg, keys)])),

  async hashes() {
    const results = [];
    for (const hash of ["SHA-1", "SHA-256", "SHA-384", "SHA-512"]) {
      const secret = text("secret".repeat(30)), large = new Uint8Array(1_200_000).fill(7);
      const key = await subtle.importKey("raw", secret, { name: "HMAC", hash }, true, ["sign", "verify"]);
      secret.fill(0);
      const tag = await subtle.sign("HMAC", key, large);
      results.push(hex(tag), await outcomes([
        subtle.digest(hash, new ArrayBuffer(0)), subtle.digest(hash, new DataView(large.buffer, 3, 300_000)),
        subtle.verify("hmac", key, tag, large), subtle.verify("HMAC", key, tag.slice(0, 16), large), subtle.verify("HMAC", key, tag, secret),
        subtle.exportKey("jwk", key), subtle.generateKey({ name: "HMAC", hash }, false, ["sign"]),
      ]));
    }
    return [results, await outcomes([
      subtle.digest("MD5", text("")), subtle.digest({}, text("")), subtle.importKey("raw", text("k"), "HMAC", true, ["sign"]),
      subtle.importKey("raw", text(""), { name: "HMAC", hash: "SHA-1" }, true, ["sign"]),
    ])];
  },

  async aes() {
    const results = [];
    for (const size of [16, 24, 32]) {
      const key = await subtle.importKey("raw", text("k".repeat(size)), "AES-GCM", size > 16, ["encrypt", "decrypt", "wrapKey", "unwrapKey"]);
      const mode = { name: "AES-GCM", iv: text("n".repeat(size - 4)), additionalData: text("order"), tagLength: 4 * size };
      const sealed = await subtle.encrypt(mode, key, text("card"));
      results.push(shown(key), hex(sealed), await outcomes([
        subtle.decrypt(mode, key, sealed), subtle.decrypt({ ...mode, additionalData: undefined }, key, sealed),
        subtle.decrypt(mode, key, sealed.slice(0, 3)), subtle.encrypt({ name: "AES-GCM", iv: mode.iv }, key, text("")),
        subtle.encrypt({ ...mode, tagLength: 40 }, key, sealed), subtle.encrypt({ ...mode, iv: text("") }, key, sealed),
        subtle.encrypt("AES-GCM", key, sealed), subtle.exportKey("jwk", key), subtle.wrapKey("raw", key, key, mode),
        subtle.wrapKey("jwk", key, key, mode).then((wrapped) => subtle.unwrapKey("jwk", wrapped, key, mode, "AES-GCM", true, ["decrypt"])),
        subtle.generateKey({ name: "AES-GCM", length: 8 * size }, true, ["encrypt"]),
        subtle.generateKey({ name: "AES-GCM", length: size }, true, ["encrypt"]),
        subtle.importKey("raw", sealed.slice(0, 5), "AES-GCM", true, ["encrypt"]),
      ]));
    }
    return results;
  },
};
