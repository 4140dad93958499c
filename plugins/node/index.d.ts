import type { Client, types } from 'cassandra-driver';

/**
 * The answer to a status query, which is final. `NOT_APPLIED` follows a false condition or an error in the evaluation.
 * `ABORTED` means that the write has not run, and never will.
 */
export type TransactionStatus = 'APPLIED' | 'NOT_APPLIED' | 'ABORTED';

export interface ExactlyOnceOptions {
  /** For how many milliseconds resends start after the first attempt has failed. The default is 10,000; 0 turns them off. */
  resendTimeout?: number;
}

/**
 * Gives each later write of `client` a request ID, resends it until its outcome is known, and returns `client`. A write
 * returns its result, fails with {@link UnknownOutcomeError}, or fails with an error of the driver and was not applied.
 */
export function enableExactlyOnce<T extends Client>(client: T, options?: ExactlyOnceOptions): T;

/** Returns the final status of the write with `transactionId`, and aborts it if it has not run. */
export function getStatus(client: Client, transactionId: string): Promise<TransactionStatus>;

/** A write may have been applied, or may be applied later. Executing its statement again is a new write. */
export class UnknownOutcomeError extends Error {
  private constructor();

  /** The ID that the plug-in has generated. A `USING REQUEST_ID` clause takes precedence over it. */
  readonly requestId: types.Uuid;

  /** The argument for {@link getStatus} in any process, or undefined if no node was reachable to compute it. */
  readonly transactionId: string | undefined;

  /** The driver's error for the last attempt. */
  readonly cause: Error;

  /** Returns the final status, and aborts the write if it has not run. Fails without a majority, and can be repeated. */
  getStatus(): Promise<TransactionStatus>;
}
