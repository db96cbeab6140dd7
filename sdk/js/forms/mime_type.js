// The Fetch Standard's "extract a MIME type". The parser is whatwg-mimetype's.
import { MIMEType } from "whatwg-mimetype";

/** The last valid type of a Content-Type header, in its normal form, or "". @param {string} header */
export function typeOfBody(header) {
  let last;
  let charset;
  for (const value of header.match(/(?:"(?:\\.|[^"\\])*"?|[^,"])+/g) ?? []) {
    const type = MIMEType.parse(value);
    if (!type || type.essence === "*/*") continue;
    if (type.essence !== last?.essence) charset = type.parameters.get("charset");
    else if (charset && !type.parameters.has("charset")) type.parameters.set("charset", charset);
    last = type;
  }
  return `${last ?? ""}`;
}
