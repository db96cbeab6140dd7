// How crypto.subtle imports, makes and exports keys.
import {
  AES_GCM, algorithmOf, bytesOf, ECDSA, ED25519, fromHost, hashOf, HMAC, newKey, refuse, required, stateOf, unsupported, wholeNumber,
} from "./crypto_algorithms.js";
import {
  decodedMember, fromJwk, fromPoint, hostKey, kindOf, membersOf, publicPartOf, toBase64Url, toDer, toJwk, toPoint, withoutLeadingZeros,
} from "./crypto_formats.js";
import { native } from "./native.js";

/**
 * All of a key that its caller chooses.
 * @typedef {Omit<import("./crypto_algorithms.js").KeyState, "type" | "bytes">} Terms
 */

const FORMATS = ["raw", "spki", "pkcs8", "jwk"];
const USAGES = ["encrypt", "decrypt", "sign", "verify", "deriveKey", "deriveBits", "wrapKey", "unwrapKey"];
const [HOST_SPKI, HOST_PKCS8] = [1, 2];

/** @param {number} size */
export function randomBytes(size) {
  if (size > 65536) refuse("OperationError", "A key or a salt of that size is not supported");
  const bytes = new Uint8Array(size);
  native.fillRandomly(bytes.buffer);
  return bytes;
}

/** @type {(value: string, choices: string[]) => void} */
function checkChoice(value, choices) {
  if (!choices.includes(value)) throw new TypeError(`"${value}" is none of ${choices.join(", ")}`);
}

/** @type {(parameters: any, extractable: unknown, usages: Iterable<string>) => Terms} */
function termsOf(parameters, extractable, usages) {
  const distinct = [...new Set([...usages])];
  for (const usage of distinct) checkChoice(usage, USAGES);
  const algorithm = algorithmOf(parameters);
  const hash = algorithm.jose ? hashOf(required(parameters, "hash")) : undefined;
  if (algorithm === ECDSA && required(parameters, "namedCurve") !== "P-256") unsupported(`The curve ${parameters.namedCurve}`);
  checkUsages(distinct, algorithm.usages);
  return { algorithm, hash, extractable: Boolean(extractable), usages: distinct };
}

/** @type {(usages: string[], allowed: string[]) => void} */
function checkUsages(usages, allowed) {
  for (const usage of usages) if (!allowed.includes(usage)) refuse("SyntaxError", `Such a key cannot ${usage}`);
}

/** @type {(terms: Terms, bytes: Uint8Array) => object} */
function detailsOf({ algorithm }, bytes) {
  if (algorithm.kty === "oct") return { length: 8 * bytes.length };
  if (algorithm.kty !== "RSA") return algorithm === ECDSA ? { namedCurve: "P-256" } : {};
  const members = membersOf(bytes), modulus = withoutLeadingZeros(members.n);
  return { modulusLength: 8 * modulus.length + 24 - Math.clz32(modulus[0]), publicExponent: withoutLeadingZeros(members.e).slice() };
}

/** @param {Terms} terms @param {Uint8Array} bytes */
function keyOf(terms, bytes) {
  const type = terms.algorithm.kty === "oct" ? "secret" : kindOf(bytes).type;
  if (type !== "public" && terms.usages.length === 0) refuse("SyntaxError", `A ${type} key needs a usage`);
  return newKey({ ...terms, type, bytes }, detailsOf(terms, bytes));
}

/** What a JWK's `alg` may be. @type {(terms: Terms, bytes: Uint8Array) => string[]} */
function joseNames({ algorithm, hash }, bytes) {
  if (hash) return [`${algorithm.jose}${hash.number}`];
  if (algorithm === AES_GCM) return [`A${8 * bytes.length}GCM`];
  return algorithm === ECDSA ? ["ES256"] : ["Ed25519", "EdDSA"];
}

/** @type {(jwk: any, terms: Terms) => Uint8Array} */
function readJwk(jwk, terms) {
  const { algorithm, extractable, usages } = terms;
  /** @type {(name: string, isRight: (value: any) => boolean) => void} */
  const check = (name, isRight) => {
    if (jwk[name] !== undefined && !isRight(jwk[name])) refuse("DataError", `The JWK's ${name} does not allow this`);
  };
  if (jwk.kty !== algorithm.kty) refuse("DataError", `The JWK's kty is not ${algorithm.kty}`);
  check("use", (use) => usages.length === 0 || use === (algorithm === AES_GCM ? "enc" : "sig"));
  check("key_ops", (ops) => Array.isArray(ops) && new Set(ops).size === ops.length && usages.every((usage) => ops.includes(usage)));
  check("ext", (ext) => ext || !extractable);
  const bytes = algorithm.kty === "oct" ? decodedMember(jwk, "k") : fromJwk(jwk);
  check("alg", (alg) => joseNames(terms, bytes).includes(alg));
  return bytes;
}

