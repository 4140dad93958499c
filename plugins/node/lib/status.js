'use strict';

/** @import { Client, types } from 'cassandra-driver' */
/** @import { TransactionStatus } from '../index.d.ts' */

const STATUS_QUERY = 'SELECT status FROM system.transactions WHERE id = ?';

/**
 * @param {Client} client
 * @param {string} transactionId
 * @returns {Promise<TransactionStatus>}
 */
async function getStatus(client, transactionId) {
  const result = await client.execute(STATUS_QUERY, [transactionId], { hints: ['text'], isIdempotent: true });
  return result.first().get('status');
}

class UnknownOutcomeError extends Error {
  #queryStatus;

  /**
   * @param {types.Uuid} requestId
   * @param {string | undefined} transactionId
   * @param {() => Promise<TransactionStatus>} queryStatus
   * @param {unknown} cause
   */
  constructor(requestId, transactionId, queryStatus, cause) {
    const subject = transactionId ? `transaction ${transactionId}` : `request ${requestId}`;
    super(`The outcome of ${subject} is unknown; last error: ${cause}`, { cause });
    this.name = 'UnknownOutcomeError';
    this.requestId = requestId;
    this.transactionId = transactionId;
    this.#queryStatus = queryStatus;
  }

  getStatus() {
    return this.#queryStatus();
  }
}

module.exports = { UnknownOutcomeError, getStatus };
