/**
 * What this library borrows from ../web, which fills it in on loading it.
 * @type {{
 *   encode: (text: string) => ArrayBuffer,
 *   decode: (bytes: ArrayBuffer, isFatal?: boolean, keepsByteOrderMark?: boolean) => string,
 *   indexOf: (bytes: ArrayBuffer, wanted: string, from: number) => number,
 *   joinBytes: (chunks: Uint8Array[]) => Uint8Array<ArrayBuffer>,
 *   streamOf: (bytes: ArrayBuffer) => ReadableStream,
 * }}
 */
export const runtime = Object.create(null);
