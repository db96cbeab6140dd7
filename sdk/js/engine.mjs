// Compiles QuickJS and native/ to WebAssembly, once for each user, and links programs with them.
import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { promisify } from "node:util";

import { mend } from "./mends.mjs";

const QUICKJS_SOURCES = ["quickjs.c", "libregexp.c", "libunicode.c", "dtoa.c"];
const TARGET = ["--target=wasm32-wasi", "-mbulk-memory", "-msign-ext", "-mnontrapping-fptoint"];
// With a plain -O2, clang would also run wasm-opt wherever that happens to be installed.
const COMPILE = ["-c", "-Xclang", "-O2", "-ftls-model=local-exec", "-funsigned-char", "-DNDEBUG"];
const QUICKJS = ["-w", "-fwrapv", "-D_GNU_SOURCE"];
const LINK = ["-Wl,--stack-first,-z,stack-size=1048576,--strip-debug"];

export const CACHE = path.join(process.env.XDG_CACHE_HOME || path.join(os.homedir(), ".cache"), "tercet");

async function clang(...options) {
  try {
    await promisify(execFile)(process.env.CLANG ?? "clang", [...TARGET, ...options]);
  } catch (error) {
    const packages = "clang, lld, wasi-libc and libclang-rt-14-dev-wasm32";
    throw new Error(`${error.stderr || error.message}\nOn Debian, this needs ${packages}.`);
  }
}

const filesIn = (...folder) =>
  fs.readdirSync(path.join(...folder)).sort().map((name) => path.join(...folder, name));
const objectIn = (folder, source) => path.join(folder, `${path.parse(source).name}.o`);
const objectsIn = (folder, except) =>
  filesIn(folder).filter((file) => file.endsWith(".o") && path.basename(file) !== except);

async function compileInto(folder, sdk, quickjs) {
  for (const name of QUICKJS_SOURCES) {
    fs.writeFileSync(path.join(folder, name), mend(name, fs.readFileSync(path.join(quickjs, name), "utf8")));
  }
  const theirs = QUICKJS_SOURCES.map((name) => path.join(folder, name));
  const compile = (options) => (source) =>
    clang(...COMPILE, "-isystem", quickjs, "-I", path.dirname(sdk), ...options, source, "-o", objectIn(folder, source));
  await Promise.all([
    ...theirs.map(compile([...QUICKJS, "-I", path.join(sdk, "native"), "-include", path.join(sdk, "native/port.h")])),
    ...filesIn(sdk, "native").filter((file) => file.endsWith(".c"))
      .map(compile(["-Wall", "-Wextra"])),
  ]);
  const compiler = path.join(folder, "compiler.wasm");
  await clang(...LINK, "-mexec-model=reactor", ...objectsIn(folder, "main.o"), "-o", compiler);
}

// Returns the folder of the results, which is named by all that they were made of.
export async function buildEngine(sdk, quickjs) {
  const ownFiles = filesIn(sdk, "native");
  const hash = createHash("sha256");
  const others = ["engine.mjs", "mends.mjs", "speedups.mjs", "../tercet.h", "../tercet_json.h", "../tercet_store.h", "../tercet_timers.h", "../tercet_crypto.h"].map((name) => path.join(sdk, name));
  for (const file of [...ownFiles, ...others, path.join(quickjs, "quickjs.c")]) hash.update(fs.readFileSync(file));
  const engine = path.join(CACHE, `quickjs-${hash.digest("hex").slice(0, 16)}`);
  if (fs.existsSync(engine)) return engine;

  console.error(`Compiling QuickJS into ${engine}. This is needed only once.`);
  fs.mkdirSync(CACHE, { recursive: true });
  const draft = fs.mkdtempSync(`${engine}-`);
  try {
    await compileInto(draft, sdk, quickjs);
    // Another build may have been quicker.
    if (!fs.existsSync(engine)) fs.renameSync(draft, engine);
  } finally {
    fs.rmSync(draft, { recursive: true, force: true });
  }
  return engine;
}

function toBytecode(engine, source, isLibrary) {
  const module = new WebAssembly.Module(fs.readFileSync(path.join(engine, "compiler.wasm")));
  // It has no use for a clock or a file, so each import may as well do nothing.
  const imports = {};
  for (const wanted of WebAssembly.Module.imports(module)) {
    (imports[wanted.module] ??= {})[wanted.name] = () => 0;
  }
  const compiler = new WebAssembly.Instance(module, imports).exports;
  const address = compiler.allocate(source.length);
  new Uint8Array(compiler.memory.buffer).set(source, address);
  const succeeded = compiler.compile(address, source.length, isLibrary);
  const result = Buffer.from(compiler.memory.buffer, compiler.result_data(), compiler.result_size());
  if (!succeeded) throw new Error(result.toString());
  return result;
}

// `sources` are the program, and then its libraries.
export async function linkGuest(engine, sources, output) {
  const bytecodes = sources.map((source, number) => toBytecode(engine, source, number > 0));
  const scratch = fs.mkdtempSync(path.join(os.tmpdir(), "tercet-"));
  try {
    const program = path.join(scratch, "bytecode.c");
    fs.writeFileSync(program, `
      const unsigned char* const kBytecodes[] = {${bytecodes.map((bytes) => `(const unsigned char[]){${bytes.join()}}`)}};
      const unsigned long kBytecodeSizes[] = {${bytecodes.map((bytes) => bytes.length)}};
      const unsigned long kBytecodeCount = ${bytecodes.length};
      const unsigned char kProgramText[] = {${sources[0].join()}};`);
    await clang(...LINK, program, ...objectsIn(engine, "compiler.o"), "-o", output);
  } finally {
    fs.rmSync(scratch, { recursive: true });
  }
}
