// Counts the timeouts and calls that stem from a request or a stored timer, so that an upgrade waits for them.
// Those that stem from the program's top level are its own jobs, which need never end.
import { reportError } from "./console.js";
import { native } from "./native.js";

let pending = 0;

// A program with a `save` hears of an upgrade, and so looks after its intervals itself.
export const saving = { isWished: false, hasBegun: false };

// Its result would come to the new program, which would drop it.
/** @param {string} method */
export function refuseUpgradeIfJobCalls(method) {
  if (!saving.hasBegun || native.isInWork() || method === "GET" || method === "HEAD") return;
  reportError(new Error("A job made a call while the program saved. Have save() end the jobs first"));
  native.exit(1);
}

// Before the code that an event runs. That code's promises hand it on.
/** @param {boolean} isWork */
export function enterTask(isWork) {
  native.enterTask(isWork);
}

// Returns whether the task is work.
export function beginWait(isAwaited = true) {
  const isInWork = native.isInWork();
  if (isInWork && isAwaited && pending++ === 0) native.reportWork(true);
  return isInWork;
}

/** @param {boolean} isWork */
export function endWait(isWork) {
  if (isWork && --pending === 0) native.reportWork(false);
}
