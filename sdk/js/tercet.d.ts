// The types of what a program can import from "tercet". See docs/store.md, partners.md.

export type Data = string | ArrayBuffer | ArrayBufferView;

export interface WebhookOptions {
  headers?: HeadersInit;
  body?: Data;
  /** If it is there, it must be neither empty nor undefined. */
  signingKey?: Data;
  /** In milliseconds. */
  retryFor?: number;
}

export interface CallOptions {
  /** By default POST. */
  method?: string;
  headers?: HeadersInit;
  body?: Data;
  /** It is not sent, and comes back as the timer's. */
  payload?: Data;
  /** In milliseconds. At most a minute, and by default 30 s. */
  timeout?: number;
  /** Bytes for the response. At most 256 KiB, and by default 1 KiB. */
  resultRoom?: number;
}

export interface CallResult {
  /** After "not-sent" the server cannot have acted. After "unknown" it may have. */
  outcome: "answered" | "not-sent" | "unknown";
  /** 0 unless it was answered. */
  status: number;
  /** As many as fit beside the body. */
  headers: Headers;
  /** If it was not answered, the reason. It is a string if it is UTF-8. */
  body: string | Uint8Array;
  /** The body was longer than the call's `resultRoom`. */
  isCut: boolean;
}

export interface Timer {
  name: string | Uint8Array;
  payload: string | Uint8Array;
  /** Only if it ends a stored call. */
  result?: CallResult;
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
  call(name: Data, url: string | URL, options?: CallOptions): void;
  sendWebhook(url: string | URL, options?: WebhookOptions): void;
  failedWebhooks(after?: string): Generator<FailedWebhook>;
  waitingWebhooks(after?: string): Generator<FailedWebhook>;
  resendWebhook(id: string): void;
  discardWebhook(id: string): void;
}

/** Runs `body`, which cannot await. Then all of its writes stand. If this throws, none does. */
export function transact<Result>(body: (tx: Transaction) => Result): Result;
/**
 * Gives `visit` the keys that begin with `prefix` and are not before `from`, until it returns false. It works in short
 * transactions, and lets other requests in between them. Until it writes, it reads the store as it was when it began.
 */
export function scan(prefix: Data, from: Data, visit: (tx: Transaction, key: string | Uint8Array) => unknown): Promise<void>;
export function secret(name: string): string | undefined;
export function secretBytes(name: string): Uint8Array | undefined;
