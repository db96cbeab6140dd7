// Payments that no crash or upgrade can lose or double. See docs/partners.md.
import { transact } from "tercet";

/** Nothing was charged, so these headers let the client use its Idempotency-Key again. @param {string} reason */
const turnAway = (reason) => new Response(reason, { status: 503, headers: { "Retry-After": "1", "Tercet-Nothing-Done": "true" } });

/**
 * Serves POST /payments/ORDER, whose body goes to the bank.
 * @param {string} order @param {Request} request @param {Record<string, string>} env
 */
export async function pay(order, request, env) {
  const body = await request.text();
  if (!/^[\w-]{1,64}$/.test(order)) return new Response("An order has 1 to 64 letters, digits, _ or -", { status: 400 });
  if (!env.BANK_URL) return turnAway("Set BANK_URL and allow-call in tercet.toml");

  try {
    // The payment and its call are committed together, or not at all.
    const known = transact((tx) => {
      const first = tx.get(`payment/${order}`);
      if (first !== undefined) return first;
      tx.put(`payment/${order}`, body);
      tx.call(order, env.BANK_URL, { headers: { "Content-Type": "application/json" }, body });
      return body;
    });
    if (known !== body) return new Response("The order has another payment", { status: 409 });
  } catch (error) {
    return turnAway(String(error));
  }

  // Tercet keeps the client waiting, and replies with what book() puts under these keys.
  const headers = { "Tercet-Await": `outcome/${order}`, "Tercet-Await-Status": `status/${order}` };
  return Response.json({ state: "pending" }, { status: 202, headers });
}

/** @param {import("tercet").CallResult} result */
function verdictOf({ outcome, status }) {
  const isPending = status === 202;
  if (status >= 200 && status < 300 && !isPending) return ["approved", "200"];
  if (status === 402) return ["declined", "402"];
  // After any other answer the card may have been charged. Ask the bank before you try again.
  return [outcome === "not-sent" ? "not sent" : "unknown", "502"];
}

/**
 * It commits exactly once for each call, in whichever program runs by then.
 * @param {import("tercet").Transaction} tx @param {import("tercet").Timer} timer
 */
export function book(tx, { name, result }) {
  if (!result) return; // An ordinary timer.
  const [state, status] = verdictOf(result);
  tx.put(`outcome/${name}`, JSON.stringify({ state }));
  tx.put(`status/${name}`, status);
}
