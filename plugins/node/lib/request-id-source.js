'use strict';

const { randomUUID } = require('node:crypto');

/** @import { Client } from 'cassandra-driver' */

const TIME_QUERY = 'SELECT now() AS time FROM system.local';
const REFRESH_INTERVAL_MILLIS = 30_000;

/** The monotonic clock stops while the machine is suspended, which shows as a step of the wall clock. */
const MAX_WALL_CLOCK_STEP_MILLIS = 1_000;

/** Generates version 7 UUIDs with the cluster's time, because a node refuses an ID whose time is wrong by a day. */
class RequestIdSource {
  #client;
  /** @type {Promise<void> | undefined} */
  #query;
  #lastQueryMillis = 0;
  #clusterOffsetMillis = 0;
  #wallOffsetMillis = Infinity;

  /** @param {Client} client */
  constructor(client) {
    this.#client = client;
  }

  /** Returns whether `generateId` may be called before the next `synchronizeClock` has finished. */
  checkSynchronized() {
    const monotonicMillis = performance.now();
    if (Math.abs(Date.now() - monotonicMillis - this.#wallOffsetMillis) > MAX_WALL_CLOCK_STEP_MILLIS) {
      return false;
    }
    if (monotonicMillis - this.#lastQueryMillis > REFRESH_INTERVAL_MILLIS) {
      // After an error, the previous offset stays in use.
      this.synchronizeClock().catch(() => {});
    }
    return true;
  }

  /** Returns an ID with 74 cryptographically random bits. */
  generateId() {
    const id = Buffer.from(randomUUID().replaceAll('-', ''), 'hex');
    id.writeUIntBE(Math.floor(performance.now() + this.#clusterOffsetMillis), 0, 6);
    id[6] = 0x70 | (id[6] & 0x0f);
    return id;
  }

  /** Starts a time query unless one is running. */
  synchronizeClock() {
    this.#query ??= this.#queryTime().finally(() => {
      this.#query = undefined;
    });
    return this.#query;
  }

  async #queryTime() {
    this.#lastQueryMillis = performance.now();
    const result = await this.#client.execute(TIME_QUERY, [], { isIdempotent: true });
    this.#clusterOffsetMillis = result.first().get('time').getDate().getTime() - performance.now();
    this.#wallOffsetMillis = Date.now() - performance.now();
  }
}

module.exports = { RequestIdSource };
