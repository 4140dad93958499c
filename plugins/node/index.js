'use strict';

const { PendingWrite, REQUEST_ID_KEY } = require('./lib/pending-write.js');
const { RequestIdSource } = require('./lib/request-id-source.js');
const { UnknownOutcomeError, getStatus } = require('./lib/status.js');

/** @import { ArrayOrObject, ExecutionOptions, QueryOptions, types } from 'cassandra-driver' */

/**
 * The private methods through which `execute`, `eachRow`, `stream` and `batch` run, with a callback or without.
 *
 * @typedef {string | { query: string, params?: ArrayOrObject }} BatchEntry
 * @typedef {object} ClientInternals
 * @property {{ queryOptions: QueryOptions }} options
 * @property {(query: string, params: ArrayOrObject | undefined, options: ExecutionOptions) => Promise<types.ResultSet>} _execute
 * @property {(queries: BatchEntry[], options?: QueryOptions) => Promise<types.ResultSet>} _batch
 */

const WRITE_START = /^(?:\s|(?:--|\/\/)[^\r\n]*[\r\n]|\/\*(?:[^*]|\*(?!\/))*\*\/)*(?:INSERT|UPDATE|DELETE|BEGIN)/i;

/** @type {typeof import('./index.d.ts').enableExactlyOnce} */
function enableExactlyOnce(client, { resendTimeout = 10_000 } = {}) {
  if (typeof resendTimeout !== 'number' || !(resendTimeout >= 0)) {
    throw new RangeError(`resendTimeout must be a number that is not negative, but is ${resendTimeout}`);
  }
  const internals = /** @type {ClientInternals} */ (/** @type {unknown} */ (client));
  const execute = internals._execute.bind(client);
  const batch = internals._batch.bind(client);
  const context = { client, resendTimeout, requestIds: new RequestIdSource(client) };

  internals._execute = (query, params, options) => {
    const payload = options.getCustomPayload();
    if (!WRITE_START.test(query) || payload?.[REQUEST_ID_KEY]) {
      return execute(query, params, options);
    }
    const values = copyParams(params);
    return new PendingWrite(context, payload, options.isIdempotent(), (customPayload) => {
      // The driver creates the options for each call, and reads the payload again for its own retries.
      const attemptOptions = Object.assign(Object.create(Object.getPrototypeOf(options)), options);
      attemptOptions._customPayload = customPayload;
      return execute(query, values, attemptOptions);
    }).execute();
  };

  internals._batch = (queries, options) => {
    const defaults = internals.options.queryOptions;
    const payload = options?.customPayload ?? defaults.customPayload;
    const isIdempotent = Boolean(options?.isIdempotent ?? defaults.isIdempotent);
    if (!Array.isArray(queries) || payload?.[REQUEST_ID_KEY]) {
      return batch(queries, options);
    }
    const entries = queries.map((entry) =>
      entry instanceof Object ? { query: entry.query, params: copyParams(entry.params) } : entry,
    );
    return new PendingWrite(context, payload, isIdempotent, (customPayload) =>
      batch(entries, { ...options, customPayload }),
    ).execute();
  };
  return client;
}

/**
 * A resend must have the same values, even if the application has reused `params` since.
 *
 * @param {ArrayOrObject | undefined} params
 */
function copyParams(params) {
  return Array.isArray(params) ? [...params] : params && { ...params };
}

module.exports = { UnknownOutcomeError, enableExactlyOnce, getStatus };
