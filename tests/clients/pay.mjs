// node pay.mjs fetch|stripe ORIGIN
//
// Makes a charge for each number on its input, and prints each charge once it has been taken.
import readline from "node:readline";
import { setTimeout } from "node:timers/promises";
import { connect } from "./stripe_client.mjs";

const [client, origin] = process.argv.slice(2);

async function byFetch(number) {
  const request = {
    method: "POST",
    headers: { Authorization: `Bearer ${process.env.TOKEN}`, "Idempotency-Key": `charge-${number}` },
    body: new URLSearchParams({ amount: 1, description: number }),
  };
  for (; ; await setTimeout(100)) {
    const [status, body] = await fetch(`${origin}/g/shop/v1/charges`, request)
      .then(async (response) => [response.status, await response.text()])
      .catch(() => [504]);
    if (status === 200) return JSON.parse(body);
    if (status !== 503 && status !== 504) throw new Error(`${status}: ${body}`);
  }
}

// It makes its own keys, and repeats by itself.
const stripe = connect(origin, "shop.guests.test", process.env.TOKEN, 20);
const byStripe = (description) => stripe.charges.create({ amount: 1, currency: "eur", description });

for await (const number of readline.createInterface(process.stdin)) {
  (client === "fetch" ? byFetch : byStripe)(number).then((charge) => console.log(JSON.stringify(charge)));
}
