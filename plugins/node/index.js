'use strict';

const { copyObject } = require('./lib/objects.js');
const { PendingWrite, REQUEST_ID_KEY, recordRequest } = require('./lib/pending-write.js');
const { RequestIdSource } = require('./lib/request-id-source.js');
const { UnknownOutcomeError, getStatus } = require('./lib/status.js');

/** @import { ArrayOrObject, ExecutionOptions, QueryOptions, types } from 'cassandra-driver' */
/** @typedef {(...values: unknown[]) => Promise<import('./lib/recorded-request.js').Request>} RequestFactory */
/** @typedef {(index: number, row: types.Row, rowCount: number) => void} RowCallback */

/**
 * The private methods through which `execute`, `eachRow`, `stream` and `batch` run, with a callback or without.
 *
 * @typedef {string | { query: string, params?: ArrayOrObject }} BatchEntry
 * @typedef {object} ClientInternals
 * @property {{ queryOptions: QueryOptions }} options
 * @property {(query: string, params: ArrayOrObject | undefined, options: ExecutionOptions) => Promise<types.ResultSet>} _execute
 * @property {(queries: BatchEntry[], options?: QueryOptions) => Promise<types.ResultSet>} _batch
 * @property {RequestFactory} _createQueryRequest
 * @property {RequestFactory} _createExecuteRequest
 * @property {RequestFactory} _createBatchRequest
 */

const REQUEST_FACTORY_NAMES = /** @type {const} */ ([
  '_createQueryRequest',
  '_createExecuteRequest',
  '_createBatchRequest',
]);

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

  /** @type {ClientInternals['_execute']} */
  const executeOnce = (query, params, options) => {
    const payload = options.getCustomPayload();
    if (!WRITE_START.test(query) || payload?.[REQUEST_ID_KEY]) {
      return execute(query, params, options);
    }
    const values = copyParams(params);
    return new PendingWrite(context, payload, (customPayload) =>
      execute(query, values, copyObject(options, { _customPayload: customPayload })),
    ).execute();
  };

  internals._execute = (query, params, options) =>
    deliverRowsOnce(options, (pageOptions) => executeOnce(query, params, pageOptions));

  internals._batch = (queries, options) => {
    const payload = options?.customPayload ?? internals.options.queryOptions.customPayload;
    if (!Array.isArray(queries) || payload?.[REQUEST_ID_KEY]) {
      return batch(queries, options);
    }
    const entries = queries.map((entry) =>
      entry instanceof Object ? { query: entry.query, params: copyParams(entry.params) } : entry,
    );
    return new PendingWrite(context, payload, (customPayload) =>
      batch(entries, { ...options, customPayload }),
    ).execute();
  };

  for (const name of REQUEST_FACTORY_NAMES) {
    const createRequest = internals[name].bind(client);
    internals[name] = (...values) => createRequest(...values).then(recordRequest);
  }
  return client;
}

/**
 * Passes the rows of one response to the callback of `eachRow` or `stream`. The driver would also pass those of each late response.
 *
 * @param {ExecutionOptions & { getRowCallback?(): RowCallback | undefined }} options
 * @param {(options: ExecutionOptions) => Promise<types.ResultSet>} executePage
 */
function deliverRowsOnce(options, executePage) {
  const rowCallback = options.getRowCallback?.();
  if (!rowCallback) {
    return executePage(options);
  }
  return executePage(copyObject(options, { _rowCallback: undefined })).then((result) => {
    // An exception of the callback is uncaught, as without the plug-in. A rejection would mean that a write was not applied.
    queueMicrotask(() => {
      for (const [index, row] of (result.rows ?? []).entries()) {
        rowCallback(index, row, result.rowLength);
      }
    });
    return result;
  });
}

/**
 * The application may reuse `params` while the write waits for its request ID.
 *
 * @param {ArrayOrObject | undefined} params
 */
function copyParams(params) {
  return Array.isArray(params) ? [...params] : params && { ...params };
}

module.exports = { UnknownOutcomeError, enableExactlyOnce, getStatus };
