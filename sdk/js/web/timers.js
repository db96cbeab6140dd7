// Timers on the guest's own clock. They are kept in a binary heap, earliest first.
import { reportError } from "./console.js";
import { native } from "./native.js";

const heap = [];
const byId = new Map();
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

function add(callback, delay, parameters, repeats) {
  if (typeof callback !== "function") throw new TypeError("A timer needs a function");
  delay = delay >= 1 && delay <= 0x7fffffff ? delay | 0 : 1;
  const timer = { id: ++lastId, due: native.now() + delay, at: 0, callback, parameters, delay, repeats };
  byId.set(timer.id, timer);
  settle(timer, heap.push(timer) - 1);
  native.wakeAt(heap[0].due);
  return timer.id;
}

export const setTimeout = (callback, delay, ...parameters) => add(callback, delay, parameters, false);
export const setInterval = (callback, delay, ...parameters) => add(callback, delay, parameters, true);

export function clearTimeout(id) {
  const timer = byId.get(typeof id === "string" ? Number(id) : id);
  if (!timer) return;
  byId.delete(timer.id);
  const last = heap.pop();
  if (last !== timer) settle(last, timer.at);
}

// Runs one timer at most, so that its promises settle before the next.
export function onTimer() {
  const timer = heap[0];
  const now = native.now();
  if (timer?.due <= now) {
    if (timer.repeats) {
      timer.due = now + timer.delay;
      settle(timer, 0);
    } else {
      clearTimeout(timer.id);
    }
    try {
      timer.callback.apply(undefined, timer.parameters);
    } catch (error) {
      reportError(error);
    }
  }
  if (heap.length) native.wakeAt(heap[0].due);
}

export function queueMicrotask(callback) {
  if (typeof callback !== "function") throw new TypeError("A microtask needs a function");
  Promise.resolve().then(() => callback()).catch(reportError);
}
