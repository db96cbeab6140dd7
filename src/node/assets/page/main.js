// Polls the leading controller and keeps the page's parts up to date. Every URL is relative, and so
// carries the viewer's token that is in the page's own.
import { byId, html } from "./dom.js";
import { showChanges } from "./feed.js";
import { Lanes } from "./lanes.js";
import { HostMap } from "./map.js";
import { Rates } from "./rates.js";
import { showSummary } from "./summary.js";
import { inOrderOfConcern, showTable } from "./table.js";

// A gateway remembers 128 decisions of each guest, which is 640 ms of a busy one.
const DECISIONS_PERIOD_MS = 100;
const STATUS_PERIOD_MS = 1000;
const PATIENCE_MS = 5000;

const rates = new Rates();
const map = new HostMap();
let status = null;
let watched = null;
let lanes = new Lanes();
let pointedHost = null;

async function get(path) {
  const options = { redirect: "manual", signal: AbortSignal.timeout(PATIENCE_MS) };
  const response = await fetch(`../v1/${path}`, options);
  // Another controller leads now. This one redirects the page itself there too.
  if (response.type === "opaqueredirect") location.reload();
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

// A slow answer lengthens the rest after it, so a watcher cannot keep a controller busy.
async function poll(period, step) {
  for (;;) {
    const start = performance.now();
    if (!document.hidden) await step().catch(reportError);
    const taken = performance.now() - start;
    await new Promise((wake) => setTimeout(wake, Math.min(PATIENCE_MS, Math.max(period - taken, 2 * taken))));
  }
}

function showChoice() {
  if (!status) return;
  const named = (name) => status.guests.find((guest) => guest.name === name);
  const guest = named(location.hash.slice(1)) ?? named(watched?.name) ?? inOrderOfConcern(status.guests)[0];
  if (guest?.id !== watched?.id) lanes = new Lanes();
  watched = guest;
  byId("watched").textContent = guest?.name ?? "";
  byId("reason").textContent = guest?.reason ?? "";
  showTable(status, watched, byId("filter").value.trim());
  showTriangles();
}

function showTriangles() {
  map.showGuests(status, watched, pointedHost ?? byId("filter").value.trim());
}

function showLost(error) {
  const others = (status?.controllers ?? []).filter(({ leader }) => !leader);
  const link = ({ id, admin_url }) => html("a", { href: admin_url + location.pathname }, `Try ${id}`);
  byId("lost").replaceChildren(
    `The controller does not answer (${error.message}). What is below is old.`,
    ...others.filter(({ admin_url }) => admin_url.startsWith("http")).map(link));
}

async function refreshStatus() {
  const fresh = await get("status").catch(showLost);
  byId("lost").hidden = Boolean(fresh);
  if (!fresh) return;
  rates.annotate(fresh.guests);
  if (status) showChanges(status, fresh);
  status = fresh;
  showSummary(status);
  map.showHosts(status);
  showChoice();
}

async function refreshDecisions() {
  const asking = lanes;
  // A guest between two gateways has none to give, and its status says why.
  if (watched) asking.add(await get(`guests/${watched.name}/decisions`).catch(() => []));
  if (status) lanes.show(watched);
}

const dataOf = (event, name) => event.target.closest(`[data-${name}]`)?.dataset[name] ?? null;

// On pressing, not on clicking: what was pressed may be redrawn before it is let go.
byId("rows").addEventListener("pointerdown", (event) => { location.hash = dataOf(event, "guest"); });
byId("map").addEventListener("pointerdown", (event) => {
  byId("filter").value = dataOf(event, "host") ?? "";
  showChoice();
});
for (const kind of ["pointermove", "pointerleave"]) {
  byId("map").addEventListener(kind, (event) => {
    const host = dataOf(event, "host");
    if (host === pointedHost) return;
    pointedHost = host;
    showTriangles();
  });
}
byId("filter").addEventListener("input", showChoice);
addEventListener("hashchange", showChoice);

poll(STATUS_PERIOD_MS, refreshStatus);
poll(DECISIONS_PERIOD_MS, refreshDecisions);
