// The guest's key-value store, which outlives any crash and any upgrade. See docs/store.md.
import { reportError } from "./console.js";
import { onTransaction } from "./exclusive.js";
import { linesIn, Request } from "./messages.js";
import { copyOf, isBytes, native } from "./native.js";

let open = null;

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

// Its reads see its own writes. native/store.c gives it get, getBytes, put and delete.
class Transaction {
  // The keys that begin with `prefix` and are not before `from`, in the order of their bytes.
  // Each is a string, or a Uint8Array if it is not UTF-8.
  keys(prefix = "", from = "") {
    return native.storeKeys(checked(this, prefix), checked(this, from));
  }

  // Replaces any timer of that name. `at` is a Date, or milliseconds since 1970. See docs/timers.md.
  setTimer(name, at, payload = "") {
    const time = new Date(at ?? NaN).getTime();
    if (Number.isNaN(time)) throw new RangeError("A timer's time must be a Date, or milliseconds since 1970");
    native.setTimer(checked(this, name), time, checked(this, payload));
  }

  cancelTimer(name) {
    native.setTimer(checked(this, name), undefined, "");
  }

  // Tercet posts it once the transaction has committed. `retryFor` is in milliseconds. See docs/webhooks.md.
  sendWebhook(url, { headers, body = "", signingKey = "", retryFor = 0 } = {}) {
    if (!(retryFor >= 0)) throw new RangeError("retryFor must be a number of milliseconds");
    const request = new Request(url, { method: "POST", headers });
    const seconds = Math.min(Math.ceil(retryFor / 1000), 2 ** 32 - 1);
    const lines = native.withoutReservedHeaders(linesIn(request));
    native.sendWebhook(request.url.split("#")[0], lines, checked(this, body), checked(this, signingKey), seconds);
  }

  // Those that were given up, as { id, attempts, lastStatus, url, body }. It does not see this transaction's writes.
  *failedWebhooks(after = "") {
    for (let next; (next = native.failedWebhook(checked(this, after))); after = next.id) {
      yield { ...next, body: stringOrBytes(next.body) };
    }
  }

  resendWebhook(id) {
    native.settleFailedWebhook(checked(this, id), true);
  }

  discardWebhook(id) {
    native.settleFailedWebhook(checked(this, id), false);
  }
}

native.storeSetUp(Transaction.prototype, Object.create(Iterator.prototype), checked);

export let timerInHand = null;

// The transaction also removes the timer, so unless it commits, the timer comes again.
export function runDueTimer(handle) {
  timerInHand = { hasCommitted: false };
  try {
    transact((transaction) => {
      const timer = native.takeTimer();
      return timer && handle(transaction, { name: stringOrBytes(timer.name), payload: stringOrBytes(timer.payload) });
    });
    timerInHand.hasCommitted = true;
  } finally {
    timerInHand = null;
  }
}

// Runs `body`, and returns what it does. Then all of its writes stand. If this throws, none does.
export function transact(body) {
  checkNoTransaction();
  refuseAsync(body);
  onTransaction();
  open = new Transaction();
  try {
    native.storeBegin(open);
    const result = crashIfPromise(body(open));
    native.storeCommit();
    return result;
  } finally {
    open = null;
    native.storeEnd();
  }
}
