// node refusals.mjs ORIGIN HALTING_HOST [CASE...]
//
// Earns each refusal with Stripe's client, and prints what that raises.
import { randomUUID } from "node:crypto";
import { connect } from "./stripe_client.mjs";

const [origin, halting, ...wanted] = process.argv.slice(2);
const at = (guest, token = process.env.TOKEN) => connect(origin, `${guest}.guests.test`, token, 0);
const charge = (stripe, options, fields) =>
  stripe.charges.create({ amount: 1, description: "1", ...fields }, options);

const cases = {
  malformed_key: () => charge(at("shop"), { idempotencyKey: "k".repeat(300) }),
  wrong_token: () => charge(at("shop", "guess")),
  no_such_guest: () => charge(at("nobody")),
  forgotten_key: () => charge(at("shop"), { idempotencyKey: "01000000-0000-7000-8000-000000000000" }),
  too_long: () => charge(at("shop"), undefined, { note: "x".repeat(16 << 20) }),
  reused_key: async () => {
    const options = { idempotencyKey: randomUUID() };
    await charge(at("shop"), options);
    await charge(at("shop"), options, { amount: 2 });
  },
  too_fast: async () => {
    const stripe = at("slow");
    for (let round = 0; round < 20; ++round) await Promise.all([1, 2, 3].map(() => charge(stripe)));
  },
  crashed_on_it: () => at(halting).topups.create({ amount: 1 }),
  halted_on_it: () => at(halting).payouts.create({ amount: 1 }),
  halted: () => charge(at(halting)),
  unanswered: () => at("shop").refunds.create({ description: "2" }),
  ordinary: () => charge(at("shop")),
};

const raised = {};
for (const name of wanted) {
  raised[name] = await cases[name]().then(
    () => null,
    (error) => [error.type, error.statusCode, error.rawType ?? error.message],
  );
}
console.log(JSON.stringify(raised));
