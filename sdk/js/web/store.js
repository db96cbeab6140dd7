// The guest's key-value store, which outlives any crash and any upgrade. See docs/store.md.
import { reportError } from "./console.js";
import { headersOf } from "./headers.js";
import { callOf } from "./messages.js";
import { copyOf, isBytes, native } from "./native.js";
import { isUncommitted, notCommitted } from "./origin.js";
import { keepForSnapshots } from "./snapshot.js";

let open = null;
// The open transaction is in a task that stems from one that failed.
let isOrphan = false;
// The origins of the tasks that it has begun.
let origins = [];

// A crash would drop the open transaction, and could not take back what had been done inside it.
export function checkNoTransaction() {
  if (open) throw new TypeError("A transaction must end before a call or another transaction");
}

const CANNOT_AWAIT = "A transaction cannot await anything";

// Before `body` has begun, since nothing but a crash could stop the rest of it.
export function refuseAsync(body) {
  if (body?.[Symbol.toStringTag] === "AsyncFunction") throw new TypeError(CANNOT_AWAIT);
}

// What a body has returned. The rest of a promise could make calls for writes that were dropped.
export function crashIfPromise(result) {
  if (typeof result?.then !== "function") return result;
  reportError(new TypeError(`${CANNOT_AWAIT}, so its function must not return a promise`));
  return native.exit(1);
}

// Anything else would be stored as "[object Object]" or the like, and be lost unnoticed.
function checked(transaction, text) {
  if (transaction !== open) throw new TypeError("The transaction has ended");
  if (typeof text === "string") return text;
  if (isBytes(text)) return copyOf(text);
  throw new TypeError("A key or a value must be a string or bytes");
}

const stringOrBytes = (value) => (typeof value === "string" ? value : new Uint8Array(value));

function* listWebhooks(transaction, after, isWaiting) {
  for (let next; (next = native.nextWebhook(checked(transaction, after), isWaiting)); after = next.id) {
    yield { ...next, body: stringOrBytes(next.body) };
  }
}

function timerOf({ name, payload, result }) {
  const timer = { name: stringOrBytes(name), payload: stringOrBytes(payload) };
  if (result) timer.result = { ...result, headers: headersOf(result.headers), body: stringOrBytes(result.body) };
  return timer;
}

// A number that is out of range becomes one that the host refuses.
const saturated = (number) => (number >= 0 && number < 2 ** 32 ? Math.ceil(number) : 2 ** 32 - 1);

// Its reads see its own writes. native/store.c gives it get, getBytes, put and delete.
class Transaction {
  // The keys that begin with `prefix` and are not before `from`, in the order of their bytes.
  // Each is a string, or a Uint8Array if it is not UTF-8.
  keys(prefix = "", from = "") {
    return native.storeKeys(checked(this, prefix), checked(this, from));
  }

  // Replaces any timer of that name. `at` is a Date, or milliseconds since 1970. See docs/store.md.
  setTimer(name, at, payload = "") {
    // Its handler would stem from no transaction, and could make the call that this task was refused.
    if (isOrphan) throw notCommitted();
    const time = new Date(at ?? NaN).getTime();
    if (Number.isNaN(time)) throw new RangeError("A timer's time must be a Date, or milliseconds since 1970");
    native.setTimer(checked(this, name), time, checked(this, payload));
  }

  cancelTimer(name) {
    native.setTimer(checked(this, name), undefined, "");
  }

  // Tercet sends it once the transaction has committed, and its result comes as a timer of that name. `timeout` is in
  // milliseconds. See docs/partners.md.
  call(name, url, { method = "POST", headers, body = "", payload = "", timeout = 0, resultRoom = 0 } = {}) {
    if (isOrphan) throw notCommitted();
    const call = callOf(url, { method, headers });
    native.storeCall(checked(this, name), call.method, call.url, native.linesOfCall(call.lines), checked(this, body),
      checked(this, payload), saturated(timeout), saturated(resultRoom));
  }

  // Tercet posts it once the transaction has committed. `retryFor` is in milliseconds. See docs/partners.md.
  sendWebhook(url, options = {}) {
    if (isOrphan) throw notCommitted();
    const { headers, body = "", retryFor = 0 } = options;
    // One that is named but missing must not leave the webhook unsigned.
    const signingKey = "signingKey" in options ? checked(this, options.signingKey ?? "") : undefined;
    if (signingKey === "" || signingKey?.byteLength === 0) throw new TypeError("signingKey is empty: give a key, or leave that option out");
    if (!(retryFor >= 0)) throw new RangeError("retryFor must be a number of milliseconds");
    const call = callOf(url, { method: "POST", headers });
    const seconds = Math.min(Math.ceil(retryFor / 1000), 2 ** 32 - 1);
    native.sendWebhook(call.url, native.linesOfCall(call.lines), checked(this, body), signingKey ?? "", seconds);
  }

  // Those that were given up, as { id, attempts, lastStatus, url, body }. It does not see this transaction's writes.
  failedWebhooks(after = "") {
    return listWebhooks(this, after, false);
  }

  // The same for those that are still to be delivered.
  waitingWebhooks(after = "") {
    return listWebhooks(this, after, true);
  }

  resendWebhook(id) {
    if (isOrphan) throw notCommitted();
    native.settleFailedWebhook(checked(this, id), true);
  }

  discardWebhook(id) {
    native.settleFailedWebhook(checked(this, id), false);
  }
}

native.storeSetUp(Transaction.prototype, Object.create(Iterator.prototype), checked);

export let isInTimer = false;

// The transaction also removes the timer, so unless it commits, the timer comes again.
export function runDueTimer(handle) {
  isInTimer = true;
  try {
    transact((transaction) => {
      const timer = native.takeTimer();
      return timer && handle(transaction, timerOf(timer));
    });
  } finally {
    isInTimer = false;
  }
}

// Tasks that begin from here on stem from a part of the open transaction that can be dropped alone.
export function beginPart() {
  const origin = { hasCommitted: false };
  origins.push(origin);
  return native.swapOrigin(origin);
}

// The earlier parts have only read, so they are as good as committed.
export function keepAllButLastPart() {
  origins.pop();
  noteCommit();
}

function noteCommit() {
  for (let at = 0; at < origins.length; at++) origins[at].hasCommitted = !isOrphan;
}

// Runs `body`, and returns what it does. Then all of its writes stand. If this throws, none does.
export function transact(body) {
  checkNoTransaction();
  refuseAsync(body);
  open = new Transaction();
  isOrphan = isUncommitted();
  origins = [];
  const callersOrigin = beginPart();
  try {
    native.storeBegin(open);
    keepForSnapshots(open);
    const result = crashIfPromise(body(open));
    native.storeCommit();
    noteCommit();
    return result;
  } finally {
    open = null;
    native.swapOrigin(callersOrigin);
    native.storeEnd();
  }
}
