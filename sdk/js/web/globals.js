// The names that a program finds defined. docs/javascript.md lists them.
import "./language.js";

import { structuredClone } from "./clone.js";
import { console, reportError } from "./console.js";
import { crypto } from "./crypto.js";
import { atob, btoa, TextDecoder, TextEncoder } from "./encoding.js";
import { AbortController, AbortSignal, DOMException, Event, EventTarget } from "./events.js";
import { fetch } from "./fetch.js";
import { Headers } from "./headers.js";
import { Request, Response } from "./messages.js";
import { native } from "./native.js";
import { URLSearchParams } from "./search_params.js";
import { ReadableStream } from "./streams.js";
import { CryptoKey } from "./subtle.js";
import { clearTimeout, queueMicrotask, setInterval, setTimeout } from "./timers.js";
import { URL } from "./url.js";

export const env = Object.fromEntries(native.environment().map((entry) => entry.split(/=([^]*)/, 2)));

Object.assign(globalThis, {
  AbortController, AbortSignal, DOMException, Event, EventTarget,
  Headers, ReadableStream, Request, Response, fetch,
  TextDecoder, TextEncoder, URL, URLSearchParams, atob, btoa,
  clearInterval: clearTimeout, clearTimeout, queueMicrotask, setInterval, setTimeout,
  CryptoKey, console, crypto, reportError, structuredClone,
  performance: { now: native.now },
  process: { env, exit: native.exit },
  self: globalThis,
});
