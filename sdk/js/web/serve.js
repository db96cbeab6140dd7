// Joins a program's default export to the main loop in native/main.c.
import { env } from "./globals.js";

import { reportError } from "./console.js";
import { onCallResult } from "./fetch.js";
import { linesIn, requestOf, Response, takeContent } from "./messages.js";
import { BAD_HEADERS, internal, native, refusal, unnoted } from "./native.js";
import { refuseAsync, runDueTimer } from "./store.js";
import { leaveIntervalsToSave, onTimer, setTimeout } from "./timers.js";
import { URL } from "./url.js";
import { saving } from "./work.js";

const ownOrigin = `http://${native.guestName}`;

let awaitedPromises = 0;

// A promise goes on after the reply in any case. This has an upgrade wait for it.
function waitUntil(promise) {
  native.markWork(++awaitedPromises > 0);
  Promise.resolve(promise).catch(reportError).then(() => native.markWork(--awaitedPromises > 0));
}

const context = { waitUntil, passThroughOnException() {} };

// A program that makes a call at its top level may get requests before it has a handler.
const started = Promise.withResolvers();
let handler = {
  fetch: (...parameters) => started.promise.then(() => handler.fetch(...parameters)),
  save: () => started.promise.then(() => handler.save?.(env)),
};

// Not 500, which would say that the request was undone. Its commits stand.
function fail(id, error) {
  reportError(error);
  native.reply(id, 502, "Content-Type: text/plain\r\n", "The guest took the request, but failed before it had answered.\n");
}

function send(id, response, content) {
  const lines = linesIn(response);
  let outcome = native.reply(id, response[internal].status, lines, content);
  if (outcome === BAD_HEADERS) {
    const allowed = native.withoutHeader(native.withoutReservedHeaders(lines), "idempotency-key");
    outcome = native.reply(id, response.status, allowed, content);
  }
  if (outcome < 0) fail(id, refusal("response", outcome));
}

function respond(id, response) {
  try {
    if (!(response instanceof Response)) throw new TypeError("fetch() must return a Response");
    const content = takeContent(response);
    if (!content?.then) return send(id, response, content);
    content.then((bytes) => send(id, response, bytes), (error) => fail(id, error));
  } catch (error) {
    fail(id, error);
  }
}

// Only a gateway can add this, and it does for a request that came by the guest's host name.
function originOf(headers) {
  const forwarded = native.headerValue(headers, "forwarded");
  const found = forwarded && unnoted(/by=_tercet;proto=(https?);host="([^"]+)"$/).exec(forwarded);
  return found ? `${found[1]}://${found[2]}` : ownOrigin;
}

// A router goes by the text, and a handler may parse it. So both must see the same path.
const urlOf = (origin, target) => (native.isNormalTarget(target) ? origin + target : new URL(origin + target).href);

function onRequest(id, method, target, headers, body) {
  const content = body.byteLength === 0 || method === "GET" || method === "HEAD" ? null : body;
  try {
    const result = handler.fetch(requestOf({ headers, content, method, url: urlOf(originOf(headers), target) }), env, context);
    if (typeof result?.then !== "function") return respond(id, result);
    result.then((response) => respond(id, response), (error) => fail(id, error));
  } catch (error) {
    fail(id, error);
  }
}

async function onSave() {
  saving.hasBegun = true;
  try {
    await handler.save?.(env);
    native.saved();
  } catch (error) {
    reportError(error);
    native.exit(1);
  }
}

function onStoredTimer() {
  try {
    runDueTimer((transaction, timer) => handler.timer(transaction, timer, env, context));
  } catch (error) {
    reportError(error);
  }
}

// A promise may be rejected before its handler is attached, so the verdict waits for a timer.
const unhandled = new Map();

function reportUnhandled() {
  unhandled.forEach(reportError);
  unhandled.clear();
}

function onRejection(promise, reason, isHandled) {
  if (isHandled) return unhandled.delete(promise);
  if (unhandled.size === 0) setTimeout(reportUnhandled);
  unhandled.set(promise, reason);
}

native.setHooks(onRequest, onCallResult, onSave, onTimer, onRejection, onStoredTimer);

export function serve(program) {
  if (typeof program?.fetch !== "function") throw new TypeError("The default export has no fetch()");
  refuseAsync(program.timer);
  handler = program;
  if (program.timer) native.watchTimers();
  if (program.save) leaveIntervalsToSave();
  else native.nothingToSave();
  started.resolve();
}
