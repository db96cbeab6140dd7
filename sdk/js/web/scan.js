// A walk through the store that lets other requests in. See docs/store.md.
import { native } from "./native.js";
import { crashIfPromise, refuseAsync, transact } from "./store.js";
import { setTimeout } from "./timers.js";

// A transaction of a scan ends at the first of these. Time alone would not do, since the clock stands in a pause of the cluster.
const SLICE_MS = 0.5;
const SLICE_KEYS = 2000;
const SLICE_WRITES = 100;
const SLICE_BYTES = 256 << 10;

const justAfter = (/** @type {string | Uint8Array} */ key) => (typeof key === "string" ? `${key}\0` : Uint8Array.of(...key, 0));

/** @type {typeof import("../tercet.js").scan} */
export async function scan(prefix, from, visit) {
  refuseAsync(visit);
  for (;;) {
    const until = native.now() + SLICE_MS;
    const next = transact((/** @type {import("../tercet.js").Transaction} */ transaction) => {
      let keys = 0;
      for (const key of transaction.keys(prefix, from)) {
        const visited = typeof key === "string" ? key : key.slice(); // The visitor may change its bytes.
        if (crashIfPromise(visit(transaction, key)) === false) break;
        if (++keys >= SLICE_KEYS || native.storeHasWritten(SLICE_WRITES, SLICE_BYTES) || native.now() >= until) return justAfter(visited);
      }
      return undefined;
    });
    if (next === undefined) return;
    from = next;
    await new Promise((resolve) => setTimeout(resolve, 1));
  }
}
