// Awaits at its top level what START names, for test_javascript_start.py.
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const starts = {
  timer: () => sleep(20).then(() => "slept"),
  call: async () => `called: ${(await fetch(process.env.URL, { method: "POST" })).status}`,
  failure: () => sleep(20).then(() => Promise.reject(new Error("there is no key"))),
  never: () => new Promise(() => {}),
};
const outcome = await starts[process.env.START]();

export default { fetch: () => Response.json(outcome) };
