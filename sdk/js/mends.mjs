// Where QuickJS gives a wrong answer, the build mends a copy of its source. Each mend has a case in
// tests/languages/javascript/standard.js. A pattern must match just once, which ties it to one release.
const MENDS = {
  // In `for (let ...; ...; ...)` it jumps past the step that gives the next turn its own variables.
  continue: [
    /(emit_label\(s, label_body\);)(\s+if \(js_parse_statement\(s\)\)\s+goto fail;)(?=\s+\/\* close the closures before the next)/g,
    "$1 break_entry.label_cont = new_label(s);$2 emit_label(s, break_entry.label_cont);",
  ],
  // A number that can be no day or month is taken for the year, even after a year: "2024-00-10" is in 2000.
  "Date.parse": [/if \(val < 1 \|\| val > 31\) \{/g, "$& if (has_year) return false;"],
};

export function mend(source) {
  for (const [name, [pattern, replacement]] of Object.entries(MENDS)) {
    if (source.match(pattern)?.length !== 1) {
      throw new Error(`The mend of ${name} does not fit this QuickJS. Use the release that \`tercet new\` names.`);
    }
    source = source.replace(pattern, replacement);
  }
  return source;
}
