import fs from "node:fs";

// Variables outlive the crash of any host. Only an upgrade needs them in a file.
const SAVED = "/data/issued";
let issued = fs.existsSync(SAVED) ? Number(fs.readFileSync(SAVED, "utf8")) : 0;

export default {
  fetch(request) {
    console.log(`Issued number ${++issued}`);
    return new Response(`Ticket ${issued}\n`);
  },

  // An upgrade has begun. An exception refuses it.
  save() {
    fs.writeFileSync(SAVED, `${issued}`);
  },
};
