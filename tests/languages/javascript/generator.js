// Makes programs of closures, loops, async functions, generators, timers and collections. Each is the
// body of an async function that returns a list of what it saw, which must not depend on the engine.
//
// Run by Node with a first seed and a count, it prints each program as a guest's build would pass it on, beside
// what Node makes of the original.
import { createRequire } from "node:module";

import { SYNTAX } from "../../../sdk/js/mends.mjs";

const esbuild = createRequire(new URL("../../../guests/languages/ledger-hono/", import.meta.url))("esbuild");

function programOf(seed) {
  let state = Math.imul(seed, 2654435761) >>> 0;
  const below = (limit) => ((state = (Math.imul(state, 1103515245) + 12345) >>> 0) >>> 8) % limit;
  const anyOf = (choices) => choices[below(choices.length)];
  const oneOf = (...makers) => anyOf(makers)();
  let names = 0;
  const fresh = () => `v${names++}`;

  // `scope` lists the numbers that may be read and those that may be assigned, and says what may jump or wait.
  function number(scope, depth = 2) {
    if (depth === 0) return below(3) ? anyOf(scope.read) : anyOf(["0", "-0", "1", "2", "7", "3.5", "2147483647", "2 ** 53"].map((n) => `(${n})`));
    const inner = () => number(scope, below(depth));
    return oneOf(
      inner,
      () => `(${inner()} ${anyOf(["+", "-", "*", "%", "/", "|", "^", ">>>", "<<", "&&", "||", "??"])} ${inner()})`,
      () => `(${inner()} ${anyOf(["<", "===", ">="])} ${inner()} ? ${inner()} : ${inner()})`,
      () => `(${anyOf(scope.written)}${anyOf(["++", "--"])})`,
      () => `(${anyOf(scope.written)} ${anyOf(["=", "+=", "||=", "&&="])} ${inner()})`,
      () => `Math.${anyOf(["floor", "round", "abs", "trunc"])}(${inner()})`,
      () => `Number(BigInt(${inner()} & 15))`,
      () => `(map.get(${key(scope)}) ?? -1)`,
      () => `(notes.get(anyObject(${inner()}))?.number ?? -2)`,
      () => `((${anyOf(["account?.add", "account.none", "account.add"])})?.(${inner()}) ?? -3)`,
      () => `(() => ${number({ ...scope, waits: false }, depth - 1)})()`,
      () => (scope.waits ? `(await ${inner()})` : inner()),
    );
  }
  // The same small number, held as an integer or as a float.
  const key = (scope) => oneOf(() => `(${number(scope, 0)} & 7)`, () => `(${number(scope, 0)} & 7) / 2 * 2`, () => `${below(8) / 2} * 2`, () => number(scope, 0));

  const withName = (scope, name, more) => ({ ...scope, read: [...scope.read, name, name], ...more });
  const inFunction = (scope, waits) => ({ ...scope, waits, loops: [] });

  function block(scope, depth) {
    const name = fresh();
    const inner = withName(scope, name, { written: [...scope.written, name] });
    return `{ let ${name} = ${number(scope)};\n${Array.from({ length: 1 + below(4) }, () => statement(inner, depth)).join("\n")} }`;
  }

  function simple(scope) {
    const value = () => number(scope);
    const later = () => number(inFunction(scope, false));
    return oneOf(
      () => `see(${value()});`,
      () => `closures.push(() => ${later()});`,
      () => `closures.push(() => ${anyOf(scope.read)});`,
      () => `see(closures.at(-1 - ${below(4)})?.());`,
      () => `map.set(${key(scope)}, ${value()});`,
      () => `see(${anyOf(["map", "set"])}.${anyOf(["has", "delete"])}(${key(scope)}));`,
      () => `see(set.add(${key(scope)}).size);`,
      () => `{ const node = { number: ${value()} }; node.self = () => node; notes.set(objects[${below(4)}] = node, { node, number: ${value()} }); }`,
      () => `clearTimeout(timers.pop());`,
      () => `see((${value()} | 0).toString(${anyOf([2, 16, 36])}), ${value()}.toFixed(${below(4)}));`,
      () => (scope.waits ? anyOf(["await sleep();", "await null;"]) : `see(${value()});`),
      () => (scope.loops.length ? `if (${value()} & 1) ${anyOf(["continue", "continue", "break"])} ${anyOf(["", ...scope.loops])};` : `see(${value()});`),
    );
  }

  function statement(scope, depth) {
    if (depth === 0 || below(2)) return simple(scope);
    const [name, label] = [fresh(), fresh()];
    const loop = (head) => `${label}: for ${head} ${block(withName(scope, name, { loops: [...scope.loops, label] }), depth - 1)}`;
    const body = (waits) => block(inFunction(scope, waits), depth - 1);
    return oneOf(
      () => loop(`(let ${name} = 0; ${name} < 3; ${name}++)`),
      () => loop(`(const ${name} of ${anyOf(["counted(3)", "[...set].slice(0, 3)", "[...map.values()].slice(-2)"])})`),
      () => loop(scope.waits ? `await (const ${name} of slowly(2))` : `(const { number: ${name} } of objects.slice(0, 2))`),
      () => `if (${number(scope)} & 1) ${block(scope, depth - 1)} else ${block(scope, depth - 1)}`,
      () => `try { ${block(scope, depth - 1)} if (${number(scope)} & 1) throw 5; } catch (${name}) { see(${name}); } finally ${block(scope, depth - 1)}`,
      () => (scope.waits ? `for (const ${name} of [1, 0]) try { for await (const _ of slowly(2)) { see(${name}); if (${name}) throw 6; } } catch (error) { see(error); }` : simple(scope)),
      () => `try ${block(scope, depth - 1).replace(/}$/, `if (${number(scope)} & 1) throw 7; }`)} catch {}`,
      () => `switch (${number(scope)} & 3) { case 0: ${block(scope, depth - 1)} case 1: see(1); break; default: ${block(scope, depth - 1)} }`,
      () => `(async () => ${body(true)})();`,
      // Nothing but its closures refers to this one again.
      () => `(async () => { const ${name} = { number: ${number(inFunction(scope, true))} }; closures.push(() => ${name}.number); await new Promise(() => {}); })();`,
      () => `timers.push(after(() => ${body(false)}));`,
      () => `queueMicrotask(() => ${body(false)});`,
      () => `Promise.${anyOf(["all", "race", "allSettled"])}([sleep(), ${number(scope)}]).then(() => ${body(false)});`,
      () => `{ const run = (function* () { try { const [${name} = yield 1] = [undefined, 2]; ${body(false)} yield ${name}; } finally { see("ended"); } })();
               see(run.next().value, run.${anyOf(["next", "return"])}(${number(scope)}).value, run.return(3).done); }`,
    );
  }

  // All timers have one delay, so they fire in the order of their making.
  return `"use strict";
    const seen = [], closures = [], timers = [], map = new Map(), set = new Set(), notes = new WeakMap();
    const objects = [0, 1, 2, 3].map((number) => ({ number })), anyObject = (number) => objects[number & 3];
    const account = { total: 0, add(amount) { return (this.total += amount); } };
    const see = (...values) => seen.push(values.map((value) => (Object.is(value, -0) ? "-0" : String(value))).join());
    let made = 0, a = 1, b = 2;
    const after = (action) => (made++, setTimeout(action, 1));
    const sleep = () => new Promise(after);
    function* counted(count) { try { for (let at = 0; at < count; at++) yield at; } finally { see("closed"); } }
    async function* slowly(count) { for (let at = 0; at < count; at++) yield await at; }
    ${Array.from({ length: 4 }, () => block({ read: ["a", "b"], written: ["a", "b"], waits: true, loops: [] }, 3)).join("\n")}
    for (let before; before !== made; await sleep()) before = made + 1;
    // Enough cycles for a collection, and for whatever that freed to be used again.
    for (let count = 0; count < 3000; count++) { const node = { number: -count }; node.self = node; }
    see(...closures.slice(0, 200).map((closure) => closure()), ...map, ...set);
    return seen;`;
}

const AsyncFunction = (async () => {}).constructor;
const [first, count] = process.argv.slice(2).map(Number);
const results = [];
for (let seed = first; seed < first + count; seed++) {
  const source = programOf(seed);
  const { code } = await esbuild.transform(`async function program() { ${source} }`, SYNTAX);
  results.push({ seed, source: `${code} return program();`, seen: await new AsyncFunction(source)() });
}
console.log(JSON.stringify(results));
