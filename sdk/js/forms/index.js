// The library behind ../web/forms.js. It is linked only if the program mentions it, and loaded on
// first use.
import { Blob, File } from "./blob.js";
import { FormData } from "./form_data.js";

export { Blob, File, FormData };
export { bytesOfBlob } from "./blob.js";
export { typeOfBody } from "./mime_type.js";
export { fromMultipart, toMultipart } from "./multipart.js";
export { runtime } from "./runtime.js";

for (const [value, { prototype }] of Object.entries({ Blob, File, FormData })) {
  Object.defineProperty(prototype, Symbol.toStringTag, { value, configurable: true });
}
