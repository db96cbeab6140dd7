// The part of tests/cluster/guests/payer.c that stored_call_cases.py uses, in JavaScript.
import { transact } from "tercet";

function pay(tx, name, env, timeout = Number(env.TIMEOUT_MS ?? 0)) {
  tx.call(name, env.BANK, { headers: { Card: "4242" }, body: name, payload: "note", timeout, resultRoom: Number(env.ROOM ?? 0) });
  tx.cancelTimer(name);
  return new Response("", { status: 202, headers: { "Tercet-Await": `booked/${name}`, "Tercet-Await-Status": `status/${name}` } });
}

const routes = {
  "/pay": pay,
  "/nowhere": (tx, name, env) => pay(tx, name, env, 120_000),
  "/get": (tx, key) => new Response(tx.get(key)),
  "/hook": (tx, body, env) => new Response(tx.sendWebhook(env.BANK, { body })),
  "/withdraw"(tx, body) {
    const ids = [...tx.waitingWebhooks()].filter((waiting) => waiting.body === body).map(({ id }) => id);
    ids.forEach((id) => tx.discardWebhook(id));
    return new Response(ids.join(""));
  },
};

export default {
  async fetch(request, env) {
    const body = await request.text();
    try {
      return transact((tx) => routes[new URL(request.url).pathname](tx, body, env));
    } catch (error) {
      return new Response(error.message, { status: 503 });
    }
  },

  timer(tx, { name, payload, result: { outcome, status, isCut, headers, body } }, env) {
    const lines = [...headers].map((header) => `${header.join(": ")}\r\n`).join("");
    tx.put(`booked/${name}`, `${tx.get(`booked/${name}`) ?? ""}${env.VERSION} ${outcome} ${status} ${Number(isCut)} [${payload}] [${lines}] ${body}\n`);
    if (status === 402) tx.put(`status/${name}`, "402");
  },
};
