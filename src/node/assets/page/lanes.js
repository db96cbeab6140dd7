// One guest's newest decisions: a lane for each host that proposed, and one for the median.
// Healthy replicas all propose the anchor, so on one shared chart they would hide each other.
import { areaUnder, byId, duration, pathThrough, svg } from "./dom.js";

const SPAN_MS = 15_000;
const MOST_PROPOSERS = 5;
const MARGIN = { left: 84, right: 66, bottom: 20 };
const COLUMN = 2; // Pixels. Each column shows the worst of its batches.
const SCALES_MS = [50, 100, 200, 300, 500, 1000, 2000, 5000, 20_000];

export class Lanes {
  #batches = new Map();
  #lags = new Map(); // Of the slow seats. Within its grace, such a seat still proposes the anchor.
  #newest = { anchor: 0, seenAt: 0 };

  // A batch comes again in later answers, by when it may have its slowest proposal too.
  add(decisions) {
    for (const { batch, anchor_ns, time_ns, proposals } of decisions) {
      const anchor = anchor_ns / 1e6;
      if (!this.#batches.has(batch)) this.#batches.set(batch, { anchor, late: new Map(this.#lags) });
      const entry = this.#batches.get(batch);
      entry.median = (time_ns - anchor_ns) / 1e6;
      for (const proposal of proposals) {
        const late = (proposal.time_ns - anchor_ns) / 1e6;
        entry.late.set(proposal.host, Math.max(late, entry.late.get(proposal.host) ?? 0));
      }
      if (anchor > this.#newest.anchor) this.#newest = { anchor, seenAt: performance.now() };
    }
    for (const [batch, { anchor }] of this.#batches) {
      if (anchor < this.#now() - SPAN_MS) this.#batches.delete(batch);
    }
  }

  // Virtual time keeps pace with real time, so the chart moves on while the guest is idle.
  #now() {
    return this.#newest.anchor + performance.now() - this.#newest.seenAt;
  }

  // The seats, after as many of those who have left as there is room for.
  #proposers(guest) {
    const states = new Map(guest.replicas.map(({ host, state }) => [host, state]));
    const heard = new Set();
    for (const { late } of this.#batches.values()) for (const host of late.keys()) heard.add(host);
    const gone = [...heard].filter((host) => !states.has(host)).map((host) => [host, "gone"]);
    return [...gone, ...states].slice(-MOST_PROPOSERS);
  }

  // Runs of [x, milliseconds], broken wherever there were batches with no value, or long none.
  #runs(valueOf, width) {
    const start = this.#now() - SPAN_MS;
    const columns = new Map();
    for (const batch of this.#batches.values()) {
      const column = Math.max(0, Math.round((((batch.anchor - start) / SPAN_MS) * width) / COLUMN));
      columns.set(column, Math.max(columns.get(column) ?? -1, valueOf(batch) ?? -1));
    }
    const runs = [[]];
    for (const [column, value] of [...columns].sort(([a], [b]) => a - b)) {
      const x = MARGIN.left + column * COLUMN;
      if (value < 0 || x - runs.at(-1).at(-1)?.[0] > width / 15) runs.push([]);
      if (value >= 0) runs.at(-1).push([x, value]);
    }
    return runs.filter((run) => run.length);
  }

  show(guest) {
    const slow = (guest?.replicas ?? []).filter(({ state }) => state === "slow");
    this.#lags = new Map(slow.map(({ host, lag_ms }) => [host, lag_ms]));
    const chart = byId("lanes");
    const width = chart.clientWidth - MARGIN.left - MARGIN.right;
    const height = chart.clientHeight - MARGIN.bottom;
    if (!guest) return chart.replaceChildren(notice("Deploy a guest, and it shows here.", height));

    const lanes = this.#proposers(guest).map(([host, state]) => ({
      name: host, kind: `proposer ${state}`, caption: state === "gone" ? "replaced" : state,
      runs: this.#runs(({ late }) => late.get(host), width),
    }));
    lanes.push({
      name: "median", kind: "median", caption: "delivered",
      runs: this.#runs(({ median }) => median, width),
    });
    for (const lane of lanes) lane.worst = Math.max(-1, ...lane.runs.flat().map(([, ms]) => ms));
    const worst = Math.max(...lanes.map((lane) => lane.worst));
    const frame = {
      width, height: height / lanes.length, scale: SCALES_MS.find((ms) => ms >= worst) ?? worst,
    };
    chart.replaceChildren(
      ...timeAxis(width, height),
      ...lanes.map((lane, at) => drawLane(lane, at * frame.height, frame)),
      worst < 0 ? notice("No inputs lately, so nothing to propose.", height) : "");
  }
}

const notice = (words, height) =>
  svg("text", { x: "50%", y: height * 0.38, "text-anchor": "middle" }, words);

function timeAxis(width, height) {
  return [0, 1, 2, 3].flatMap((step) => {
    const x = MARGIN.left + width * (1 - step / 3);
    return [
      svg("path", { class: "rule", d: `M${x} 0V${height - 6}` }),
      svg("text", { x, y: height + 12, "text-anchor": "middle" },
        step ? `${(SPAN_MS * step) / 3000} s ago` : "now"),
    ];
  });
}

function drawLane({ name, kind, caption, runs, worst }, top, { width, height, scale }) {
  const floor = top + height - 12;
  const middle = top + height / 2;
  const curves = runs.flatMap((run) => {
    const points = run.map(([x, ms]) => [x, floor - (ms / scale) * (height - 16)]);
    const late = run.some(([, ms]) => ms > 0);
    return [
      svg("path", { class: "area", d: areaUnder(points, floor) }),
      svg("path", { class: "line", d: pathThrough([points[0], ...points]) }),
      late ? svg("path", { class: "line late", d: lateParts(points, floor) }) : "",
    ];
  });
  const right = MARGIN.left + width + 10;
  return svg("g", { class: `lane ${kind}`, "data-name": name, "data-worst-ms": worst },
    svg("rect", { class: "band", x: MARGIN.left, y: top, width, height: height - 6, rx: 4 }),
    svg("text", { class: "name", y: middle - 5 }, name.length > 10 ? `…${name.slice(-9)}` : name),
    svg("text", { y: middle + 11 }, caption),
    svg("text", { x: right, y: middle - 5 }, worst < 0 ? "" : "at most"),
    svg("text", { x: right, y: middle + 11 }, worst < 0 ? "" : `+${duration(worst)}`),
    ...curves);
}

// Every segment that has an end above the floor.
function lateParts(points, floor) {
  return points.slice(1)
    .map((point, at) => (Math.min(point[1], points[at][1]) < floor ? pathThrough([points[at], point]) : ""))
    .join("");
}
