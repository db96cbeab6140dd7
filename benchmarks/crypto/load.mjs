// Sends payments at a fixed rate, each with a token of its own, and checks every reply.
// Usage: node load.mjs URL ALGORITHM PRIVATE_KEY SECRET RATE SECONDS
import { createDecipheriv, createHmac, createPrivateKey, randomInt, randomUUID, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

const WARM_UP_SECONDS = 2;
const [url, alg, keyFile, secret, ...numbers] = process.argv.slice(2);
const [rate, seconds] = numbers.map(Number);
const key = createPrivateKey(readFileSync(keyFile));
const agent = new http.Agent({ keepAlive: true, maxSockets: 1000 });

/** @param {object} value */
const part = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");

// A few merchants send most payments, and one token in a hundred is forged.
function newPayment() {
  const merchant = `merchant-${Math.floor(1000 ** Math.random())}`, isForged = randomInt(100) === 0;
  const now = Math.floor(Date.now() / 1000);
  const text = `${part({ alg, typ: "JWT" })}.${part({ sub: merchant, aud: "payments", iat: now, exp: now + 3600, jti: randomUUID() })}`;
  const signature = sign("sha256", Buffer.from(isForged ? "" : text), { key, dsaEncoding: "ieee-p1363" });
  return { merchant, isForged, token: `${text}.${signature.toString("base64url")}`, order: randomUUID(), card: `4242${randomInt(1e11, 1e12)}` };
}

/**
 * @typedef {ReturnType<typeof newPayment>} Payment
 * @typedef {{ status?: number, signature: unknown, body: string, took: number }} Reply
 */

/** @type {(payment: Payment, due: number) => Promise<Reply>} */
const send = ({ token, order, card }, due) => new Promise((resolve, reject) => {
  const headers = { Authorization: `Bearer ${token}`, "Idempotency-Key": order };
  http.request(`${url}/pay`, { method: "POST", agent, headers }, (response) => {
    let body = "";
    response.on("data", (chunk) => (body += chunk)).on("end", () =>
      resolve({ status: response.statusCode, signature: response.headers["webhook-signature"], body, took: performance.now() - due }));
  }).on("error", reject).end(JSON.stringify({ order, card, amount: 1999, currency: "EUR" }));
});

/** @type {(payment: Payment, reply: Reply) => boolean} */
function isRight(payment, { status, signature, body }) {
  if (payment.isForged || status !== 200) return payment.isForged && status === 401;
  const { order, card } = JSON.parse(body), sealed = Buffer.from(card, "base64");
  const opener = createDecipheriv("aes-256-gcm", secret, sealed.subarray(0, 12));
  opener.setAAD(Buffer.from(payment.merchant)).setAuthTag(sealed.subarray(-16));
  return order === payment.order && `${opener.update(sealed.subarray(12, -16))}${opener.final()}` === payment.card &&
    signature === createHmac("sha256", secret).update(body).digest("hex");
}

const payments = Array.from({ length: rate * (WARM_UP_SECONDS + seconds) }, newPayment);
const pending = [], start = performance.now();
for (const [number, payment] of payments.entries()) {
  const due = start + (1000 * number) / rate;
  if (due > performance.now()) await sleep(due - performance.now());
  pending.push(send(payment, due));
}
const replies = await Promise.all(pending);
const refused = replies.filter(({ status }) => status === 503 || status === 504);
const wrong = replies.filter((reply, number) => !isRight(payments[number], reply)).length - refused.length;
const times = replies.slice(rate * WARM_UP_SECONDS).map(({ took }) => took).sort((one, other) => one - other);
const [p50, p99] = [0.5, 0.99].map((share) => times[Math.floor(share * times.length)].toFixed(0));
console.log(`${replies.length - refused.length} answered, ${refused.length} refused, ${wrong} wrong; p50 ${p50} ms, p99 ${p99} ms`);
process.exit(wrong ? 1 : 0);
