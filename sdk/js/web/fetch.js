// fetch(), as Tercet's outbound calls.
import { allowsBody, linesIn, REDIRECTS, Request, responseOf, takeContent } from "./messages.js";
import { internal, native, refusal } from "./native.js";
import { checkNoTransaction } from "./store.js";
import { URL } from "./url.js";

// The longest that Tercet allows. A signal can end the wait sooner, though not the call.
const TIMEOUT_MS = 60_000;
const MOST_REDIRECTS = 20;

const openCalls = new Map();

export function onCallResult(id, status, lines, body) {
  // After an upgrade, the old program's calls end here too.
  openCalls.get(id)?.({ status, lines, body });
  openCalls.delete(id);
}

function call({ method, url, lines, content }, signal) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const id = native.call(method, url, native.withoutReservedHeaders(lines), content, TIMEOUT_MS);
    if (id < 0) throw refusal("call", id);
    const abort = () => reject(signal.reason);
    signal?.addEventListener("abort", abort);
    openCalls.set(id, (result) => {
      signal?.removeEventListener("abort", abort);
      if (result.status !== 0) return resolve(result);
      reject(new TypeError(`fetch failed: ${native.decode(result.body)}`));
    });
  });
}

const withoutFragment = (url) => url.split("#")[0];

function follow({ method, url, lines, content }, status, location) {
  const target = new URL(location, url);
  const dropped = [];
  if (target.origin !== new URL(url).origin) dropped.push("authorization", "cookie");
  if (status === 303 ? method !== "HEAD" : status <= 302 && method === "POST") {
    [method, content] = ["GET", null];
    dropped.push("content-encoding", "content-language", "content-location", "content-type");
  }
  for (const name of dropped) lines = native.withoutHeader(lines, name);
  return { method, url: withoutFragment(target.href), lines, content };
}

export function fetch(input, init) {
  // It throws, where a rejected promise would let the transaction commit.
  checkNoTransaction();
  return send(input, init);
}

async function send(input, init) {
  const request = new Request(input, init);
  let next = {
    method: request.method,
    url: withoutFragment(request.url),
    lines: linesIn(request),
    content: await takeContent(request),
  };
  for (let redirects = 0; redirects <= MOST_REDIRECTS; redirects++) {
    const { status, lines, body } = await call(next, request[internal].signal);
    const location = REDIRECTS.includes(status) ? native.headerValue(lines, "location") : null;
    if (location === null || request.redirect === "manual") {
      const content = allowsBody(status) && next.method !== "HEAD" ? body : null;
      return responseOf({ headers: lines, content, status, url: next.url, redirected: redirects > 0 });
    }
    if (request.redirect === "error") break;
    next = follow(next, status, location);
  }
  throw new TypeError("fetch failed: more redirects than allowed");
}
