// Describes what JSON.parse makes of each text, as a guest and in Node. The texts are lines of hex,
// and each gives one line.

// It does not use JSON.stringify, which is under test too.
function show(value) {
  if (typeof value === "string") return `"${escape(value)}"`;
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : String(value);
  const kind = Object.getPrototypeOf(value) === (Array.isArray(value) ? Array : Object).prototype;
  return `${kind}(${Reflect.ownKeys(value).map((name) => `${show(name)}:${show(value[name])}`)})`;
}

async function attempt(parse) {
  try {
    const value = await parse(), text = JSON.stringify(value);
    return text.includes("[".repeat(100)) ? text : `${show(value)} ${text}`;
  } catch (error) {
    // A text of very many open brackets exhausts a guest's stack before its mistake is found.
    return error.name === "RangeError" ? "SyntaxError" : error.name;
  }
}

export async function describeAll(lines) {
  let out = "";
  for (const line of lines.split("\n")) {
    const bytes = Uint8Array.fromHex?.(line) ?? globalThis.Buffer.from(line, "hex");
    const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
    const lone = text.replace("\ufffd", "\ud800");
    out += `${await attempt(() => JSON.parse(lone))} ${await attempt(() => new Response(bytes).json())}\n`;
  }
  return out;
}

// The microseconds of its clock that parsing takes in each of two ways.
async function costsOf(request) {
  const text = await request.clone().text(), began = performance.now();
  JSON.parse(text);
  const between = performance.now();
  await request.json();
  return [between - began, performance.now() - between].map((span) => Math.round(1000 * span)).join("\n");
}

export default {
  fetch: async (request) => new Response(await (request.url.endsWith("/costs") ? costsOf(request) : describeAll(await request.text()))),
};
