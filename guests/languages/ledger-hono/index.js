// The payments guest's API as an ordinary Hono application, so `tercet bench` can check its replies.
import { Hono } from "hono";

import { Ledger, Refusal } from "./ledger.js";
import { load, save } from "./storage.js";

const { ACCOUNTS = 1000, BALANCE = 1_000_000, STATE_MIB = 1 } = process.env;
if (!Number.isSafeInteger(ACCOUNTS * BALANCE)) throw new RangeError("ACCOUNTS × BALANCE is over 2^53");

let { ledger, seq } = load() ?? { ledger: Ledger.open(+ACCOUNTS, +BALANCE, 65_536 * STATE_MIB), seq: 0 };

const reply = (c, fields, status) => c.json({ seq: ++seq, ...fields }, status);

function integer(value, least = 0) {
  if (!Number.isInteger(value) || value < least || value >= 1e18) throw new Refusal(400, "malformed_body");
  return value;
}

const app = new Hono();

function post(path, operation) {
  app.post(path, async (c) => reply(c, operation((await c.req.json()) ?? {})));
}

post("/transfer", ({ from, to, amount }) => ledger.transfer(integer(from), integer(to), integer(amount, 1)));
post("/authorize", ({ account, merchant, amount }) =>
  ledger.authorize(integer(account), integer(merchant), integer(amount, 1)),
);
post("/capture", ({ payment }) => ledger.capture(integer(payment)));
post("/void", ({ payment }) => ledger.void(integer(payment)));
post("/refund", ({ payment }) => ledger.refund(integer(payment)));

app.get("/total", (c) => reply(c, ledger.total()));
app.get("/balance/:id", (c) => {
  const id = c.req.param("id");
  return reply(c, ledger.balance(/^\d{1,18}$/.test(id) ? Number(id) : NaN));
});

app.notFound((c) => {
  const isKnown = app.routes.some(({ path }) => path === c.req.path.replace(/^(\/balance\/).+/, "$1:id"));
  return isKnown ? reply(c, { error: "wrong_method" }, 405) : reply(c, { error: "unknown_path" }, 404);
});

app.onError((error, c) => {
  if (error instanceof SyntaxError) return reply(c, { error: "malformed_body" }, 400);
  if (error instanceof Refusal) return reply(c, { error: error.message }, error.status);
  throw error;
});

export default { fetch: app.fetch, save: () => save(ledger, seq) };
