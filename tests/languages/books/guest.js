// guest.c, in JavaScript.
import { scan, secret, transact } from "tercet";

let ballast = 0;

const append = (tx, key, more) => tx.put(key, (tx.get(key) ?? "") + more);

async function charge(path) {
  const { status } = await fetch(`${process.env.PARTNER}/${path}`, { method: "POST", body: "charge" });
  transact((tx) => append(tx, "charges", `${status},`));
}

function commits(body) {
  try {
    transact(body);
    return true;
  } catch {
    return false;
  }
}

const routes = {
  add: (key) => transact((tx) => append(tx, key, "+")),
  drop(key) {
    commits((tx) => {
      append(tx, key, "+");
      throw new Error("dropped");
    });
  },
  crash: (key) => transact((tx) => append(tx, key, "+") ?? process.exit(1)),
  scan: (prefix) => scan(prefix, "", (tx, key) => append(tx, key, "s")),
  set(words) {
    const now = Date.now();
    transact((tx) => words.matchAll(/(\S+) (\S+)/g).forEach(([, name, delay]) => tx.setTimer(name, now + Number(delay))));
  },
  cancel: (name) => transact((tx) => tx.cancelTimer(name)),
  secret: (name) => transact((tx) => append(tx, "secrets", secret(name))),
  charge,
  later: (path, context) => context.waitUntil(charge(path)),
  fill() {
    while (commits((tx) => tx.put(`~${ballast}`, new Uint8Array(4000)))) ballast++;
  },
  books: () => transact((tx) => [...tx.keys()].filter((key) => key[0] !== "~").map((key) => `${key}=${tx.get(key)}\n`).join("")),

  // These two are only in JavaScript.
  "set-binary": () => transact((tx) => tx.setTimer(Uint8Array.of(255, 0, 128), 0)),
  // The first visit writes enough to end its transaction. A key is added as the scan rests.
  async "scan-past-a-new-key"() {
    const seen = [];
    const put = (last) => transact((tx) => tx.put(Uint8Array.of(1, last), ""));
    [200, 202].forEach(put);
    const scanned = scan(Uint8Array.of(1), "", (tx, key) => {
      seen.push(key[1]);
      for (let count = 0; count < 200; count++) tx.put(`~${count}`, "");
    });
    put(201);
    await scanned;
    return `${seen}`;
  },
};

export default {
  async fetch(request, _, context) {
    try {
      return new Response(await routes[request.url.split("/").pop()](await request.text(), context));
    } catch {
      return new Response(null, { status: 507 });
    }
  },

  timer(tx, { name }, env) {
    if (name === "purge") [...tx.keys("~")].forEach((key) => tx.delete(key));
    append(tx, "fired", name);
    tx.sendWebhook(`${env.PARTNER}/hook`, { body: `${name}` });
  },
};
