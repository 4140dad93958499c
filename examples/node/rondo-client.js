// Exactly-once writes and hedged reads with the stock Node.js driver.
import { setTimeout as sleep } from 'node:timers/promises';
import cassandra from 'cassandra-driver';

const { errors, policies, types } = cassandra;
const HEDGE_DELAY_MILLIS = 20;
const ATTEMPT_TIMEOUT_MILLIS = 2000;
const REQUEST_ID_REUSE = 'was already used for a different statement';
const REJECTION_CODES = ['syntaxError', 'unauthorized', 'invalid', 'configError', 'protocolError', 'functionFailure'].map(
  (name) => types.responseErrorCodes[name],
);

/** @typedef {{ query: string, params: unknown[] }} Statement */

/** The write may have been applied. Send it again under the same request ID, or query its status later. */
export class UnknownOutcomeError extends Error {}

export class RondoClient {
  #driver;
  #timeoutMillis;
  #clockOffsetMillis = 0;

  /**
   * @param {cassandra.ClientOptions} options
   * @param {number} timeoutMillis how long a request is retried
   */
  constructor(options, timeoutMillis = 10_000) {
    const speculativeExecution = new policies.speculativeExecution.ConstantSpeculativeExecutionPolicy(
      HEDGE_DELAY_MILLIS,
      2,
    );
    this.#driver = new cassandra.Client({ ...options, policies: { speculativeExecution, ...options.policies } });
    this.#timeoutMillis = timeoutMillis;
  }

  async connect() {
    // Servers refuse request IDs that are too old or in the future, so the local wall clock is not used.
    const result = await this.read({ query: 'SELECT now() FROM system.local', params: [] });
    this.#clockOffsetMillis = result.first().get(0).getDate().getTime() - performance.now();
  }

  async close() {
    await this.#driver.shutdown();
  }

  generateRequestId() {
    return types.TimeUuid.fromDate(new Date(performance.now() + this.#clockOffsetMillis));
  }

  /**
   * Returns the rows of all pages. Each page is a separate request, with its own hedges and retries.
   *
   * @param {Statement} statement
   */
  async read(statement) {
    let page = await this.#executeWithRetries(statement, {});
    const { rows } = page;
    while (page.pageState) {
      page = await this.#executeWithRetries(statement, { pageState: page.pageState });
      page.rows.forEach((row) => rows.push(row));
      Object.assign(page, { rows, rowLength: rows.length });
    }
    return page;
  }

  /**
   * Returns whether `statement` was applied. Any error but UnknownOutcomeError means that this call did not apply it.
   *
   * @param {Statement} statement
   * @param {cassandra.types.TimeUuid} requestId
   * @param {Statement} statusQuery `SELECT transaction_status(requestId)` on a partition that `statement` touches
   */
  async write(statement, requestId, statusQuery) {
    let result;
    try {
      result = await this.#executeWithRetries(statement, { customPayload: { 'request-id': requestId.getBuffer() } });
    } catch (writeError) {
      if (String(writeError).includes(REQUEST_ID_REUSE)) {
        throw writeError; // The status would be that of the other statement.
      }
      // An error describes one attempt. Another attempt may have been applied.
      const status = await this.#queryStatus(requestId, statusQuery);
      if (status === 'ABORTED' || (status === 'NOT_APPLIED' && !isRetryable(writeError))) {
        throw writeError;
      }
      return status === 'APPLIED';
    }
    // A node of release 0.6.0 does not say whether the IF of a transaction was true.
    return result.columns?.[0]?.name !== '[applied]' && /\bTRANSACTION\b/i.test(statement.query)
      ? (await this.#queryStatus(requestId, statusQuery)) === 'APPLIED'
      : result.wasApplied();
  }

  /**
   * @param {cassandra.types.TimeUuid} requestId
   * @param {Statement} statusQuery
   */
  async #queryStatus(requestId, statusQuery) {
    const result = await this.read(statusQuery).catch((cause) => {
      throw new UnknownOutcomeError(`The outcome of request ${requestId} is unknown`, { cause });
    });
    return result.first().get(0);
  }

  /**
   * @param {Statement} statement
   * @param {cassandra.QueryOptions} extraOptions
   */
  async #executeWithRetries({ query, params }, extraOptions) {
    const options = { prepare: true, isIdempotent: true, readTimeout: ATTEMPT_TIMEOUT_MILLIS, ...extraOptions };
    const deadline = performance.now() + this.#timeoutMillis;
    for (;;) {
      try {
        return await this.#driver.execute(query, params, options);
      } catch (error) {
        if (!isRetryable(error) || performance.now() >= deadline) {
          throw error;
        }
        await sleep(10 + 90 * Math.random());
      }
    }
  }
}

/** @param {unknown} error */
function isRetryable(error) {
  return error instanceof errors.ResponseError
    ? !REJECTION_CODES.includes(error.code)
    : !(error instanceof TypeError || error instanceof errors.ArgumentError);
}