/** @type {(format: string, data: any, parameters: any, terms: Terms) => Uint8Array} */
function readSecret(format, data, parameters, terms) {
  if (format !== "raw" && format !== "jwk") unsupported(`A secret in ${format}`);
  const bytes = format === "raw" ? new Uint8Array(bytesOf(data)) : readJwk(data, terms);
  const bits = 8 * bytes.length;
  const fits = terms.algorithm === HMAC
    ? bits > 0 && (parameters.length === undefined || wholeNumber(parameters.length) === bits)
    : [128, 192, 256].includes(bits);
  return fits ? bytes : refuse("DataError", `This key cannot have ${bits} bits`);
}

/** @type {(format: string, data: any, terms: Terms) => Uint8Array} */
function readAsymmetric(format, data, terms) {
  const { kty, name } = terms.algorithm;
  checkUsages(terms.usages, [format === "pkcs8" || (format === "jwk" && data.d !== undefined) ? "sign" : "verify"]);
  if (format === "jwk") return readJwk(data, terms);
  if (format === "raw") return kty === "RSA" ? unsupported("A raw RSA key") : fromPoint(kty, bytesOf(data));
  const key = new Uint8Array(fromHost(native.readKey(format === "spki" ? HOST_SPKI : HOST_PKCS8, bytesOf(data)), "DataError"));
  return kindOf(key).kty === kty ? key : refuse("DataError", `That key is not for ${name}`);
}

/** @type {(format: string, data: any, parameters: any, extractable: unknown, usages: Iterable<string>) => object} */
export function importKey(format, data, parameters, extractable, usages) {
  checkChoice(format, FORMATS);
  const terms = termsOf(parameters, extractable, usages);
  return keyOf(terms, terms.algorithm.kty === "oct" ? readSecret(format, data, parameters, terms) : readAsymmetric(format, data, terms));
}

/** @type {(parameters: any, extractable: unknown, usages: Iterable<string>) => object} */
export function generateKey(parameters, extractable, usages) {
  const terms = termsOf(parameters, extractable, usages);
  const { algorithm, hash } = terms;
  if (algorithm.kty === "oct") {
    const bits = hash && parameters.length === undefined ? hash.blockBits : wholeNumber(required(parameters, "length"));
    const fits = hash ? bits > 0 && bits % 8 === 0 : [128, 192, 256].includes(bits);
    return fits ? keyOf(terms, randomBytes(bits / 8)) : refuse("OperationError", `A key of ${bits} bits is not supported`);
  }
  if (algorithm !== ECDSA && algorithm !== ED25519) unsupported("Making an RSA key");
  // One number in four billion is too large for P-256.
  let key;
  do key = hostKey(algorithm.kty, "private", () => randomBytes(32));
  while (typeof native.publicKey(key) === "number");
  /** @param {string} wanted */
  const only = (wanted) => terms.usages.filter((usage) => usage === wanted);
  return {
    publicKey: keyOf({ ...terms, usages: only("verify"), extractable: true }, publicPartOf(key)),
    privateKey: keyOf({ ...terms, usages: only("sign") }, key),
  };
}

/** @type {(format: string, key: unknown) => any} */
export function exportKey(format, key) {
  checkChoice(format, FORMATS);
  const state = stateOf(key), { algorithm, bytes, type } = state;
  if (!state.extractable) refuse("InvalidAccessError", "The key is not extractable");
  if (format === "jwk") {
    return {
      key_ops: [...state.usages],
      ext: true,
      ...(type === "secret" ? { kty: "oct", k: toBase64Url(bytes) } : toJwk(bytes)),
      ...(algorithm !== ECDSA && { alg: joseNames(state, bytes)[0] }),
    };
  }
  if (format === "raw" && type === "secret") return bytes.slice().buffer;
  if (format === "raw" && type === "public" && algorithm.kty !== "RSA") return toPoint(bytes).buffer;
  if ((format === "spki" && type === "public") || (format === "pkcs8" && type === "private")) return toDer(bytes).buffer;
  return refuse("InvalidAccessError", `A ${type} ${algorithm.name} key has no ${format} form`);
}
