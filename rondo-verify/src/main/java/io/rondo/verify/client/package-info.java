/** Sends workloads through the stock driver and the client library, and records every attempt. */
package io.rondo.verify.client;
