// The routes of test_thresholds.py. A query is a number of MiB, or of levels.
const mibs = (count) => Array.from({ length: count }, () => new Uint8Array(1 << 20));

const held = {};

const nested = (levels) => Array.from({ length: levels }).reduce((inner) => [inner], []);

const routes = {
  report: (count) => mibs(count).length,
  keep: (count) => (held.kept = mibs(count)).length,
  buffer: (count) => new Uint8Array(count << 20).length,
  text: (count) => "x".repeat(count << 20).length,
  // Neither makes an object as its strings pile up.
  linesByLoop(count) {
    const lines = [];
    while (lines.length < count * 16) lines.push("x".repeat(1 << 16));
  },
  linesByCallback: (count) => Array.from({ length: count * 16 }, () => "x".repeat(1 << 16)),
  // Each cycle outlives a collection of young objects, as one that awaits a call does.
  litter(count) {
    held.order = { receipt: mibs(count) };
    held.order.itself = held.order;
  },
  parse: (levels) => JSON.parse("[".repeat(levels) + "]".repeat(levels)),
  revive: (levels) => JSON.parse(`${'{"a":'.repeat(levels)}1${"}".repeat(levels)}`, (_, value) => value),
  stringify: (levels) => JSON.stringify(nested(levels)),
  clone: (levels) => structuredClone(nested(levels)),
  flat: (levels) => nested(levels).flat(Infinity),
  join: (levels) => `${nested(levels)}`,
  pattern: (levels) => new RegExp("(?:".repeat(levels) + ")".repeat(levels)),
};

export default {
  fetch(request) {
    const { pathname, search } = new URL(request.url);
    try {
      routes[pathname.slice(1)](Number(search.slice(1)));
      return new Response();
    } catch (error) {
      return new Response(`${error}`, { status: 400 });
    }
  },
};
