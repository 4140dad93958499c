/** Prometheus metrics and the slow-request log. */
package io.rondo.server.metrics;
