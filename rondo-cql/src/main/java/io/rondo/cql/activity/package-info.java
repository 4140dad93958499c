/** What clients do on a node: connections, running requests, statistics by statement and table, samples and traces. */
package io.rondo.cql.activity;
