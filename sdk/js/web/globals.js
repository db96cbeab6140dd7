// The names that a program finds defined. docs/languages.md lists them.
import "./language.js";
import "./locales.js";

import { structuredClone } from "./clone.js";
import { console, reportError } from "./console.js";
import { crypto } from "./crypto.js";
import { TextDecoder, TextEncoder } from "./encoding.js";
import { AbortController, AbortSignal, CustomEvent, Event, EventTarget } from "./events.js";
import { fetch } from "./fetch.js";
import { formLibrary } from "./forms.js";
import { Headers } from "./headers.js";
import { defineLazyGlobals, loadLibrary, streamLibrary } from "./libraries.js";
import { Request, Response } from "./messages.js";
import { native, unnoted } from "./native.js";
import { URLSearchParams } from "./search_params.js";
import { CryptoKey } from "./subtle.js";
import { clearTimeout, queueMicrotask, setInterval, setTimeout } from "./timers.js";
import { URL } from "./url.js";

const nameAndValue = (entry) => unnoted(/([^=]*)=?([^]*)/).exec(entry).slice(1);
export const env = Object.fromEntries(native.environment().map(nameAndValue));

// Node's Date follows TZ. Ours is always in UTC, and must not pass for another zone's.
function checkedZone(zone) {
  if (zone && !["UTC", "Etc/UTC", "GMT"].includes(zone)) {
    throw new RangeError(`TZ cannot be "${zone}", since a guest's Date is in UTC. Give Intl a timeZone instead`);
  }
  return zone;
}
let zone = checkedZone(env.TZ);
Object.defineProperty(env, "TZ", { get: () => zone, set: (next) => (zone = checkedZone(next)), enumerable: "TZ" in env, configurable: true });

const classes = {
  AbortController, AbortSignal, CryptoKey, CustomEvent, Event, EventTarget,
  Headers, Request, Response, TextDecoder, TextEncoder, URL, URLSearchParams,
};

// Packages tell kinds by Object.prototype.toString, and would take these for plain objects.
const tag = (object, value) => Object.defineProperty(object, Symbol.toStringTag, { value, configurable: true });
for (const [name, { prototype }] of Object.entries(classes)) tag(prototype, name);
tag(console, "console");
tag(crypto, "Crypto");
tag(crypto.subtle, "SubtleCrypto");

Object.assign(globalThis, classes, {
  console, crypto, fetch, reportError, structuredClone,
  clearInterval: clearTimeout, clearTimeout, queueMicrotask, setInterval, setTimeout,
  performance: { now: native.now, get timeOrigin() { return Date.now() - native.now(); } },
  process: { env, exit: native.exit },
  self: globalThis,
});
Object.defineProperty(globalThis, "console", { enumerable: false });

defineLazyGlobals(() => loadLibrary("intl"), ["Intl"]);
defineLazyGlobals(() => loadLibrary("forms") && formLibrary(), ["Blob", "File", "FormData"]);
defineLazyGlobals(() => loadLibrary("encodings"), ["TextDecoderStream", "TextEncoderStream"]);
defineLazyGlobals(streamLibrary, [
  "ByteLengthQueuingStrategy", "CountQueuingStrategy", "ReadableByteStreamController", "ReadableStream",
  "ReadableStreamBYOBReader", "ReadableStreamBYOBRequest", "ReadableStreamDefaultController", "ReadableStreamDefaultReader",
  "TransformStream", "TransformStreamDefaultController", "WritableStream", "WritableStreamDefaultController",
  "WritableStreamDefaultWriter",
]);
