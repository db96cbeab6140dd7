// Converts keys between the host's form (see sdk/tercet_crypto.h) and JWK, and writes them as DER.
// The host reads DER.
import { fromHost, refuse } from "./crypto_algorithms.js";
import { native } from "./native.js";

/** @typedef {{ kty: string, crv?: string, type: "public" | "private", members: string[] }} Kind */

/** By a key's first byte, less one. @type {Kind[]} */
const KINDS = [
  { kty: "RSA", type: "public", members: ["n", "e"] },
  { kty: "RSA", type: "private", members: ["n", "e", "d", "p", "q", "dp", "dq", "qi"] },
  { kty: "EC", crv: "P-256", type: "public", members: ["x", "y"] },
  { kty: "EC", crv: "P-256", type: "private", members: ["d"] },
  { kty: "OKP", crv: "Ed25519", type: "public", members: ["x"] },
  { kty: "OKP", crv: "Ed25519", type: "private", members: ["d"] },
];

/** @param {Uint8Array} key */
export const kindOf = (key) => KINDS[key[0] - 1];

/** It also checks the key. @param {Uint8Array} key */
export const publicPartOf = (key) => new Uint8Array(fromHost(native.publicKey(key), "DataError"));

/** @param {ArrayLike<number>[]} parts */
function joined(parts) {
  const whole = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

/** @type {(kty: string, type: string, member: (name: string) => Uint8Array) => Uint8Array} */
export function hostKey(kty, type, member) {
  const index = KINDS.findIndex((kind) => kind.kty === kty && kind.type === type);
  /** @type {ArrayLike<number>[]} */
  const parts = [[index + 1]];
  for (const name of KINDS[index].members) {
    const bytes = member(name);
    if (bytes.length > 0xffff) refuse("DataError", `The key's ${name} is too long`);
    parts.push([bytes.length >> 8, bytes.length], bytes);
  }
  return joined(parts);
}

/** @param {Uint8Array} key */
export function membersOf(key) {
  /** @type {Record<string, Uint8Array>} */
  const members = {};
  let at = 1;
  for (const name of kindOf(key).members) {
    members[name] = key.subarray(at + 2, at + 2 + ((key[at] << 8) | key[at + 1]));
    at += 2 + members[name].length;
  }
  return members;
}

/** @param {Uint8Array} number */
export const withoutLeadingZeros = (number) => number.subarray(number.findIndex((byte) => byte !== 0));

/** @param {Uint8Array} bytes */
export const toBase64Url = (bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true });

/** Like Node, it takes either alphabet. @type {(jwk: any, name: string) => Uint8Array} */
export function decodedMember(jwk, name) {
  try {
    return Uint8Array.fromBase64(jwk[name].replaceAll("+", "-").replaceAll("/", "_"), { alphabet: "base64url" });
  } catch {
    return refuse("DataError", `The JWK's ${name} is missing, or is not base64url`);
  }
}

/** @param {any} jwk */
export function fromJwk(jwk) {
  /** @param {string} type */
  const read = (type) => hostKey(jwk.kty, type, (name) => decodedMember(jwk, name));
  const key = read(jwk.d === undefined ? "public" : "private");
  if (jwk.kty !== "RSA" && jwk.crv !== kindOf(key).crv) refuse("DataError", `The JWK's crv is not ${kindOf(key).crv}`);
  const derived = publicPartOf(key);
  if (jwk.kty !== "RSA" && jwk.d !== undefined && toBase64Url(derived) !== toBase64Url(read("public"))) {
    refuse("DataError", "The JWK's public part does not go with its d");
  }
  return key;
}

/** @param {Uint8Array} key */
export function toJwk(key) {
  const { kty, crv } = kindOf(key);
  const members = Object.entries({ ...membersOf(publicPartOf(key)), ...membersOf(key) })
    .map(([name, bytes]) => [name, toBase64Url(crv ? bytes : withoutLeadingZeros(bytes))]);
  return { kty, ...Object.fromEntries(members), ...(crv && { crv }) };
}

const UNCOMPRESSED = 4;

/** @type {(kty: string, point: Uint8Array) => Uint8Array} */
export function fromPoint(kty, point) {
  if (kty === "OKP") return publicPartOf(hostKey(kty, "public", () => point));
  if (point[0] !== UNCOMPRESSED) refuse("DataError", "A point must be uncompressed, as any other is not supported");
  return publicPartOf(hostKey(kty, "public", (name) => (name === "x" ? point.subarray(1, 33) : point.subarray(33))));
}

/** @param {Uint8Array} key */
export function toPoint(key) {
  const { x, y } = membersOf(publicPartOf(key));
  return joined(y ? [[UNCOMPRESSED], x, y] : [x]);
}

const [INTEGER, BITS, OCTETS, NULL, OID, SEQUENCE, EC_PUBLIC_KEY] = [2, 3, 4, 5, 6, 0x30, 0xa1];

/** @type {(tag: number, ...parts: ArrayLike<number>[]) => Uint8Array} */
function element(tag, ...parts) {
  const content = joined(parts), size = content.length;
  return joined([size < 0x80 ? [tag, size] : size < 0x100 ? [tag, 0x81, size] : [tag, 0x82, size >> 8, size], content]);
}

/** @param {ArrayLike<number>} number */
function integer(number) {
  const bytes = withoutLeadingZeros(new Uint8Array(number));
  return element(INTEGER, bytes[0] < 0x80 ? [] : [0], bytes);
}

/** @param {string} kty */
function algorithmIdentifier(kty) {
  /** @param {string} hex */
  const oid = (hex) => element(OID, Uint8Array.fromHex(hex));
  if (kty === "RSA") return element(SEQUENCE, oid("2a864886f70d010101"), element(NULL));
  return kty === "EC" ? element(SEQUENCE, oid("2a8648ce3d0201"), oid("2a8648ce3d030107")) : element(SEQUENCE, oid("2b6570"));
}

/** SPKI for a public key, and PKCS #8 for a private one. @param {Uint8Array} key */
export function toDer(key) {
  const { kty, type } = kindOf(key);
  const members = membersOf(key);
  const integers = Object.values(members).map(integer);
  if (type === "public") {
    const content = kty === "RSA" ? element(SEQUENCE, ...integers) : toPoint(key);
    return element(SEQUENCE, algorithmIdentifier(kty), element(BITS, [0], content));
  }
  let content = element(OCTETS, members.d);
  if (kty === "RSA") content = element(SEQUENCE, integer([0]), ...integers);
  if (kty === "EC") content = element(SEQUENCE, integer([1]), content, element(EC_PUBLIC_KEY, element(BITS, [0], toPoint(key))));
  return element(SEQUENCE, integer([0]), algorithmIdentifier(kty), element(OCTETS, content));
}
