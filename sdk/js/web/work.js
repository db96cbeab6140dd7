// Counts the timeouts and calls that stem from a request or a stored timer, so that an upgrade waits for them.
// Those that stem from the program's top level are its own jobs, which need never end.
import { native } from "./native.js";

let isInWork = false;
let pending = 0;

// Before the code that an event runs. It holds for the promises that this settles too.
export function enterTask(isWork) {
  isInWork = isWork;
}

// Returns whether the task is work.
export function beginWait(isAwaited = true) {
  if (isInWork && isAwaited && pending++ === 0) native.reportWork(true);
  return isInWork;
}

export function endWait(isWork) {
  if (isWork && --pending === 0) native.reportWork(false);
}
