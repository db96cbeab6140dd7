// Events and abort signals. A target has no parent, so nothing bubbles.
import { reportError } from "./console.js";
import { native } from "./native.js";
import { setTimeout } from "./timers.js";

export class DOMException extends Error {
  constructor(message = "", name = "Error") {
    super(message);
    this.name = name;
  }
}

const isStopped = Symbol("is stopped");

export class Event {
  constructor(type, options) {
    this.type = String(type);
    this.target = this.currentTarget = null;
    this.cancelable = Boolean(options?.cancelable);
    this.defaultPrevented = false;
  }

  preventDefault() {
    this.defaultPrevented = this.cancelable;
  }

  stopPropagation() {}

  stopImmediatePropagation() {
    this[isStopped] = true;
  }
}

export class EventTarget {
  #listeners = [];

  addEventListener(type, callback, options) {
    if (!callback || options?.signal?.aborted || this.#find(type, callback)) return;
    const added = { type, callback, once: options?.once, signal: options?.signal };
    this.#listeners.push(added);
    added.signal?.addEventListener("abort", (added.onAbort = () => this.#remove(added)));
  }

  removeEventListener(type, callback) {
    this.#remove(this.#find(type, callback));
  }

  dispatchEvent(event) {
    event.target = event.currentTarget = this;
    for (const { type, callback, once } of [...this.#listeners]) {
      if (event[isStopped]) break;
      if (type !== event.type || !this.#find(type, callback)) continue;
      if (once) this.removeEventListener(type, callback);
      try {
        if (callback.handleEvent) callback.handleEvent(event);
        else callback.call(this, event);
      } catch (error) {
        reportError(error);
      }
    }
    event.currentTarget = null;
    return !event.defaultPrevented;
  }

  #remove(unwanted) {
    this.#listeners = this.#listeners.filter((listener) => listener !== unwanted);
    unwanted?.signal?.removeEventListener?.("abort", unwanted.onAbort);
  }

  #find(type, callback) {
    return this.#listeners.find((other) => other.type === type && other.callback === callback);
  }
}

// A source holds the set of the signals that any() has made of it, and each of those its sources.
const followers = Symbol("followers");
const sources = Symbol("sources");

// All that follow it are aborted before any listener hears of it.
function abort(signal, reason = new DOMException("This operation was aborted", "AbortError")) {
  if (signal.aborted) return signal;
  const all = [signal];
  for (const each of all) {
    Object.assign(each, { aborted: true, reason });
    for (const source of each[sources] ?? []) source[followers].delete(each);
    for (const follower of each[followers] ?? []) {
      if (!follower.aborted) all.push(Object.assign(follower, { aborted: true }));
    }
  }
  for (const each of all) {
    each.addEventListener("abort", (event) => each.onabort?.(event));
    each.dispatchEvent(new Event("abort"));
  }
  return signal;
}

// A signal that will time out holds `{ due, source }`. The source is the one that timeout() made.
const limit = Symbol("limit");

const expire = (source) => abort(source, new DOMException("The time is up", "TimeoutError"));

export const dueTimeOf = (signal) => signal?.[limit]?.due ?? Infinity;

// Whether its own timeout has aborted it, and not a controller.
export function hasTimedOut(signal) {
  const source = signal[limit]?.source;
  return source !== undefined && source.aborted && signal.reason === source.reason;
}

// Its timer may have yet to get its turn.
export function timeOutIfDue(signal) {
  if (dueTimeOf(signal) <= native.now()) expire(signal[limit].source);
}

export class AbortSignal extends EventTarget {
  aborted = false;
  reason;
  onabort = null;

  static abort(reason) {
    return abort(new AbortSignal(), reason);
  }

  static timeout(delay) {
    const signal = new AbortSignal();
    signal[limit] = { due: native.now() + Math.max(delay | 0, 0), source: signal };
    setTimeout(expire, delay, signal);
    return signal;
  }

  static any(signals) {
    const signal = new AbortSignal();
    signal[sources] = [];
    for (const source of signals) {
      if (source.aborted) return abort(signal, source.reason);
      if (source instanceof AbortSignal) {
        (source[followers] ??= new Set()).add(signal);
        signal[sources].push(source);
      } else {
        source.addEventListener("abort", () => abort(signal, source.reason)); // A library's own kind.
      }
      if (dueTimeOf(source) < dueTimeOf(signal)) signal[limit] = source[limit];
    }
    return signal;
  }

  throwIfAborted() {
    if (this.aborted) throw this.reason;
  }
}

export class AbortController {
  signal = new AbortSignal();

  abort(reason) {
    abort(this.signal, reason);
  }
}
