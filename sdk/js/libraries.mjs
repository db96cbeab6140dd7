// Bundles the parts of the runtime that web/libraries.js loads on first use.
import fs from "node:fs";
import path from "node:path";

import { localeTablesFor, needsLocales } from "./icu/tables.mjs";
import { SYNTAX } from "./mends.mjs";

// The releases that the conformance suites were run with. web/streams.js reads one private field.
export const LIBRARY_PACKAGES = { "web-streams-polyfill": "4.5.1", "whatwg-url-minimum": "0.2.0" };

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
    bundle: true,
    write: false,
    format: "iife",
    globalName: "library",
    ...SYNTAX,
  });
  return Buffer.from(`(() => { ${outputFiles[0].text}\nreturn { ...library }; })()`);
}

/**
 * @param {any} esbuild
 * @param {string} sdk
 * @param {string[]} inputs The files of the program's bundle.
 */
export function bundleLibraries(esbuild, sdk, inputs) {
  const libraries = Object.keys(LIBRARY_PACKAGES).map((name) => bundleLibrary(esbuild, name));
  const files = inputs.filter((file) => !path.resolve(file).startsWith(sdk + path.sep) && fs.existsSync(file));
  /** @param {string[]} names */
  const textOf = (names) => names.map((file) => fs.readFileSync(file, "utf8")).join("\n");
  const listed = fs.existsSync("package.json") ? JSON.parse(textOf(["package.json"]).trim()).tercet?.locales : undefined;
  if (listed || needsLocales(textOf(files))) {
    const tables = localeTablesFor(textOf(files.filter((file) => !file.includes("node_modules/"))), listed ?? []);
    libraries.push(bundleLibrary(esbuild, path.join(sdk, "intl/index.js"), tables));
  }
  return Promise.all(libraries);
}
