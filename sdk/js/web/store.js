// The guest's key-value store, which outlives any crash and any upgrade. See docs/store.md.
import { copyOf, isBytes, native } from "./native.js";

let open = null;

// A crash would drop the open transaction, and could not take back what had been done inside it.
export function checkNoTransaction() {
  if (open) throw new TypeError("A transaction must end before a call or another transaction");
}

// Anything else would be stored as "[object Object]" or the like, and be lost unnoticed.
function checked(transaction, text) {
  if (transaction !== open) throw new TypeError("The transaction has ended");
  if (typeof text === "string") return text;
  if (isBytes(text)) return copyOf(text);
  throw new TypeError("A key or a value must be a string or bytes");
}

// Its reads see its own writes.
class Transaction {
  // A string, or undefined.
  get(key) {
    return native.storeGet(checked(this, key), true);
  }

  // A Uint8Array, or undefined.
  getBytes(key) {
    const buffer = native.storeGet(checked(this, key), false);
    return buffer && new Uint8Array(buffer);
  }

  put(key, value) {
    native.storeWrite(checked(this, key), checked(this, value));
  }

  delete(key) {
    native.storeWrite(checked(this, key), undefined);
  }

  // The keys that begin with `prefix` and are not before `from`, in the order of their bytes.
  // Each is a string, or a Uint8Array if it is not UTF-8.
  *keys(prefix = "", from = "") {
    for (let next; (next = native.storeNextKey(checked(this, prefix), checked(this, from))); from = next[1]) {
      yield typeof next[0] === "string" ? next[0] : new Uint8Array(next[0]);
    }
  }
}

// Runs `body`, and returns what it does. Then all of its writes stand. If this throws, none does.
export function transact(body) {
  checkNoTransaction();
  open = new Transaction();
  try {
    const result = body(open);
    if (typeof result?.then === "function") throw new TypeError("A transaction cannot await anything");
    native.storeCommit();
    return result;
  } finally {
    open = null;
    native.storeRollback();
  }
}
