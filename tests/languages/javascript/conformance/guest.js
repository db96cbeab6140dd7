// Runs the scripts that a request brings, and answers with what they give to `$report`. Then it
// exits, so that `--restart-on-crash` gives the next request a new engine.

// The build links only what a program mentions.
export const mentioned = () => [Blob, TextDecoderStream, Intl, "".localeCompare, "de-DE", "ja-JP", "ko-KR", "zh-TW", "en-IN", (0).toLocaleString("en"), (0).toLocaleString("de")];

// The scripts may replace any of these.
const { eval: evaluate, Response } = globalThis;
const { exit } = process;

export function run({ scripts, patience }, report) {
  globalThis.$report = report;
  setTimeout(report, patience, "never finished");
  try {
    for (let i = 0; i < scripts.length; i++) evaluate(scripts[i]);
  } catch (error) {
    report(`threw ${error?.constructor?.name}: ${error?.message}`);
  }
}

export default {
  // With a real promise, another request could come between the reply and the exit.
  fetch: (request) => ({
    then: async (respond) => run(await request.json(), (text) => {
      respond(new Response(text));
      exit(1);
    }),
  }),
};
