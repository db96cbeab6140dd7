// Makes a guest of a JavaScript or TypeScript program: node build.mjs src/index.js shop.wasm
//
// Run it in a project that has installed `esbuild` and `qjsc`, which holds QuickJS's source.
import { mkdirSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import { fileURLToPath } from "node:url";

import { buildEngine, linkGuest } from "./engine.mjs";

const sdk = path.dirname(fileURLToPath(import.meta.url));
const requireOfProject = createRequire(path.resolve("package.json"));

async function bundle(entry) {
  const [fs, promises] = ["fs.js", "fs_promises.js"].map((name) => path.join(sdk, "node", name));
  const tercet = path.join(sdk, "tercet.js");
  const { outputFiles } = await requireOfProject("esbuild").build({
    stdin: {
      contents: `import { serve } from ${JSON.stringify(path.join(sdk, "web/serve.js"))};
                 import handler from ${JSON.stringify(path.resolve(entry))};
                 serve(handler);`,
      resolveDir: process.cwd(),
    },
    alias: { fs, "node:fs": fs, "fs/promises": promises, "node:fs/promises": promises, tercet },
    nodePaths: [path.resolve("node_modules")], // For an entry that is outside the project.
    bundle: true,
    write: false,
    format: "iife",
    conditions: ["workerd", "worker"],
    // Private fields stay, since their imitation by WeakMaps is several times slower.
    target: "es2022",
    supported: {
      "class-private-brand-check": false,
      "class-static-blocks": false,
      "regexp-match-indices": false,
    },
  });
  return outputFiles[0].contents;
}

async function main([entry, output, ...rest]) {
  if (!output || rest.length) throw new Error("Usage: node build.mjs ENTRY.js OUTPUT.wasm");
  const source = await bundle(entry);
  mkdirSync(path.dirname(output), { recursive: true });
  // The lines of a stack trace are this file's.
  writeFileSync(`${output}.js`, source);
  const qjsc = path.dirname(requireOfProject.resolve("qjsc/package.json"));
  await linkGuest(await buildEngine(sdk, path.join(qjsc, "deps/quickjs_2021_03_27")), source, output);
}

main(process.argv.slice(2)).catch((error) => {
  // esbuild has printed its own.
  if (!error.errors) console.error(error.message);
  process.exit(1);
});
