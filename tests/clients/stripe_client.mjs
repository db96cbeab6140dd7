// Stripe's own client, told only where to go.
import https from "node:https";
import Stripe from "stripe";

// The agent stands in for DNS, which would lead each guest's host name to the proxy.
export function connect(origin, host, token, maxNetworkRetries) {
  const { hostname: address, port } = new URL(origin);
  const lookup = (_, { all }, found) =>
    all ? found(null, [{ address, family: 4 }]) : found(null, address, 4);
  const httpAgent = new https.Agent({ keepAlive: true, lookup });
  return new Stripe(token, { host, port, httpAgent, maxNetworkRetries, telemetry: false });
}
