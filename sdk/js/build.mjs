// Makes a guest of a JavaScript or TypeScript program: node build.mjs src/index.js shop.wasm
//
// Run it in a project that has installed the packages that `tercet new` names. `@scriptc/runtime` holds QuickJS's source.
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import { fileURLToPath } from "node:url";

import { buildEngine, linkGuest } from "./engine.mjs";
import { bundleLibraries, LIBRARY_PACKAGES } from "./libraries.mjs";
import { SYNTAX } from "./mends.mjs";

const ENGINE_PACKAGE = "@scriptc/runtime";
const PACKAGES = { [ENGINE_PACKAGE]: "0.1.7", esbuild: "0.28.2", ...LIBRARY_PACKAGES };
const sdk = path.dirname(fileURLToPath(import.meta.url));
const requireOfProject = createRequire(path.resolve("package.json"));
// What esbuild's keepNames calls for each named closure, whenever one is made.
const NAME_KEEPER = /(?<=^var __name\d* = )\(target, value\) => .*(?=;$)/m;

async function bundle(entry) {
  const [fs, promises] = ["fs.js", "fs_promises.js"].map((name) => path.join(sdk, "node", name));
  const tercet = path.join(sdk, "tercet.js");
  const { outputFiles, metafile } = await requireOfProject("esbuild").build({
    stdin: {
      contents: `import { serve } from ${JSON.stringify(path.join(sdk, "web/serve.js"))};
                 import handler from ${JSON.stringify(path.resolve(entry))};
                 serve(handler);`,
      resolveDir: process.cwd(),
    },
    alias: { fs, "node:fs": fs, "fs/promises": promises, "node:fs/promises": promises, tercet },
    nodePaths: [path.resolve("node_modules")], // For an entry that is outside the project.
    define: { "process.env.NODE_ENV": "process.env.NODE_ENV" }, // Or esbuild puts "development" there.
    bundle: true,
    write: false,
    metafile: true,
    // A module with no imports left, as the body of a function. So it may `await` at its top level.
    format: "esm",
    supported: { "import-meta": false },
    banner: { js: "(async () => {" },
    footer: { js: "})()" },
    conditions: ["workerd", "worker"],
    ...SYNTAX,
  });
  return { source: Buffer.from(outputFiles[0].text.replace(NAME_KEEPER, "globalThis.tercetNative.keepName")), inputs: Object.keys(metafile.inputs) };
}

const folderOf = (name) => requireOfProject.resolve.paths(name).map((modules) => path.join(modules, name)).find(existsSync);

function checkPackages() {
  const missing = Object.entries(PACKAGES).filter(([name]) => !folderOf(name)).map((pair) => pair.join("@"));
  if (missing.length) throw new Error(`Packages are missing. Run: npm install --save-dev --save-exact ${missing.join(" ")}`);
}

async function main([entry, output, ...rest]) {
  if (!output || rest.length) throw new Error("Usage: node build.mjs ENTRY.js OUTPUT.wasm");
  checkPackages();
  const { source, inputs } = await bundle(entry);
  const libraries = await bundleLibraries(requireOfProject("esbuild"), sdk, inputs);
  mkdirSync(path.dirname(output), { recursive: true });
  // The lines of a stack trace are this file's.
  writeFileSync(`${output}.js`, source);
  const engine = await buildEngine(sdk, path.join(folderOf(ENGINE_PACKAGE), "vendor/quickjs-ng"));
  await linkGuest(engine, [source, ...libraries], output);
}

main(process.argv.slice(2)).catch((error) => {
  // esbuild has printed its own.
  if (!error.errors) console.error(error.message);
  process.exit(1);
});
