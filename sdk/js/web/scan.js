// A walk through the store that lets other requests in. See docs/store.md.
import { native } from "./native.js";
import { Snapshot } from "./snapshot.js";
import { beginPart, crashIfPromise, keepAllButLastPart, refuseAsync, transact } from "./store.js";
import { setTimeout } from "./timers.js";

// A transaction of a scan ends at the first of these. Time alone would not do, since the clock stands in a pause of the cluster.
const SLICE_MS = 0.5;
const SLICE_KEYS = 2000;
const SLICE_WRITES = 100;
const SLICE_BYTES = 256 << 10;

const justAfter = (/** @type {string | Uint8Array} */ key) => (typeof key === "string" ? `${key}\0` : Uint8Array.of(...key, 0));

// It drops a transaction whose first write may rest on what has changed since the scan began.
const VISIT_AGAIN = Symbol("visit again");

/** @type {typeof import("../tercet.js").scan} */
export async function scan(prefix, from, visit) {
  refuseAsync(visit);
  const past = new Snapshot();
  let hasWritten = false;

  // Returns whether there is more to do, from `from` on.
  function visitSome(/** @type {import("../tercet.js").Transaction} */ transaction) {
    const until = native.now() + SLICE_MS;
    let keys = 0;
    if (!hasWritten) past.showTo(transaction);
    for (const key of transaction.keys(prefix, from)) {
      const visited = typeof key === "string" ? key : key.slice(); // The visitor may change its bytes.
      past.wasSeen = past.hasChanged(key);
      if (past.hasChanges) beginPart();
      const wantsMore = crashIfPromise(visit(transaction, key)) !== false;
      if (!hasWritten && native.storeHasWritten(1, 1)) {
        [hasWritten, from] = [true, visited];
        past.close();
        if (past.wasSeen) {
          keepAllButLastPart();
          throw VISIT_AGAIN;
        }
      }
      if (!wantsMore) break;
      if (++keys >= SLICE_KEYS || native.storeHasWritten(SLICE_WRITES, SLICE_BYTES) || native.now() >= until) {
        from = justAfter(visited);
        return true;
      }
    }
    return false;
  }

  try {
    for (;;) {
      try {
        if (!transact(visitSome)) break;
      } catch (error) {
        if (error !== VISIT_AGAIN) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, 1));
    }
  } finally {
    past.close();
  }
  if (past.isLost && !hasWritten) {
    throw Object.assign(new Error("over 8 MiB of the store changed during a scan: scan less at a time"), { code: "OVERTAKEN" });
  }
}
