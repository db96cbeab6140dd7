// The ledger of ../ledger-hono with no framework: only Request and Response.
import { transact } from "tercet";

import { Ledger, Refusal } from "../ledger-hono/ledger.js";

const { ACCOUNTS = 1000, BALANCE = 1_000_000, STATE_MIB = 1 } = process.env;
if (!Number.isSafeInteger(+ACCOUNTS * +BALANCE)) throw new RangeError("ACCOUNTS × BALANCE is over 2^53");

const given = { accounts: +ACCOUNTS, balance: +BALANCE, capacity: 65_536 * +STATE_MIB };
const settings = transact((tx) => new Ledger(tx, given).open());

/**
 * Each request is one transaction, and the reply is made once that has committed.
 * @param {(ledger: Ledger) => object} operation
 */
function reply(operation, status = 200) {
  return Response.json(transact((tx) => {
    const ledger = new Ledger(tx, settings);
    return Object.assign({ seq: ledger.count("requests") }, operation(ledger));
  }), { status });
}

/** @param {number} value */
function integer(value, least = 0) {
  if (!Number.isInteger(value) || value < least || value >= 1e18) throw new Refusal(400, "malformed_body");
  return value;
}

/** @type {Record<string, ((ledger: Ledger, body: Record<string, number>) => object) | undefined>} */
const POSTS = {
  "/transfer": (ledger, { from, to, amount }) => ledger.transfer(integer(from), integer(to), integer(amount, 1)),
  "/authorize": (ledger, { account, merchant, amount }) => ledger.authorize(integer(account), integer(merchant), integer(amount, 1)),
  "/capture": (ledger, { payment }) => ledger.capture(integer(payment)),
  "/void": (ledger, { payment }) => ledger.void(integer(payment)),
  "/refund": (ledger, { payment }) => ledger.refund(integer(payment)),
};

/** @param {string} path */
function get(path) {
  if (path === "/total") return reply((ledger) => ledger.total());
  const id = path.slice("/balance/".length);
  return reply((ledger) => ledger.balance(/^\d{1,18}$/.test(id) ? Number(id) : NaN));
}

export default {
  /** @param {Request} request */
  async fetch(request) {
    try {
      const path = new URL(request.url).pathname, post = POSTS[path];
      if (!post && path !== "/total" && !path.startsWith("/balance/")) throw new Refusal(404, "unknown_path");
      if (request.method !== (post ? "POST" : "GET")) throw new Refusal(405, "wrong_method");
      if (!post) return get(path);
      const body = (await request.json()) ?? {};
      return reply((ledger) => post(ledger, body));
    } catch (error) {
      if (error instanceof SyntaxError) return reply(() => ({ error: "malformed_body" }), 400);
      if (error instanceof Refusal) return reply(() => ({ error: error.message }), error.status);
      throw error;
    }
  },
};
