'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { errors, types } = require('cassandra-driver');
const { RecordedRequest } = require('./recorded-request.js');
const { UnknownOutcomeError, getStatus } = require('./status.js');

/** @import { Client } from 'cassandra-driver' */
/** @import { RequestIdSource } from './request-id-source.js' */
/** @typedef {Record<string, Buffer>} Payload */

/** The property of the mode in a payload, through which the driver's request reaches its write. */
const RECORDED_REQUEST = Symbol('recorded request');

const REQUEST_ID_KEY = 'request-id';
const MODE_KEY = 'request-mode';
const MODE_AUTOMATIC = Buffer.of(1);
const MODE_IDENTIFY = Buffer.of(2);
const TRANSACTION_ID_PREFIX = 'Transaction ID: ';
const NO_TRANSACTION_ID = 'none';

const MIN_BACKOFF_MILLIS = 10;
const MAX_BACKOFF_MILLIS = 1_000;

const codes = types.responseErrorCodes;
const REFUSAL_CODES = new Set([codes.unavailableException, codes.overloaded, codes.isBootstrapping, codes.serverError]);
const TIMEOUT_CODES = new Set([codes.writeTimeout, codes.readTimeout]);

/** One execution of a write. Its attempts run one after another, with the same request ID. */
class PendingWrite {
  #context;
  #payload;
  #sendRequest;
  #request = new RecordedRequest();

  /**
   * @param {{ client: Client, resendTimeout: number, requestIds: RequestIdSource }} context
   * @param {Payload | undefined} payload the application's custom payload
   * @param {(payload: Payload) => Promise<types.ResultSet>} sendRequest
   */
  constructor(context, payload, sendRequest) {
    this.#context = context;
    this.#payload = { ...payload };
    this.#sendRequest = sendRequest;
  }

  async execute() {
    const { requestIds } = this.#context;
    if (!requestIds.checkSynchronized()) {
      await requestIds.synchronizeClock();
    }
    const requestId = requestIds.generateId();
    try {
      return await this.#sendAttempt(requestId, MODE_AUTOMATIC);
    } catch (error) {
      if (this.#isFinal(error)) {
        this.#request.close();
        throw error;
      }
      return this.#resendUntilTimeout(requestId, error);
    }
  }

  /**
   * @param {Buffer} requestId
   * @param {Buffer} mode
   */
  #sendAttempt(requestId, mode) {
    const payload = { ...this.#payload, [REQUEST_ID_KEY]: requestId, [MODE_KEY]: mode };
    if (this.#request.isCreated()) {
      return this.#request.sendCopy(this.#context.client, payload, mode === MODE_IDENTIFY);
    }
    payload[MODE_KEY] = Object.assign(Buffer.from(mode), { [RECORDED_REQUEST]: this.#request });
    return this.#sendRequest(payload);
  }

  /**
   * Returns whether no frame can apply, and the driver's error needs no resend.
   *
   * @param {unknown} error that of the first attempt
   */
  #isFinal(error) {
    const nodeErrors = error instanceof errors.NoHostAvailableError ? Object.values(error.innerErrors ?? {}) : [error];
    if (nodeErrors.some(isUnanswered)) {
      return false;
    }
    const { frameCount } = this.#request;
    // The driver repeats a request that is not idempotent only after a refusal.
    const hasHiddenCopy = frameCount > 1 && this.#request.isIdempotent();
    const isRefusal = error instanceof errors.ResponseError || error instanceof errors.NoHostAvailableError;
    return frameCount === 0 || (isRefusal && !hasHiddenCopy);
  }

  /**
   * @param {Buffer} requestId
   * @param {unknown} firstError
   */
  async #resendUntilTimeout(requestId, firstError) {
    const deadlineMillis = performance.now() + this.#context.resendTimeout;
    const client = /** @type {Client & { isShuttingDown?: boolean }} */ (this.#context.client);
    let lastError = firstError;
    let backoffMillis = MIN_BACKOFF_MILLIS;
    while (isRetryable(lastError) && performance.now() < deadlineMillis && !client.isShuttingDown) {
      await sleep((backoffMillis * (1 + Math.random())) / 2);
      backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      try {
        return await this.#sendAttempt(requestId, MODE_AUTOMATIC);
      } catch (error) {
        lastError = error;
      }
    }
    throw await this.#createFinalError(requestId, lastError);
  }

  /**
   * @param {Buffer} requestId
   * @param {unknown} lastError
   */
  async #createFinalError(requestId, lastError) {
    this.#request.close();
    if (this.#request.frameCount === 0) {
      return lastError;
    }
    const transactionId = await this.#fetchTransactionId(requestId).catch(() => undefined);
    if (transactionId === NO_TRANSACTION_ID) {
      return lastError;
    }
    const queryStatus = async () => {
      const id = transactionId ?? (await this.#fetchTransactionId(requestId));
      return id === NO_TRANSACTION_ID ? 'NOT_APPLIED' : getStatus(this.#context.client, id);
    };
    // An error in the request itself is the outcome once no other copy can apply.
    if (!isRetryable(lastError) && (await queryStatus().catch(() => 'APPLIED')) !== 'APPLIED') {
      return lastError;
    }
    return new UnknownOutcomeError(new types.Uuid(requestId), transactionId, queryStatus, lastError);
  }

  /**
   * Only a node knows the token and the effective request ID of every statement. It answers with an error message.
   *
   * @param {Buffer} requestId
   */
  async #fetchTransactionId(requestId) {
    try {
      await this.#sendAttempt(requestId, MODE_IDENTIFY);
    } catch (error) {
      if (error instanceof errors.ResponseError && error.message.startsWith(TRANSACTION_ID_PREFIX)) {
        return error.message.slice(TRANSACTION_ID_PREFIX.length);
      }
      throw error;
    }
    throw new Error('The node did not report a transaction ID');
  }
}

/**
 * Passes a new request of the driver to its write, if it has one, and returns `request`.
 *
 * @param {import('./recorded-request.js').Request} request
 */
function recordRequest(request) {
  const payload = /** @type {Record<string, { [RECORDED_REQUEST]?: RecordedRequest }> | undefined} */ (
    request.options.getCustomPayload()
  );
  payload?.[MODE_KEY]?.[RECORDED_REQUEST]?.adoptRequest(request);
  return request;
}

/**
 * Returns whether `error` is a timeout or the loss of a connection.
 *
 * @param {unknown} error
 */
function isUnanswered(error) {
  if (error instanceof errors.ResponseError) {
    return TIMEOUT_CODES.has(error.code);
  }
  return error instanceof errors.OperationTimedOutError || (error instanceof Error && 'isSocketError' in error);
}

/** @param {unknown} error */
function isRetryable(error) {
  return (
    isUnanswered(error) ||
    error instanceof errors.NoHostAvailableError ||
    (error instanceof errors.ResponseError && REFUSAL_CODES.has(error.code))
  );
}

module.exports = { PendingWrite, REQUEST_ID_KEY, recordRequest };
