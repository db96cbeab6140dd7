// A walk through the store that lets other requests in. See docs/store.md.
import { native } from "./native.js";
import { transact } from "./store.js";
import { setTimeout } from "./timers.js";

/** @type {typeof import("../tercet.js").scan} */
export async function scan(prefix, from, visit) {
  for (;;) {
    const until = native.now() + 0.5;
    const next = transact((/** @type {import("../tercet.js").Transaction} */ transaction) => {
      let isLate = false;
      for (const key of transaction.keys(prefix, from)) {
        if (isLate) return key;
        const result = visit(transaction, key);
        if (result instanceof Promise) throw new TypeError("A transaction cannot await anything");
        if (result === false) break;
        isLate = native.now() >= until;
      }
      return undefined;
    });
    if (next === undefined) return;
    from = next;
    await new Promise((resolve) => setTimeout(resolve, 1));
  }
}
