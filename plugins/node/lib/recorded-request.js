'use strict';

const { isDeepStrictEqual } = require('node:util');
const RequestHandler = require('cassandra-driver/lib/request-handler');
const { copyObject } = require('./objects.js');

/** @import { Client, ExecutionOptions } from 'cassandra-driver' */
/** @typedef {Record<string, Buffer>} Payload */
/** @typedef {{ protocolVersion: number, encode(value: unknown, type: unknown): unknown }} Encoder */

/**
 * A QUERY, EXECUTE or BATCH of the driver, which encodes its values again for each frame.
 *
 * @typedef {object} Request
 * @property {ExecutionOptions} options
 * @property {(this: Request, encoder: Encoder, streamId: number) => Buffer} write
 * @property {(this: Request) => Request} clone
 */

/** The request of one write. It counts its frames, and gives them the same values although the application reuses its objects. */
class RecordedRequest {
  frameCount = 0;

  /** @type {Request | undefined} */
  #request;
  /** @type {{ type: unknown, bytes: unknown }[]} */
  #encodedValues = [];
  #isClosed = false;

  isCreated() {
    return this.#request !== undefined;
  }

  isIdempotent() {
    return this.#request?.options.isIdempotent() ?? false;
  }

  /** @param {Request} request a new one, which the driver is about to send */
  adoptRequest(request) {
    // A client on which the plug-in was enabled twice reports each request twice.
    if (!this.#request) {
      this.#request = copyObject(request, {});
      this.#interceptFrames(request, false);
    }
  }

  /** Prevents further frames that can apply, such as a speculative execution that has waited for its connection. */
  close() {
    this.#isClosed = true;
  }

  /**
   * @param {Client} client
   * @param {Payload} payload
   * @param {boolean} isIdentification whether `payload` makes the node run nothing
   */
  sendCopy(client, payload, isIdentification) {
    const original = /** @type {Request} */ (this.#request);
    const request = copyObject(original, { options: copyObject(original.options, { _customPayload: payload }) });
    this.#interceptFrames(request, isIdentification);
    return RequestHandler.send(request, request.options, client);
  }

  /**
   * @param {Request} request
   * @param {boolean} isIdentification
   */
  #interceptFrames(request, isIdentification) {
    const recorder = this;
    const { write } = request;
    request.write = function (encoder, streamId) {
      if (recorder.#isClosed && !isIdentification) {
        throw new Error('The write has already ended');
      }
      let index = 0;
      /** @type {Encoder['encode']} */
      const encode = (value, type) => recorder.#encodeValue(encoder, index++, value, type, isIdentification);
      const frame = write.call(this, { protocolVersion: encoder.protocolVersion, encode }, streamId);
      recorder.frameCount++;
      return frame;
    };
    request.clone = function () {
      return copyObject(this, {});
    };
  }

  /**
   * @param {Encoder} encoder
   * @param {number} index
   * @param {unknown} value
   * @param {unknown} type which changes if the driver prepares the statement again after a change of a user-defined type
   * @param {boolean} isIdentification
   */
  #encodeValue(encoder, index, value, type, isIdentification) {
    const previous = this.#encodedValues[index];
    if (previous && (isIdentification || isDeepStrictEqual(previous.type, type))) {
      return previous.bytes;
    }
    const encoded = encoder.encode(value, type);
    // The encoder can return the application's own buffer.
    const bytes = encoded instanceof Buffer ? Buffer.from(encoded) : encoded;
    this.#encodedValues[index] = { type, bytes };
    return bytes;
  }
}

module.exports = { RecordedRequest };
