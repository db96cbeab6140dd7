// Prints new keys, and what Node's own library makes with them, in hexadecimal.
import { constants, createCipheriv, generateKeyPairSync, sign } from "node:crypto";

const hex = (bytes) => Buffer.from(bytes).toString("hex");
const part = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");

function sample(alg, { privateKey, publicKey }, hash, options) {
  const signed = (text) => sign(hash, Buffer.from(text), { key: privateKey, ...options });
  const claims = `${part({ alg })}.${part({ card: 7 })}`;
  return [alg, {
    privatePem: privateKey.export({ type: "pkcs8", format: "pem" }),
    publicPem: publicKey.export({ type: "spki", format: "pem" }),
    pkcs8: hex(privateKey.export({ type: "pkcs8", format: "der" })),
    spki: hex(publicKey.export({ type: "spki", format: "der" })),
    signature: hex(signed("pay")),
    token: `${claims}.${signed(claims).toString("base64url")}`,
  }];
}

const rsa = generateKeyPairSync("rsa", { modulusLength: 2048 });
const cipher = createCipheriv("aes-128-gcm", "sixteen byte key", "twelve bytes").setAAD(Buffer.from("order"));
console.log(JSON.stringify({
  sealed: hex(Buffer.concat([cipher.update("card"), cipher.final(), cipher.getAuthTag()])),
  keys: Object.fromEntries([
    sample("RS256", rsa, "sha256"),
    sample("PS256", rsa, "sha256", { padding: constants.RSA_PKCS1_PSS_PADDING, saltLength: 32 }),
    sample("ES256", generateKeyPairSync("ec", { namedCurve: "P-256" }), "sha256", { dsaEncoding: "ieee-p1363" }),
    sample("EdDSA", generateKeyPairSync("ed25519"), null),
  ]),
}));
