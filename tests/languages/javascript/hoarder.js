// As servers/hoarder, for test_full_store.py.
import { transact } from "tercet";

let records = 0;

function add(size) {
  try {
    transact((tx) => tx.put(`${records++}`, new Uint8Array(size)));
    return true;
  } catch {
    return false;
  }
}

let left = 10_000_000;

function hoard() {
  for (const size of [100_000, 4000]) while (left > 0 && add(size)) left -= size;
}

export default {
  async fetch(request, env) {
    if (request.url.endsWith("/hoard")) return Response.json(setInterval(hoard, 1));
    const charge = await fetch(env.URL, { method: "POST" }).catch(() => null);
    return new Response(null, { status: !charge ? 503 : add(20_000) ? 200 : 507 });
  },
};
