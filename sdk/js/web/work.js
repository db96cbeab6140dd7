// The runtime hears of every upgrade, so the host ignores its timeouts. It counts them here instead, with its calls,
// and the host takes the program to be at rest only while there are none.
import { reportError } from "./console.js";
import { native } from "./native.js";

let pending = 0;

// A program with a `save` looks after its intervals itself. They are its jobs.
export const saving = { isWished: false, hasBegun: false, hasRunJob: false };

/** @param {number} change */
export function countPending(change) {
  const hadSome = pending > 0;
  pending += change;
  if (hadSome !== pending > 0) native.reportWork(!hadSome);
}

// Its result would come to the new program, which would drop it.
/** @param {string} method */
export function refuseUpgradeIfJobCalls(method) {
  if (!saving.hasRunJob || method === "GET" || method === "HEAD") return;
  reportError(new Error("An interval ran while the program saved, and a call followed. Have save() clear the intervals first"));
  native.exit(1);
}
