// The same as go/main.go, with Hono, jose and crypto.subtle.
import { Hono } from "hono";
import { importSPKI, jwtVerify } from "jose";
import { transact } from "tercet";

const { ALGORITHM, ISSUER, SECRET } = process.env;
const encoder = new TextEncoder();
const keys = Promise.all([
  importSPKI(`-----BEGIN PUBLIC KEY-----${ISSUER}-----END PUBLIC KEY-----`, ALGORITHM),
  crypto.subtle.importKey("raw", encoder.encode(SECRET), "AES-GCM", false, ["encrypt"]),
  crypto.subtle.importKey("raw", encoder.encode(SECRET), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]),
]);

/** @param {any} context */
async function pay(context) {
  const [issuer, vault, signer] = await keys;
  const token = await jwtVerify(context.req.header("Authorization")?.slice("Bearer ".length), issuer).catch(() => null);
  if (!token) return context.body(null, 401);
  const { order, card } = await context.req.json();

  const iv = crypto.getRandomValues(new Uint8Array(12));
  const text = await crypto.subtle.encrypt({ name: "AES-GCM", iv, additionalData: encoder.encode(token.payload.sub) }, vault, encoder.encode(card));
  const sealed = new Uint8Array(iv.length + text.byteLength);
  sealed.set(iv);
  sealed.set(new Uint8Array(text), iv.length);
  transact((/** @type {any} */ tx) => tx.put(order, sealed));

  const webhook = JSON.stringify({ order, card: sealed.toBase64() });
  const signature = new Uint8Array(await crypto.subtle.sign("HMAC", signer, encoder.encode(webhook)));
  return context.body(webhook, 200, { "Content-Type": "application/json", "Webhook-Signature": signature.toHex() });
}

export default new Hono().post("/pay", pay);
