// The store as it was when a scan began. One program runs at a time, so every write passes through
// this runtime, and first leaves here what its key had.
import { TextDecoder, TextEncoder } from "./encoding.js";
import { copyOf, isBytes, native, unnoted } from "./native.js";

/**
 * @typedef {import("../tercet.js").Data} Data
 * @typedef {import("../tercet.js").Transaction} Transaction
 */

const ROOM = 8 << 20;
const OVERHEAD_OF_A_KEY = 64;
const LONGEST_KEY = 512;
const ASCII = unnoted(/^[\0-\x7f]*$/);

/** @type {Set<Snapshot>} */
const open = new Set();

// A character for each byte of a key, so that ids sort as the store does.
function idOf(/** @type {Data} */ key) {
  if (typeof key === "string" && ASCII.test(key)) return key;
  if (typeof key !== "string" && !isBytes(key)) throw new TypeError("A key or a value must be a string or bytes");
  const bytes = typeof key === "string" ? new TextEncoder().encode(key) : new Uint8Array(copyOf(key));
  return String.fromCharCode(...bytes.subarray(0, LONGEST_KEY + 1));
}

const textOf = (/** @type {Uint8Array} */ bytes, fatal = false) => new TextDecoder("utf-8", { fatal, ignoreBOM: true }).decode(copyOf(bytes));
const bytesOf = (/** @type {string} */ id) => Uint8Array.from(id, (character) => character.charCodeAt(0));

// As keys() gives it.
function keyOf(/** @type {string} */ id) {
  try {
    return ASCII.test(id) ? id : textOf(bytesOf(id), true);
  } catch {
    return bytesOf(id);
  }
}

// The place of the first that is not before `id`.
function placeOf(/** @type {string[]} */ sorted, /** @type {string} */ id) {
  let low = 0;
  for (let high = sorted.length; low < high; ) {
    const middle = (low + high) >> 1;
    if (sorted[middle] < id) low = middle + 1;
    else high = middle;
  }
  return low;
}

// Call it as a transaction begins. While no scan is under way, its writes cost nothing more.
export function keepForSnapshots(/** @type {Transaction} */ transaction) {
  if (open.size === 0) return;
  const { put, delete: remove } = transaction;
  transaction.put = (key, value) => {
    put.call(transaction, key, value);
    for (const snapshot of open) snapshot.keep(idOf(key), false);
  };
  transaction.delete = (key) => {
    remove.call(transaction, key);
    for (const snapshot of open) snapshot.keep(idOf(key), true);
  };
}

export class Snapshot {
  /** @type {Map<string, Uint8Array | undefined>} */
  #values = new Map();
  /** @type {string[]} Sorted. Those that had a value, and that the store may no longer list. */
  #deleted = [];
  #size = 0;
  // A read has met something that has been written since the scan began.
  wasSeen = false;

  // It has outgrown its room, and shows the present.
  get isLost() {
    return this.#size > ROOM;
  }

  get hasChanges() {
    return this.#values.size > 0;
  }

  close() {
    open.delete(this);
    this.#values.clear();
    this.#deleted = [];
  }

  keep(/** @type {string} */ id, /** @type {boolean} */ isDeleted) {
    if (!this.#values.has(id)) {
      const value = native.storeCommitted(ASCII.test(id) ? id : bytesOf(id).buffer);
      this.#values.set(id, value);
      this.#size += id.length + (value?.length ?? 0) + OVERHEAD_OF_A_KEY;
    }
    if (isDeleted && this.#values.get(id)) {
      const place = placeOf(this.#deleted, id);
      if (this.#deleted[place] !== id) this.#deleted.splice(place, 0, id);
    }
    if (this.isLost) this.close();
  }

  // A transaction that has written reads the present.
  #isRead() {
    return this.#values.size > 0 && !native.storeHasWritten(1, 1);
  }

  hasChanged(/** @type {Data} */ key) {
    const hasChanged = this.#isRead() && this.#values.has(idOf(key));
    this.wasSeen ||= hasChanged;
    return hasChanged;
  }

  showTo(/** @type {Transaction} */ transaction) {
    if (!this.isLost) open.add(this);
    if (this.#values.size === 0) return;
    const { get, getBytes, keys } = transaction;
    // The present is read too, since that checks the transaction and the key.
    transaction.get = (key) => {
      const present = get.call(transaction, key);
      if (!this.hasChanged(key)) return present;
      const value = this.#values.get(idOf(key));
      return value && textOf(value);
    };
    transaction.getBytes = (key) => {
      const present = getBytes.call(transaction, key);
      return this.hasChanged(key) ? this.#values.get(idOf(key))?.slice() : present;
    };
    transaction.keys = (prefix = "", from = "") => this.#keys(keys.call(transaction, prefix, from), idOf(prefix), idOf(from));
  }

  // The `present` keys without those that have been added, and with those that were deleted.
  *#keys(/** @type {Iterable<string | Uint8Array>} */ present, /** @type {string} */ prefix, /** @type {string} */ from) {
    const deleted = this.#deleted;
    let next = placeOf(deleted, from > prefix ? from : prefix);
    const hasNext = () => deleted[next]?.startsWith(prefix) && this.#isRead();
    for (const key of present) {
      for (const id = idOf(key); hasNext() && deleted[next] <= id; next++) {
        this.wasSeen = true;
        if (deleted[next] !== id) yield keyOf(deleted[next]);
      }
      if (!this.hasChanged(key) || this.#values.get(idOf(key))) yield key;
    }
    while (hasNext()) {
      this.wasSeen = true;
      yield keyOf(deleted[next++]);
    }
  }
}
