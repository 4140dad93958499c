/** What applications of the protocol (CQL, cluster metadata, the simulator's workload) program against. */
package io.rondo.protocol.api;
