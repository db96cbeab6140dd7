// A guest's own packages are not installed for the lint, so whatever they export has any type.
declare module "*";

// A guest's engine has these, and this release of TypeScript does not know them.
interface Uint8Array {
  toBase64(options?: { alphabet?: string; omitPadding?: boolean }): string;
  toHex(): string;
}
interface Uint8ArrayConstructor {
  fromBase64(text: string, options?: { alphabet?: string }): Uint8Array;
  fromHex(text: string): Uint8Array;
}
