// The transaction that a piece of work stems from.
//
// The problem: a timer's handler writes "charging, with this key", and starts a task that charges. If the commit then
// fails, that key was never stored, and each retry of the timer charges under a new one. So such a task must make no call.
//
// An origin is `{ hasCommitted }`, or undefined for work that stems from no transaction. The engine hands it on through
// promises, and timers.js through timeouts.
import { native } from "./native.js";

// Outside a transaction, that means that the work's own has failed.
export const isUncommitted = () => native.origin()?.hasCommitted === false;

export const notCommitted = () => new TypeError("The transaction that began this task failed, so its call does not leave");
