// The libraries, in the order in which they follow the program in a guest.
export const LIBRARY_NAMES = /** @type {const} */ (["streams", "urls", "intl", "forms", "encodings"]);
