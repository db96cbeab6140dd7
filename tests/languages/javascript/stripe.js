// Uses the package `stripe` as its manual says, for test_javascript_stripe.py.
import Stripe from "stripe";

const { hostname: host, port } = new URL(process.env.URL);
const stripe = new Stripe("sk_test_example", { host, port, protocol: "http" });

const paths = {
  pay: async (request) => stripe.paymentIntents.create(await request.json()),
  list: async () => (await stripe.customers.list({ limit: 2 }).autoPagingToArray({ limit: 10 })).map(({ id }) => id),
  webhook: async (request) => stripe.webhooks.constructEventAsync(await request.text(), request.headers.get("Stripe-Signature"), "whsec_example"),
};

export default {
  fetch: (request) => paths[new URL(request.url).pathname.slice(1)](request).then(
    (result) => Response.json(result),
    (error) => Response.json([error.type ?? `${error}`, error.code], { status: 400 }),
  ),
};
