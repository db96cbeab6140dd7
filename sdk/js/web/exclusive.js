// The new program of an overlap would run this one's jobs a second time, so a payout could be made twice.
// While a job may pay, the host lets this program finish first. "Calls" here are those that may write.
import { native } from "./native.js";

let reasons = 0;
let hasJobCalled = false;
let hasJobBooked = false;

/** @param {number} change */
export function countReasonNotToOverlap(change) {
  reasons += change;
  native.markExclusive(reasons > 0);
}

/** @param {number} change */
export function countCallOfJob(change) {
  hasJobCalled = true;
  countReasonNotToOverlap(change);
}

// This reason holds for good, since the job will pay again.
export function onTransaction() {
  if (!hasJobCalled || hasJobBooked || native.origin()) return;
  hasJobBooked = true;
  countReasonNotToOverlap(1);
}
