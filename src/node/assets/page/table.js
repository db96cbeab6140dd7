// The guests, those in trouble first. Only so many are drawn: the filter finds the rest.
import { byId, duration, html, whole } from "./dom.js";
import { quantile } from "./rates.js";

const MOST_ROWS = 50;
const { compare } = new Intl.Collator("en", { numeric: true });

// Healthy guests hold a rung for a moment now and then. Only one that is out of slips stays there.
export function staysOnRung({ rung, slips_left }) {
  return rung > 0 && slips_left === 0;
}

function withFourthSeat({ replicas, seats, standby: host, standby_state: state }) {
  return seats === 4 ? [...replicas, { host, state: state === "ready" ? "voting" : state }] : replicas;
}

function trouble(guest) {
  const { state, replicas, slowdown, suspended } = guest;
  if (state === "paused" || state === "recovering" || suspended) return 3;
  if (staysOnRung(guest) || slowdown > 0 || replicas.some((replica) => replica.state !== "voting")) return 2;
  return state === "serving" ? 0 : 1;
}

export function inOrderOfConcern(guests) {
  return guests.toSorted((a, b) => trouble(b) - trouble(a) || compare(a.name, b.name));
}

function matches(guest, word) {
  return guest.name.includes(word) || [guest.tenant, guest.state, guest.gateway].includes(word) ||
    withFourthSeat(guest).some(({ host, state }) => host === word || state === word);
}

// The slips, the budget that is left, the deadline, the rung and the bound.
function leakCells(guest) {
  const { slips, slips_by_kind, slips_left, slip_budget, debt_s, deadline_ms, rung, leak_bound: bound, rate } = guest;
  const cell = (text, tone = "", title = "") => html("td", { class: `number ${tone}`, title }, text);
  if (!bound) return [cell("–"), cell("–"), cell("–"), cell("–"), cell("no bound", "warn", "Its outputs are on no schedule.")];
  const kinds = slips_by_kind.map(({ kind, slips: count }) => `${count} ${kind}`).join(", ");
  return [
    cell(whole(slips), rate.slips ? "warn" : "", kinds),
    cell(`${whole(slips_left)} of ${whole(slip_budget)}`, slips_left < slip_budget / 4 ? "warn" : "",
      `What it owes takes ${whole(debt_s)} s to pay off.`),
    cell(`${deadline_ms} ms`),
    cell(whole(rung), staysOnRung(guest) ? "bad" : rung > 0 ? "warn" : ""),
    cell(`${whole(bound.burst_bits)} + ${bound.bits_per_second.toPrecision(2)}/s`),
  ];
}

function row(guest, isWatched, bounds) {
  const chip = ({ host, state, learner }) =>
    html("span", { class: `pill chip ${state}`, title: state }, learner ? `+${host}` : host);
  const number = (text, tone = "") => html("td", { class: `number ${tone}` }, text);
  const lag = Math.max(0, ...guest.replicas.map(({ lag_ms, learner }) => (learner ? 0 : lag_ms)));
  return html("tr", { class: isWatched ? "watched" : "", "data-guest": guest.name },
    html("td", {}, html("a", { href: `#${guest.name}` }, guest.name)),
    html("td", { class: guest.suspended ? "bad" : guest.state, title: guest.reason },
      guest.suspended ? "suspended" : guest.slowdown > 0 ? `${guest.state}, slowed` : guest.state),
    html("td", {}, ...withFourthSeat(guest).map(chip)),
    number(duration(lag), guest.replicas.some(({ state }) => state !== "voting") ? "warn" : ""),
    number(whole(guest.rate.replies)),
    number(duration(quantile(0.99, guest.rate.latencies, bounds))),
    number(whole(guest.late_medians), guest.rate.lateMedians ? "warn" : ""),
    number(whole(guest.rebuilds)),
    ...leakCells(guest));
}

export function showTable({ guests, latency_bounds_ms }, watched, filter) {
  const shown = inOrderOfConcern(guests.filter((guest) => matches(guest, filter))).slice(0, MOST_ROWS);
  byId("shown").textContent = shown.length < guests.length ? `${shown.length} of ${whole(guests.length)}` : "";
  byId("rows").replaceChildren(...shown.map((guest) => row(guest, guest === watched, latency_bounds_ms)));
}
