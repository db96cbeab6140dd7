// The types of what a program can import from "tercet". See docs/store.md, timers.md, webhooks.md and secrets.md.

export type Data = string | ArrayBuffer | ArrayBufferView;

export interface WebhookOptions {
  headers?: HeadersInit;
  body?: Data;
  signingKey?: Data;
  /** In milliseconds. */
  retryFor?: number;
}

export interface FailedWebhook {
  id: string;
  attempts: number;
  lastStatus: number;
  url: string;
  body: string | Uint8Array;
}

export interface Transaction {
  get(key: Data): string | undefined;
  getBytes(key: Data): Uint8Array | undefined;
  put(key: Data, value: Data): void;
  delete(key: Data): void;
  keys(prefix?: Data, from?: Data): Generator<string | Uint8Array>;
  setTimer(name: Data, at: Date | number, payload?: Data): void;
  cancelTimer(name: Data): void;
  sendWebhook(url: string | URL, options?: WebhookOptions): void;
  failedWebhooks(after?: string): Generator<FailedWebhook>;
  resendWebhook(id: string): void;
  discardWebhook(id: string): void;
}

/** Runs `body`, which cannot await. Then all of its writes stand. If this throws, none does. */
export function transact<Result>(body: (tx: Transaction) => Result): Result;
/**
 * Gives `visit` the keys that begin with `prefix` and are not before `from`, until it returns false. It works in short
 * transactions, and lets other requests in between them.
 */
export function scan(prefix: Data, from: Data, visit: (tx: Transaction, key: string | Uint8Array) => unknown): Promise<void>;
export function secret(name: string): string | undefined;
export function secretBytes(name: string): Uint8Array | undefined;
