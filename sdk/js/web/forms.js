// Between bodies, and the Blob, File and FormData of ../forms.
import { requireLibrary } from "./libraries.js";
import { giveWebIterators, native, unnoted } from "./native.js";
import { parseQuery } from "./search_params.js";
import { joinBytes, streamOf } from "./streams.js";

const { decode, encode, indexOf } = native;

/** @type {typeof import("../forms/index.js") | undefined} */
let library;

export function formLibrary() {
  if (library) return library;
  library = /** @type {typeof import("../forms/index.js")} */ (requireLibrary("forms", "FormData or Blob"));
  Object.assign(library.runtime, { decode, encode, indexOf, joinBytes, streamOf });
  giveWebIterators(library.FormData);
  return library;
}

/** Undefined unless it is one of this runtime's blobs or forms. @param {any} body */
export function contentOfBlobOrForm(body) {
  const blob = library && body instanceof library.FormData ? library.toMultipart(body) : body;
  const bytes = library?.bytesOfBlob(blob);
  return bytes && { type: blob.type, content: bytes.slice().buffer };
}

/** Undefined unless it is a blob. @param {any} value */
export function cloneIfBlob(value) {
  if (!library?.bytesOfBlob(value)) return undefined;
  return value instanceof library.File ? new library.File([value], value.name, value) : new library.Blob([value], value);
}

/** @param {string | ArrayBuffer | null} content @param {string} type */
export function readBlob(content, type) {
  const { Blob, typeOfBody } = formLibrary();
  return new Blob([encode(content)], { type: typeOfBody(type) });
}

/** @param {string | ArrayBuffer | null} content @param {string} type */
export function readForm(content, type) {
  const { FormData, fromMultipart } = formLibrary();
  if (unnoted(/^multipart\/form-data\s*(;|$)/i).test(type)) return fromMultipart(encode(content), type);
  if (!unnoted(/^application\/x-www-form-urlencoded\s*(;|$)/i).test(type)) throw new TypeError(`A body of the type "${type}" is not a form`);
  const form = new FormData();
  for (const [name, value] of parseQuery(decode(content, false, true))) form.append(name, value);
  return form;
}
