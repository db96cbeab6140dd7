// An acquirer: it takes merchants' card payments to the issuer. See docs/acquirer.md.
import { transact, type Transaction } from "tercet";

import { cardKey, derive, merchantOf, openCard, sealCard, webhookKey } from "./keys";

const CALL_MS = 8_000;

type State = "charging" | "approved" | "declined" | "blocked";
/** The body of a merchant's request, and of a call to the fraud guest or the issuer. */
type Charge = { order: string; card: string; amount: number };
/** `issuerKey` is the Idempotency-Key of every attempt to charge it. */
type Payment = { merchant: string; order: string; amount: number; sealedCard: string; issuerKey: string };

const idOf = ({ merchant, order }: Pick<Payment, "merchant" | "order">) => `${merchant}/${order}`;
const receipt = ({ order, amount }: Payment, state: State) => ({ order, amount, state });

function isValid(charge: Partial<Charge> | null): charge is Charge {
  const { order, card, amount = 0 } = charge ?? {};
  return typeof order === "string" && /^[^/]{1,64}$/.test(order) && typeof card === "string" && /^\d{12,19}$/.test(card) &&
    Number.isInteger(amount) && amount > 0 && amount < 2 ** 32;
}

/** Posts a charge to a partner, which says 200 or 402. If this throws, it may have acted. */
async function ask(partner: string, charge: Charge, key?: string): Promise<boolean> {
  const headers = { "Content-Type": "application/json", ...(key && { "Idempotency-Key": key }) };
  // A redirect may lead to any page that says 200, which is no approval.
  const { status } = await fetch(partner,
    { method: "POST", headers, body: JSON.stringify(charge), redirect: "manual", signal: AbortSignal.timeout(CALL_MS) });
  if (status !== 200 && status !== 402) throw new Error(`Status ${status}`);
  return status === 200;
}

/** Gives a payment its outcome. The webhook stands or falls with that. */
function book(tx: Transaction, payment: Payment, state: State, signingKey: string): void {
  tx.put(`state/${idOf(payment)}`, state);
  tx.cancelTimer(idOf(payment));
  tx.sendWebhook(process.env.WEBHOOKS_URL + encodeURIComponent(payment.merchant),
    { headers: { "Content-Type": "application/json" }, body: JSON.stringify(receipt(payment, state)), signingKey });
}

/** Sets a payment's timer to 10 s, doubled so many times. */
function planRetry(tx: Transaction, id: string, doublings: number): void {
  tx.setTimer(id, Date.now() + 10_000 * 2 ** doublings, String(doublings));
}

/** Stores a payment before the issuer hears of it, with a timer that will see it through. Says whether it is new. */
async function record(payment: Payment, isTrusted: boolean): Promise<boolean> {
  const id = idOf(payment), signingKey = isTrusted ? "" : await derive(webhookKey(), payment.merchant);
  return transact((tx) => {
    if (tx.get(`state/${id}`)) return false;
    tx.put(`payment/${id}`, JSON.stringify(payment));
    if (isTrusted) {
      tx.put(`state/${id}`, "charging");
      planRetry(tx, id, 0);
    } else {
      book(tx, payment, "blocked", signingKey);
    }
    return true;
  });
}

/** Asks the issuer, and books its verdict. It is safe to repeat. */
async function settle(payment: Payment, card: string): Promise<State> {
  const { merchant, order, amount, issuerKey } = payment;
  try {
    const state = await ask(process.env.ISSUER_URL!, { order, card, amount }, issuerKey) ? "approved" : "declined";
    const signingKey = await derive(webhookKey(), merchant); // A transaction cannot await.
    transact((tx) => {
      if (tx.get(`state/${idOf(payment)}`) === "charging") book(tx, payment, state, signingKey);
    });
    return state;
  } catch (error) {
    console.error(`${idOf(payment)} is left to its timer: ${error}`);
    return "charging";
  }
}

/** Frees the request's Idempotency-Key, so it is only for one that has charged nothing. */
const turnAway = (status: number, reason: string) =>
  new Response(reason, { status, headers: { "Tercet-Nothing-Done": "true", "Retry-After": "1" } });

export default {
  async fetch(request: Request): Promise<Response> {
    if (request.method !== "POST" || new URL(request.url).pathname !== "/payments") return new Response(null, { status: 404 });
    const merchant = await merchantOf(request.headers.get("Authorization")?.replace("Bearer ", "") ?? "");
    if (!merchant) return turnAway(401, "the token is not valid");
    const asked = await request.json().catch(() => null);
    if (!isValid(asked)) return new Response("give an order, a card and an amount", { status: 400 });
    const { order, card, amount } = asked;

    // Tercet gives a call to another guest a key of its own, and carries it out once.
    const isTrusted = await ask(process.env.FRAUD_URL!, { order, card: await derive(cardKey(), card), amount }).catch(() => null);
    if (isTrusted === null) return turnAway(503, "the fraud check failed");

    const sealedCard = await sealCard(card, idOf({ merchant, order }));
    const payment = { merchant, order, amount, sealedCard, issuerKey: crypto.randomUUID() };
    const isNew = await record(payment, isTrusted).catch(() => null);
    if (isNew === null) return turnAway(503, "the payment could not be stored");
    if (!isNew) return new Response("the order has a payment already", { status: 409 });
    return Response.json(receipt(payment, isTrusted ? await settle(payment, card) : "blocked"));
  },

  timer(tx: Transaction, { name, payload }: { name: string; payload: string }): void {
    const payment: Payment = JSON.parse(tx.get(`payment/${name}`)!);
    planRetry(tx, name, Math.min(Number(payload) + 1, 8));
    void openCard(payment.sealedCard, name).then((card) => settle(payment, card));
  },
};
