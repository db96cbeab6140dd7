// The payments guest's API as an ordinary Hono application, so `tercet bench` can check its replies.
import { Hono } from "hono";
import { transact } from "tercet";

import { Ledger, Refusal } from "./ledger.js";

const { ACCOUNTS = 1000, BALANCE = 1_000_000, STATE_MIB = 1 } = process.env;
if (!Number.isSafeInteger(ACCOUNTS * BALANCE)) throw new RangeError("ACCOUNTS × BALANCE is over 2^53");

const given = { accounts: +ACCOUNTS, balance: +BALANCE, capacity: 65_536 * STATE_MIB };
const settings = transact((tx) => new Ledger(tx, given).open());

// Each request is one transaction, and the reply is made once that has committed.
function reply(c, operation, status) {
  const fields = transact((tx) => {
    const ledger = new Ledger(tx, settings);
    return Object.assign({ seq: ledger.count("requests") }, operation(ledger));
  });
  return c.json(fields, status);
}

const refuse = (c, error, status) => reply(c, () => ({ error }), status);

function integer(value, least = 0) {
  if (!Number.isInteger(value) || value < least || value >= 1e18) throw new Refusal(400, "malformed_body");
  return value;
}

const app = new Hono();

function post(path, operation) {
  app.post(path, async (c) => {
    const body = (await c.req.json()) ?? {};
    return reply(c, (ledger) => operation(ledger, body));
  });
}

post("/transfer", (ledger, { from, to, amount }) => ledger.transfer(integer(from), integer(to), integer(amount, 1)));
post("/authorize", (ledger, { account, merchant, amount }) =>
  ledger.authorize(integer(account), integer(merchant), integer(amount, 1)),
);
post("/capture", (ledger, { payment }) => ledger.capture(integer(payment)));
post("/void", (ledger, { payment }) => ledger.void(integer(payment)));
post("/refund", (ledger, { payment }) => ledger.refund(integer(payment)));

app.get("/total", (c) => reply(c, (ledger) => ledger.total()));
app.get("/balance/:id", (c) => {
  const id = c.req.param("id");
  return reply(c, (ledger) => ledger.balance(/^\d{1,18}$/.test(id) ? Number(id) : NaN));
});

app.notFound((c) => {
  const isKnown = app.routes.some(({ path }) => path === c.req.path.replace(/^(\/balance\/).+/, "$1:id"));
  return isKnown ? refuse(c, "wrong_method", 405) : refuse(c, "unknown_path", 404);
});

app.onError((error, c) => {
  if (error instanceof SyntaxError) return refuse(c, "malformed_body", 400);
  if (error instanceof Refusal) return refuse(c, error.message, error.status);
  throw error;
});

export default app;
