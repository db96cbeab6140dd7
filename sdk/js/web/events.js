// Events and abort signals. A target has no parent, so nothing bubbles.
import { reportError } from "./console.js";
import { native } from "./native.js";
import { setTimeLimit } from "./timers.js";

const isStopped = Symbol("is stopped");
const isTrusted = Symbol("is trusted");
const isPassive = Symbol("is in a passive listener");

export class Event {
  static NONE = 0;
  static CAPTURING_PHASE = 1;
  static AT_TARGET = 2;
  static BUBBLING_PHASE = 3;

  type;

  constructor(type, options) {
    if (arguments.length === 0) throw new TypeError("An event needs a type");
    this.type = `${type}`;
    this.bubbles = Boolean(options?.bubbles);
    this.cancelable = Boolean(options?.cancelable);
    this.composed = Boolean(options?.composed);
    this.target = this.currentTarget = null;
    this.defaultPrevented = this.cancelBubble = false;
    this.timeStamp = native.now();
  }

  static {
    Object.defineProperty(this.prototype, "isTrusted", { get() { return isTrusted in this; }, enumerable: true, configurable: false });
  }

  get eventPhase() {
    return this.currentTarget ? Event.AT_TARGET : Event.NONE;
  }

  get srcElement() {
    return this.target;
  }

  get returnValue() {
    return !this.defaultPrevented;
  }

  composedPath() {
    return this.currentTarget ? [this.currentTarget] : [];
  }

  initEvent(type, bubbles, cancelable) {
    if (!this.currentTarget) Object.assign(this, { type: `${type}`, bubbles: Boolean(bubbles), cancelable: Boolean(cancelable) });
  }

  preventDefault() {
    if (!this[isPassive]) this.defaultPrevented = this.cancelable;
  }

  stopPropagation() {
    this.cancelBubble = true;
  }

  stopImmediatePropagation() {
    this[isStopped] = true;
  }
}

export class CustomEvent extends Event {
  constructor(...parameters) {
    super(...parameters);
    this.detail = parameters[1]?.detail ?? null;
  }
}

// A signal that will time out holds `{ due, source, hasTimer }`. The source is the one that timeout() made.
const limit = Symbol("limit");

const captures = (options) => Boolean(typeof options === "object" ? options?.capture : options);

let hasListeners;

export class EventTarget {
  #listeners = [];

  static {
    hasListeners = (target) => target.#listeners.length > 0;
  }

  addEventListener(type, callback, options) {
    const { signal, passive } = options ?? {};
    if (signal !== undefined && !signal?.addEventListener) throw new TypeError("That is not a signal");
    if (!callback || signal?.aborted || this.#find(type, callback, options)) return;
    startTimer(this);
    const added = { type: `${type}`, callback, capture: captures(options), once: options?.once, passive, signal };
    this.#listeners.push(added);
    signal?.addEventListener("abort", (added.onAbort = () => this.#remove(added)));
  }

  removeEventListener(type, callback, options) {
    this.#remove(this.#find(type, callback, options));
  }

  dispatchEvent(event) {
    if (!(event instanceof Event)) throw new TypeError("That is not an event");
    if (event.currentTarget) throw new DOMException("The event is already being dispatched", "InvalidStateError");
    event.target = event.currentTarget = this;
    for (const listener of [...this.#listeners]) {
      if (event[isStopped]) break;
      if (listener.type !== event.type || !this.#listeners.includes(listener)) continue;
      if (listener.once) this.#remove(listener);
      event[isPassive] = listener.passive;
      try {
        if (typeof listener.callback === "function") listener.callback.call(this, event);
        else listener.callback.handleEvent(event);
      } catch (error) {
        reportError(error);
      }
    }
    event[isPassive] = false;
    event.currentTarget = null;
    return !event.defaultPrevented;
  }

  #remove(unwanted) {
    this.#listeners = this.#listeners.filter((listener) => listener !== unwanted);
    unwanted?.signal?.removeEventListener?.("abort", unwanted.onAbort);
  }

  #find(type, callback, options) {
    return this.#listeners.find((other) => other.callback === callback && other.type === `${type}` && other.capture === captures(options));
  }
}

// A source holds the set of the signals that any() has made of it, and each of those its sources.
const followers = Symbol("followers");
const sources = Symbol("sources");
// An aborted signal holds `{ reason }`.
const ending = Symbol("ending");
const handler = Symbol("onabort");

// All that follow it are aborted before any listener hears of it.
function abort(signal, reason = new DOMException("This operation was aborted", "AbortError")) {
  if (signal[ending]) return signal;
  signal[ending] = { reason };
  if (!signal[sources] && !signal[followers] && !signal.onabort && !hasListeners(signal)) return signal;
  const all = [signal];
  for (const each of all) {
    for (const source of each[sources] ?? []) source[followers].delete(each);
    for (const follower of each[followers] ?? []) {
      if (!follower[ending]) all.push(Object.assign(follower, { [ending]: signal[ending] }));
    }
  }
  for (const each of all) {
    each.addEventListener("abort", (event) => each.onabort?.(event));
    each.dispatchEvent(Object.assign(new Event("abort"), { [isTrusted]: true }));
  }
  return signal;
}

// Most timeouts belong to a call, which ends long before, and nothing looks at them again. A timer and its exception
// would cost more than that call. So a long one gets its timer only with a listener, and otherwise expires when it is read.
const SHORTEST_WITHOUT_TIMER_MS = 1000;

function expire(source) {
  source[limit].hasTimer = true;
  abort(source, new DOMException("The operation was aborted due to timeout", "TimeoutError"));
}

function startTimer(signal) {
  if (signal[limit]?.hasTimer !== false || signal.aborted) return;
  signal[limit].hasTimer = true;
  setTimeLimit(expire, Math.ceil(signal[limit].due - native.now()), signal);
}

export const dueTimeOf = (signal) => signal?.[limit]?.due ?? Infinity;

// Whether timeout() has made it, so that nothing else can abort it.
export const isOnlyATimeout = (signal) => signal[limit]?.source === signal;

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
  get aborted() {
    if (this[limit]?.hasTimer === false) timeOutIfDue(this);
    return this[ending] !== undefined;
  }

  get reason() {
    return this.aborted ? this[ending].reason : undefined;
  }

  get onabort() {
    return this[handler] ?? null;
  }

  set onabort(callback) {
    startTimer(this);
    this[handler] = callback;
  }

  static abort(reason) {
    return abort(new AbortSignal(), reason);
  }

  static timeout(delay) {
    const signal = new AbortSignal();
    signal[limit] = { due: native.now() + Math.max(delay | 0, 0), source: signal, hasTimer: !(delay >= SHORTEST_WITHOUT_TIMER_MS && delay < 2 ** 31) };
    if (signal[limit].hasTimer) setTimeLimit(expire, delay, signal);
    return signal;
  }

  static any(signals) {
    const signal = new AbortSignal();
    signal[sources] = [];
    for (const source of signals) {
      if (source.aborted) return abort(signal, source.reason);
      if (source instanceof AbortSignal) {
        startTimer(source);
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
