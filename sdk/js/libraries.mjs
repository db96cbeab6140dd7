// Bundles the parts of the runtime that web/libraries.js loads on first use.
import fs from "node:fs";
import path from "node:path";

import { localeTablesFor, needsLocales } from "./icu/tables.mjs";
import { SYNTAX } from "./mends.mjs";
import { LIBRARY_NAMES } from "./web/library_names.mjs";

// The releases that the conformance suites were run with. web/streams.js reads one private field.
export const LIBRARY_PACKAGES = {
  "@exodus/bytes": "1.16.0",
  "web-streams-polyfill": "4.5.1",
  "whatwg-mimetype": "5.0.0",
  "whatwg-url-minimum": "0.2.0",
};

const MENTION_OF_FORMS = /\b([Bb]lob|File|[Ff]ormData)\b/;
const MENTION_OF_ENCODINGS = /TextEncoderStream|TextDecoder(?!\(\s*(\)|["'`](utf|UTF)-?8["'`]))/;

/**
 * Gives a script whose value is the exports of `entry`.
 * @type {(esbuild: any, entry: string, localeTables?: string) => Promise<Buffer>}
 */
async function bundleLibrary(esbuild, entry, localeTables) {
  /** @param {any} build */
  const setup = (build) => {
    build.onResolve({ filter: /^tercet:locale-tables$/ }, () => ({ path: "tables", namespace: "icu" }));
    build.onLoad({ filter: /./, namespace: "icu" }, () => ({ contents: localeTables }));
  };
  const { outputFiles } = await esbuild.build({
    stdin: { contents: `export * from ${JSON.stringify(entry)};`, resolveDir: process.cwd() },
    plugins: [{ name: "locale tables", setup }],
    nodePaths: [path.resolve("node_modules")], // For an SDK that is outside the project.
    platform: "neutral", // A package's code for browsers relies on the very API that it is to provide here.
    mainFields: ["module", "main"],
    bundle: true,
    write: false,
    format: "iife",
    globalName: "library",
    ...SYNTAX,
  });
  return Buffer.from(`(() => { ${outputFiles[0].text}\nreturn { ...library }; })()`);
}

/**
 * Gives a script for each of LIBRARY_NAMES. That of a library that the program cannot need is empty.
 * @param {any} esbuild
 * @param {string} sdk
 * @param {string[]} inputs The files of the program's bundle.
 */
export function bundleLibraries(esbuild, sdk, inputs) {
  const files = inputs.filter((file) => !path.resolve(file).startsWith(sdk + path.sep) && fs.existsSync(file));
  /** @param {string[]} names */
  const textOf = (names) => names.map((file) => fs.readFileSync(file, "utf8")).join("\n");
  const text = textOf(files);
  const listed = fs.existsSync("package.json") ? JSON.parse(textOf(["package.json"]).trim()).tercet?.locales : undefined;
  const tables = listed || needsLocales(text)
    ? localeTablesFor(textOf(files.filter((file) => !file.includes("node_modules/"))), listed ?? [])
    : undefined;
  const entries = {
    streams: path.join(sdk, "web/stream_library.js"),
    urls: "whatwg-url-minimum",
    intl: tables && path.join(sdk, "intl/index.js"),
    forms: MENTION_OF_FORMS.test(text) && path.join(sdk, "forms/index.js"),
    encodings: MENTION_OF_ENCODINGS.test(text) && "@exodus/bytes/encoding.js",
  };
  return Promise.all(LIBRARY_NAMES.map((name) => (entries[name] ? bundleLibrary(esbuild, entries[name], tables) : Buffer.alloc(0))));
}
