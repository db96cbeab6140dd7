// tests/cluster/guests/notifier.c, in JavaScript.
import { secret, secretBytes, transact } from "tercet";

function addOne(tx, key) {
  const count = String(Number(tx.get(key) ?? 0) + 1);
  tx.put(key, count);
  return count;
}

const routes = {
  "/charge": (tx, _, env) => `${addOne(tx, "charges")} ${env.VERSION}`,
  "/set"(tx, body) {
    const [name, delay] = body.split(" ");
    tx.setTimer(name, Date.now() + Number(delay), `${name} fired`);
  },
  "/cancel": (tx, name) => tx.cancelTimer(name),
  "/resend": (tx, id) => tx.resendWebhook(id),
  "/discard": (tx, id) => tx.discardWebhook(id),
  "/send": (tx, url) => tx.sendWebhook(url),
  "/sign": (tx, url) => tx.sendWebhook(url, { signingKey: url.endsWith("/missing") ? secret("missing") : "" }),
  "/get": (tx, key) => tx.get(key) ?? "0",
  "/failed": (tx) => [...tx.failedWebhooks()].map((each) => `${each.id} ${each.attempts} ${each.lastStatus} ${each.url} ${each.body}\n`).join(""),
};

export default {
  async fetch(request, env) {
    const path = request.url.slice(request.url.lastIndexOf("/"));
    const body = await request.text();
    if (path === "/secret") return new Response(secretBytes(body), { status: secret(body) === undefined ? 404 : 200 });
    if (path === "/charge") await fetch(body, { method: "POST", body: "{}" });
    try {
      return new Response(transact((tx) => routes[path](tx, body, env)));
    } catch {
      return new Response(null, { status: 400 });
    }
  },

  timer(tx, { name, payload }, env) {
    addOne(tx, name);
    if (name === "faulty" && !secret("mended")) throw new Error("faulty");
    tx.sendWebhook(env.HOOKS, { body: payload, signingKey: secret("signing"), retryFor: name === "brief" ? 1000 : undefined });
  },
};
