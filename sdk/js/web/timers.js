// Timers on the guest's own clock. Those with one delay fall due in the order in which they were set,
// so they wait in a list. A binary heap has the first of each list, earliest first.
import { reportError } from "./console.js";
import { native } from "./native.js";
import { countPending, saving } from "./work.js";

const heap = [];
const byId = new Map();
const lastByDelay = new Map();
let lastId = 0;

const precedes = (a, b) => a.due < b.due || (a.due === b.due && a.id < b.id);

// Puts `timer` in the hole at `at`, or as far up or down from there as it belongs.
function settle(timer, at) {
  const fillFrom = (other) => {
    (heap[at] = heap[other]).at = at;
    at = other;
  };
  while (at > 0 && precedes(timer, heap[(at - 1) >> 1])) fillFrom((at - 1) >> 1);
  for (let child; (child = 2 * at + 1) < heap.length; fillFrom(child)) {
    if (child + 1 < heap.length && precedes(heap[child + 1], heap[child])) child++;
    if (!precedes(heap[child], timer)) break;
  }
  (heap[at] = timer).at = at;
}

function enqueue(timer) {
  timer.due = native.now() + timer.delay;
  timer.previous = lastByDelay.get(timer.delay);
  lastByDelay.set(timer.delay, timer);
  if (timer.previous) timer.previous.next = timer;
  else settle(timer, heap.push(timer) - 1);
}

function dequeue(timer) {
  const { previous, next } = timer;
  timer.previous = timer.next = undefined;
  if (next) next.previous = previous;
  else if (previous) lastByDelay.set(timer.delay, previous);
  else lastByDelay.delete(timer.delay);
  if (previous) {
    previous.next = next;
  } else {
    const filler = next ?? heap.pop();
    if (filler !== timer) settle(filler, timer.at);
  }
}

function add(callback, delay, parameters, repeats, isAwaited = true) {
  if (typeof callback !== "function") throw new TypeError("A timer needs a function");
  delay = delay >= 1 && delay <= 0x7fffffff ? delay | 0 : 1;
  const timer = { id: ++lastId, due: 0, at: 0, previous: undefined, next: undefined, callback, parameters, delay, repeats, isAwaited,
    origin: native.origin() };
  if (isAwaited) countPending(1);
  byId.set(timer.id, timer);
  enqueue(timer);
  native.wakeAt(heap[0].due);
  return timer.id;
}

export const setTimeout = (callback, delay, ...parameters) => add(callback, delay, parameters, false);
export const setInterval = (callback, delay, ...parameters) => add(callback, delay, parameters, true, !saving.isWished);
// No upgrade waits for this one.
export const setTimeLimit = (callback, delay, ...parameters) => add(callback, delay, parameters, false, false);

export function clearTimeout(id) {
  const timer = byId.get(typeof id === "string" ? Number(id) : id);
  if (!timer) return;
  byId.delete(timer.id);
  if (timer.isAwaited) countPending(-1);
  dequeue(timer);
}

// The top level may have set some before its `save` was known.
export function leaveIntervalsToSave() {
  saving.isWished = true;
  for (const timer of byId.values()) {
    if (!timer.repeats) continue;
    timer.isAwaited = false;
    countPending(-1);
  }
}

// Runs one timer at most, so that its promises settle before the next.
export function onTimer() {
  const timer = heap[0];
  if (timer?.due <= native.now()) {
    if (timer.repeats) {
      saving.hasRunJob ||= saving.hasBegun;
      dequeue(timer);
      enqueue(timer);
    } else {
      clearTimeout(timer.id);
    }
    native.swapOrigin(timer.origin);
    try {
      timer.callback.apply(undefined, timer.parameters);
    } catch (error) {
      reportError(error);
    } finally {
      native.swapOrigin(undefined);
    }
  }
  if (heap.length) native.wakeAt(heap[0].due);
}

export function queueMicrotask(callback) {
  if (typeof callback !== "function") throw new TypeError("A microtask needs a function");
  Promise.resolve().then(() => callback()).catch(reportError);
}
