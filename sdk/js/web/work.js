// Counts the timeouts and calls that stem from a request or a stored timer, so that an upgrade waits for them.
// Those that stem from the program's top level are its own jobs, which need never end.
import { reportError } from "./console.js";
import { countCallOfJob, countReasonNotToOverlap } from "./exclusive.js";
import { native } from "./native.js";

// A task's origin. That of work rises with each call that may write. After five, it may be a job that a request began.
export const JOB = 0;
export const NEW_WORK = 1;
const LONG_WORK = NEW_WORK + 5;

let pending = 0;

/** @param {string} method */
const mayWrite = (method) => method !== "GET" && method !== "HEAD";

// A program with a `save` hears of an upgrade, and so looks after its intervals itself.
export const saving = { isWished: false, hasBegun: false };

// Its result would come to the new program, which would drop it.
/** @param {string} method */
export function refuseUpgradeIfJobCalls(method) {
  if (!saving.hasBegun || native.origin() !== JOB || !mayWrite(method)) return;
  reportError(new Error("A job made a call while the program saved. Have save() end the jobs first"));
  native.exit(1);
}

// Before the code that an event runs. That code's promises hand it on.
/** @param {number} origin */
export function enterTask(origin) {
  native.enterTask(origin);
}

// Returns the task's origin.
export function beginWait(isAwaited = true) {
  const origin = native.origin();
  if (origin === JOB || !isAwaited) return origin;
  if (pending++ === 0) native.reportWork(true);
  if (origin === LONG_WORK) countReasonNotToOverlap(1);
  return origin;
}

/** @param {number} origin */
export function endWait(origin) {
  if (origin !== JOB && --pending === 0) native.reportWork(false);
  if (origin === LONG_WORK) countReasonNotToOverlap(-1);
}

/** @param {string} method */
export function beginCall(method) {
  if (mayWrite(method)) {
    const origin = native.origin();
    if (origin === JOB) countCallOfJob(1);
    else enterTask(Math.min(origin + 1, LONG_WORK));
  }
  return beginWait();
}

/** @param {string} method @param {number} origin */
export function endCall(method, origin) {
  if (origin === JOB && mayWrite(method)) countCallOfJob(-1);
  endWait(origin);
}
