// The header's verdict, and the four figures for the whole cluster.
import { areaUnder, byId, counted, duration, html, pathThrough, sum, svg, whole } from "./dom.js";
import { quantile } from "./rates.js";
import { staysOnRung } from "./table.js";

const POINTS = 120;
const histories = new Map();

function verdict({ guests, hosts, gateways, controllers, guests_without_spare }) {
  const waiting = guests.filter(({ state }) => state === "paused" || state === "recovering").length;
  const down = [...hosts, ...gateways, ...controllers].filter(({ state }) => state === "down").length;
  const serving = guests.filter(({ state }) => state === "serving").length;
  if (waiting) return ["bad", `${counted(waiting, "guest")} waiting for replicas`];
  const spent = guests.filter((guest) => guest.suspended || staysOnRung(guest)).length;
  const slowed = guests.filter(({ slowdown }) => slowdown > 0).length;
  if (spent) return ["bad", `${counted(spent, "guest")} out of slips`];
  if (down) return ["warn", `${counted(down, "node")} down`];
  if (slowed) return ["warn", `${counted(slowed, "guest")} slowed`];
  const words = `${counted(serving, "guest")} serving`;
  if (guests_without_spare) return ["warn", `${words}, ${whole(guests_without_spare)} with no spare host`];
  return ["good", words];
}

function sparkline(values) {
  const top = Math.max(...values) || 1;
  const points = values.map((value, at) => [at, 32 - (26 * value) / top]);
  return svg("svg", { viewBox: `0 0 ${Math.max(1, values.length - 1)} 34`, preserveAspectRatio: "none" },
    svg("path", { class: "area", d: areaUnder(points, 34) }),
    svg("path", { class: "line", d: pathThrough(points) }));
}

function tile(id, { title, value, figure, aside, tone = "up" }) {
  const history = [...(histories.get(id) ?? []), value].slice(-POINTS);
  histories.set(id, history);
  return html("div", { id, class: `card tile ${tone}` },
    html("p", { class: "note" }, title),
    html("strong", {}, figure),
    html("span", { class: "note" }, aside),
    sparkline(history));
}

function tiles({ guests, latency_bounds_ms: bounds }) {
  const replies = sum(guests, ({ rate }) => rate.replies);
  const late = sum(guests, ({ rate }) => rate.lateMedians);
  const latencies = [...bounds, Infinity].map((_, at) => sum(guests, ({ rate }) => rate.latencies[at] ?? 0));
  const p99 = quantile(0.99, latencies, bounds);
  const behind = guests.flatMap(({ replicas }) => replicas).filter(({ state }) => state !== "voting");
  return [
    tile("throughput", {
      title: "Voted replies", value: replies, figure: whole(replies), aside: "a second",
    }),
    tile("latency", {
      title: "Latency at the gateways, p99", value: p99 ?? 0, figure: duration(p99),
      aside: `p50 ${duration(quantile(0.5, latencies, bounds))}`,
    }),
    tile("late", {
      title: "Medians that moved", value: late, figure: whole(late), tone: late ? "warn" : "good",
      aside: `a second, ${whole(sum(guests, (guest) => guest.late_medians))} in all`,
    }),
    tile("behind", {
      title: "Replicas behind or down", value: behind.length, figure: whole(behind.length),
      aside: `${counted(sum(guests, (guest) => guest.rebuilds), "rebuild")} in all`,
      tone: behind.length ? "warn" : "good",
    }),
  ];
}

export function showSummary(status) {
  const [tone, words] = verdict(status);
  Object.assign(byId("verdict"), { className: `pill ${tone}`, textContent: words });
  const { hosts, gateways, controllers } = status;
  byId("census").textContent = [
    counted(hosts.length, "host"),
    `${whole(sum(hosts, (host) => host.replicas))} of ${counted(sum(hosts, (host) => host.slots), "slot")}`,
    counted(gateways.length, "gateway"),
    counted(controllers.length, "controller"),
  ].join("  ·  ");
  byId("tiles").replaceChildren(...tiles(status));
}
