// For test_crypto.py: it runs the case that a request's path names, on the keys in its body.
import * as jose from "jose";

import { cases } from "./cases.js";

async function tokens(keys) {
  const results = {};
  for (const [alg, { privatePem, publicPem, token }] of Object.entries(keys)) {
    const key = await jose.importSPKI(publicPem, alg);
    const set = jose.createLocalJWKSet({ keys: [await jose.exportJWK(key)] });
    const own = await new jose.SignJWT({ card: 8 }).setProtectedHeader({ alg }).sign(await jose.importPKCS8(privatePem, alg));
    const forged = own.replace(/[^.]*$/, token.split(".")[2]);
    results[alg] = await Promise.all([token, own, forged].map((each) =>
      jose.jwtVerify(each, set).then(({ payload }) => payload.card, (error) => error.code)));
  }
  for (const alg of ["dir", "A256GCMKW"]) {
    const key = await jose.generateSecret("A256GCM");
    const sealed = await new jose.EncryptJWT({ card: 9 }).setProtectedHeader({ alg, enc: "A256GCM" }).encrypt(key);
    results[alg] = (await jose.jwtDecrypt(sealed, key)).payload.card;
  }
  return results;
}

export default {
  fetch: async (request) => Response.json(await { ...cases, tokens }[new URL(request.url).pathname.slice(1)](await request.json())),
};
